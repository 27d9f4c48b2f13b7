# A partner's key read the next table of a deleted table's name

**Found by** a model-run trial as a partner.

**How it showed.** A table was deleted, and created again with one more column. An old key exported it, that column included.

**Cause.** A key lists names, and a deletion left those lists alone.

**Fix.** The command that deletes a table takes its name out of every partner's key. A partner's key with no table left may use none. A writer's list stays: it confines an application, which
may well create its table again, and an empty one would mean all tables. The meta group checks the grant again when it grants an export, and a request that gets a fresher catalog takes its key from that too.
It used to keep the key that it came in with, so a node that had been frozen described the new table to the old partner.

We considered listing tables by id. A key could then not be made before its table, which works today, and every swap of [a hidden table](../hidden-tables.md) would rewrite all keys.

**Old data.** An older log must replay as it did, so commands now carry their format, and the rule starts at the first of format 4. That command also ends the grants on names that have no table.
Nothing stored tells those from grants that were made ahead of a table, so both end, unless the cluster has never deleted one. A grant whose table had already been created again stays, since the old restore recipe relied on that.

**Tests.** `meta.TestDeletingATableEndsEveryPartnersGrantOnIt`, `meta.TestTheUpgradeEndsGrantsThatOutlivedTheirTables`, `api.TestAnOldViewShowsNoTableByAGrantThatHasEnded` and `TestAGrantEndsWithItsTable`.
