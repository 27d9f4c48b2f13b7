# A peer's return made a node with a damaged log give up its votes

**Found by** a model-run tester, in 3 of 3 runs.

**How it showed.** A block of one node's log went bad while a peer was away. The cluster refused to spare the node, and it served on. When the peer returned, the node stopped as unfit for use, and the cluster answered 503 until an operator gave it up.

**Cause.** Any entry that could not be read stopped the node, even an applied one that was only being sent to another member. The peer had been demoted, so the meta group was a pair that had now lost a voter.

**Fix.** Applied entries that cannot be read count as cut, for every reader: a follower that is behind, a new learner, and an observer. Those get a snapshot. The node also wipes its log two minutes later, as it does after a column is dropped, so that a later start does not find the damage.
It does so too when the scrubber finds the damage first.

Asking the cluster before stopping would not do. It refuses, and the peer would then never catch up.

**Cost.** A snapshot in place of some entries. A restart within those two minutes still finds a damaged log.

**Test.** `replica.TestALeaderThatCannotReadOldEntriesSendsASnapshotAndDropsThem`.
