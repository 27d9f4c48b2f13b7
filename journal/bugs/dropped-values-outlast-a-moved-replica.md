# A dropped column's values outlasted a replica that had moved away

**Found by** `whole.TestADroppedValueLeavesANodeThatNoLongerHasItsRange`, which failed in 5 runs of 30.

**How it showed.** Three minutes after the drop, a node that had been replaced and had returned still had the value in a file of its store.

**Cause.** Removing a replica is a range deletion, which the reclaimer compacts only if that frees enough. Only a node that still has the range erases the column and forces a compaction.

**Fix.** In the rows of a table that has ever dropped a column, every range deletion is compacted, whether it came before the drop or after it.
That needs no new record, since a start finds the deletions in the store's files and the drop in the catalog.

| Option | Against |
|---|---|
| Compact after every removal of a replica | A cluster that drops nothing would pay. |
| Compact the whole table on seeing a drop | Each start sees the drop again. |

**Cost.** In such a table, a flush and a compaction for each replica that is removed or replaced by a snapshot, however small it is.

**Not covered.** Old versions that were held for a snapshot or an export are filed apart from the rows. They were [covered later](dropped-values-stay-in-history.md).

**Tests.** That one, and `store.TestASmallDeletionLeavesTheDiskWhereDeletionsAreShredded`.
