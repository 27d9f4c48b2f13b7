# A standby missed the second drop of a name

**Found by** a model-run tester, who tried to break [an earlier fix](standby-keeps-old-drop.md).

**How it showed.** A standby restored a backup from after a column's second drop. Once the name was added again, an older backup filled it with the dropped values unasked.

**Cause.** A name that had an id kept it, unless the backup had a column of that name.

**Fix.** If a backup has another id for a name that is not in use, the name gets an id that no backup has. Taking the backup's id lost, since ids have no order, and an older backup would then undo a later drop.

**Cost.** If that name is then added by hand, filling it from any of the other cluster's backups needs `--revive-columns`.

**Test.** `meta.TestAStandbyLearnsOfASecondDropFromABackupThatLacksTheColumn`.
