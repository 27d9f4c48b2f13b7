# A dropped column's values stayed in released history

**Found by** a model's reading of [the fix for removed replicas](dropped-values-outlast-a-moved-replica.md).

**How it showed.** A row was replaced while an export saw it. The export was released and the column dropped, in either order. Three minutes later a file of the store still had the value.
So it did if the table was deleted just after the drop.

**Cause.** A release is a range deletion, which the reclaimer compacts only if that frees enough. The exception for tables that have dropped a column covered only their current rows, and only while the catalog had the table.

**Fix.** One test, `heartbeat.mustShred`, now says which deletions are compacted however small they are. It takes the rows and the history of tables that have dropped a column, and of all deleted tables.
A bucket of history is due once the table has no instant left that sees it. Like the earlier rule, it needs no record of its own.

| Option | Against |
|---|---|
| Compact after every release in such a table | Partners release a section at a time, in up to 820 buckets, and each would cost the files at its ends. |
| Only the buckets from before the erasure | No record says when a range was erased, and a node that has lost its replica could not ask. |

**Cost.** Deleting a table, however small, now costs a flush and a compaction. So does the end of each instant of a table that has ever dropped a column. We did not measure that.

**A wrong guess.** The first test passed without the fix. Pebble drops a file that one deletion covers whole, and sweeps small files of level 0 into other compactions. The value has to share a file of the lowest level with history that stays.

**Tests.** `whole.TestADroppedValueLeavesTheHistoryThatAnExportHeld`, `whole.TestADroppedValueLeavesTheDiskThoughItsTableIsDeletedBeforeItIsErased` and `heartbeat.TestOnlyDeletionsThatMayCoverDroppedValuesAreShredded`.
