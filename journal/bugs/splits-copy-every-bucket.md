# Each split copied every bucket of history

**Found by** a model-run test of exports. Another had noticed that a right half counts its history as 0.

**How it showed.** A table of 1.1 MB had 200 instants, and was split at 300 keys beyond its last row. Ending 199 of the instants took 158 s in place of 1 s. Point reads stalled for up to 6 s, and the node passed its memory limit.

**Cause.** Both halves of a split got every bucket, whether or not they had a version in it, and neither owned the range's shelves any more. So each bucket cost each range a range deletion of its own, about 5 million in all.
All of a bucket's bytes stayed with the left half, so a node that held only right halves reported no history.

**Fix.** A split looks into each bucket on both sides, through one iterator, and leaves each half only those in which it has a version. So there are never more buckets than versions.
The left half goes on owning its shelves if the right has nothing on them. The right half's bytes are measured, up to two segments' worth for the whole split, because the scan holds up the range's writes.
Beyond that a bucket is shared out as the current rows are. The sum stays exact, and that is what an export's budget is compared with.

This hangs on a new flag in the `Split` command, so that an older log leads to the same state.

**Tests.** `ranges.TestASplitLeavesEachHalfOnlyItsOwnHistory` and `ranges.TestASplitSharesOutHistoryThatIsTooLongToMeasure`. The simulation splits in this way, and checks every version and total against its model.
In the case that showed the bug, ending the instants takes 1 s, the slowest read 0.01 s, and the node 344 MiB.

**Cost.** A field in the command, and two seeks for each bucket at a split. Ranges that were split before the upgrade keep their surplus buckets until those instants end.
