# A range stayed stalled although each row could be read on some replica

Narrowed, and [still open](#what-is-left).

**Found by** a model-run tester, in 4 of 8 runs with six flipped bits on each of three nodes.

**How it showed.** The range took no write until `ranges recover` was run, which lost the rows that it named. Or no command needed the blocks, so `status` showed no outage, but no node was rebuilt and no download ended.

**Causes.**

1. A replica was mended from one peer that had come as far. It gave up where their bad blocks spanned a common key, where a record in the peer's bad block had changed, and where the log did not say whether one had.
2. One record that no copy could read kept all the others from being mended.
3. Pebble's scan fails at a bad block whose keys have all been deleted, if it gets there from a key that has not. So a mended replica could stall again at the same entry.
4. Pebble's lookup does not use the filters of the last level, so there a bad block hid keys that it never had.
5. In a cluster of three, a node mended only what a command needed, and otherwise waited to be rebuilt. That needs a plain scan of each key on some other node.

**Fix.** [Mending now uses all copies and the log between them](../mending-from-several-copies.md). A damaged store's scan goes on file by file where Pebble's fails, as far as no bad block can hide a key, and its lookup asks every filter.
A node that has not been given up after 20 s repairs itself in place, as one of two does.

**A wrong guess.** We expected rows to be the hard part. In the test of whole nodes, most runs first failed on outcomes, history and pieces. Their keys are sparse, so a bad block spans intervals in which it never had a record.

**Tests.** `replica.TestARowWhoseChangeTheVoterAheadCannotReadIsNotKept` had been turned to require that the replica stops, and again requires that it is mended.
`replica.TestTheVoterAheadIsMendedFromOneThatIsBehind`, `replica.TestVotersWhoseBadBlocksOverlapMendEachOther`, `replica.TestARowThatNoVoterCanReadHoldsUpOnlyTheCommandsThatNeedIt`,
`replica.TestADamagedLeaderLogsNoCommandWhoseLookupWouldStopTheRange`, `frozen_test.go` in `store`, and `whole.TestRangesWithBadBlocksOnEveryReplicaComeBackByThemselves`.

**Cost.** A node of a larger cluster may now keep a disk that has had a bad block, where it would have been emptied and filled again. Each try stops the replica for as long as it reads the range.

## A row beneath a bad block

**How it showed.** The only readable version of a row lay beneath a bad block that might have had a later one. The file's filter rules that out for 99 rows in 100, and for none if the filter is bad too.
With up to twelve bad blocks on each node, 4 runs of 56 did not heal, and the one that we looked into was of this kind. We did not repeat those runs.

**The cause.** A segment's totals could show that such a row's values were right, but not that its version was. A hidden write of the same values changed nothing that could be read.

**The fix.** From version 5, each segment of a new range also has a sum of its rows' versions (`ranges/versionsum.go`). A mending that is left with holes tries the versions beneath them, as they are and brought forward through the log (`mend/guess.go`).
It takes them only if the segment then has both its totals and that sum. No command depends on the sum, and a wrong one can only make a guess fail.

Taking the version from the log, and only the values from the totals, was rejected. It does nothing for a row that the log does not write, which is the usual case.

**The cost.** Each write makes four more multiplications, and each segment has nine more bytes in the state. A mending that cannot fill a hole traces the log up to three times more.

**Tests.** `whole.TestARowIsMendedFromBeneathABadBlockThatNeverHadIt`, `replica.TestAVersionBeneathABadBlockIsNotBroughtForward` and `ranges.TestOnlyTheRowsAtTheirOwnVersionsAreProved`.

## Two gaps in the proof by sums

**A deleted neighbour.** A model-run tester showed on real nodes that one deleted row defeated it. Pages carried no deletions, and a lookup stepped past the deletion into the bad block, so every guess had the deleted row.
A page now names the deletions that no bad block can have replaced. The test is `peerview.TestAPageNamesADeletionOverABadBlock`.

**A new column.** The same tester saw by reading that a wrong row could pass. An update that is traced over an older version gets the right timestamp, and the totals of a segment that is not yet converted leave a new column out.
`ranges.TestNoRowIsProvedByTotalsThatLackOneOfItsColumns` showed that. Such a segment now proves nothing, and nor does one that still has a dropped column's values.

**Both were later narrowed.** [Totals proved wrong rows](mending-proves-old-rows.md), so no guess is now brought forward, and none is taken from before a deletion.
A page still names its deletions, since a deleted row would spoil the guess at a neighbour that was written after the deletion.

## What is left

A replica takes only what is certain. In these cases the disks may have enough, and it stays stalled all the same. No proof covers them, apart from [a part of the first](../forced-losses.md#e-mending), and no fix was tried.

- A table that was made before `upgrade finish` has no sums of versions until it is loaded again or restored, since each segment would have to be scanned for one.
  `replica.TestAReplicaIsMendedFromAVersionBeneathItsPeersBadBlock` shows this, and is expected to fail.
- The row's segment has not been converted since a change of columns.
- The row's last write can be read on no replica, or its range has deleted some row since that write.
- The right versions lie beneath bad blocks on several nodes, which also have older ones of each other's rows. Each node's versions are preferred in turn, and no other mixture is tried.
- The copy that is ahead cannot read an outcome or a list of pieces that it wrote after the others had stopped, and that the trace cannot make again.
- The entries in between cannot be traced: they erase a dropped column, split the range after sealing an instant, or are in no log any more.

Where bad blocks of outcomes overlap on every replica, the range serves on. But a transaction whose lookup fails on the leader is refused, and the nodes stay damaged, until those outcomes expire, within 24 minutes under writes.
