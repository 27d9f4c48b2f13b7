# Ranges that could not be copied kept sound ones from being rebuilt

**Found by** a model-run test of the store.

**How it showed.** One disk of two or three was lost, and the others had a bad block that spanned the same 8 ranges of 60. The new node got 1 to 22 replicas, and then no more. So the sound ranges stayed on damaged disks, with no spare.

**Cause.** The planner sends a node three replicas at a time. A move whose snapshots all failed waited ten minutes for its newcomer, rested half a second, and was planned again ahead of later ranges.

**Fix.** A move fails at once while its range's last snapshot has failed on a bad block. The newcomer stays a learner, and snapshots are still tried, so the move is finished once one gets through.
A move that is taken up again counts among a node's three only if it lasts until the next plan, so any number of such ranges leave room for the others.

**Test.** `replica.TestAddingAVoterFailsWhileTheRangeCannotBeCopied` and `placement.TestRangesWhoseSnapshotsKeepFailingHoldUpNoOthers`. On real nodes, the sound ranges were rebuilt within about 20 s in all three cases.

**Cost.** After moves have failed, a node may be sent three more replicas at a time than before.

**A test that this made flaky.** `TestADamagedLeaderThatCannotSendItsCopyLetsAnotherDamagedVoterTry` wanted the first leader to answer that it no longer leads. The new failure now races with that handover, and came first in about one run of a hundred.
The test now asks again, as the planner does, and wants the same answer within the same time.
