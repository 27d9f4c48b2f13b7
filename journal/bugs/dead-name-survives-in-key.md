# A deleted table's name outlived the upgrade

**Found by** a model-run tester.

**How it showed.** A reader's or writer's key opened a table that was created after the upgrade, under the name of one that an earlier release had deleted. That took a rotation since the deletion, a deletion under 0.1 or 0.2, or a backup of 0.4.

**Cause.** [The upgrade's rule](old-grant-survives.md) ended a name only if the history showed a deletion after the key's last change, and a restore had no such rule.

**Fix.** The burden is turned round. A name with no table stays only if no table was ever deleted. A first fix also spared a key that had not been changed, and a second tester showed that a rotation does not count as a change. So a key that was made ahead of its table must be given it again. `restore` ends every such name in an earlier release's backup, and says so.

A partner's table that was deleted and made again under 0.1 or 0.2 left no trace. That partner keeps the later table, as its listing shows.

**Tests.** `meta.TestTheUpgradeEndsGrantsThatPassedToLaterTables` and `backup.TestAnOldBackupsKeysLoseTheNamesThatHaveNoTable`.
