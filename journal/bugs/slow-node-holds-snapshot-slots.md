# Snapshots for a slow node held up one that writes waited for

**Found by** a model-run test of the core.

**How it showed.** Two nodes of four had been away for longer than the log holds. One returned on a link of 1 MB/s, the other on a fast one, and a third node was then killed.
Ranges with no replica on the slow node took no writes for 40 to over 100 s. Nothing was lost. Without the slow link, the pause was 0.1 s.

**Cause.** A node sent three snapshots at a time, from one queue for all addressees, and the slow node's took all three.

**Fix.** There are four slots, and one addressee has at most three of them, or three places in the line for them. So a slow node leaves a slot for the others, and several take turns with them.
A snapshot for a voter without which its range has no majority moves to a second set of slots, with the same rule. The range checks that at every tick, since the other voter may die while the snapshot waits.

**What was weighed.** Slots for each addressee, with no total, would be simpler. But each snapshot keeps a view of the store and shares one pace, so a node that fed dozens of newcomers would starve them all into their time limits.

**Test.** `replica.TestASnapshotThatWritesWaitForDoesNotWaitForOthers` and `replica.TestSnapshotsForASlowNodeLeaveASlotForAnother`.
On real nodes, the case above paused writes for 74 s before the fix, and for 0.1 s in two runs after it. With the kill right after the fast node's return, the pause was 1.5 s.

**Cost.** A node may send eight snapshots of tables' ranges at a time, in place of three. They share the same pace as before.
