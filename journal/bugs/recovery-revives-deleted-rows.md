# A recovery took deleted rows from a replica that lagged

**Found by** a model-run tester.

**How it showed.** One transaction deleted 750 rows while an export node was stopped. The only storage node that was left had one bad block of about eight rows. After `ranges recover`, all 750 were back.

**The cause.** A page had only rows. Throughout a doubtful span, which is much wider than its bad block, the merge could not tell a row that was deleted from one that was hidden, and took both from the next source.

**The fix.** A page also has the bounds of its bad blocks, and the deletions within those. A key without a row is absent for certain if it lies outside the bounds, or has such a deletion, and the merge asks no replica after one that is certain.
If a bad block may have replaced the deletion itself, a lagging replica's row goes to the founder's file.
Narrower spans would not have been enough, since the bad block of a sparse file can span a range.

**What was left.** A lagging replica still filled the bounds of a bad block wherever the better one had neither a row nor a deletion. That was [fixed later](recovery-drops-committed-add.md).

**The cost** is the deleted keys in a recovery's pages.

**The tests** are `whole.TestARecoveryTakesNoDeletedRowFromAnObserverThatLags` and `recovery.TestAMergeServesOnlyWhatAReplicaThatHasComeFarEnoughDoesNotDoubt`.
