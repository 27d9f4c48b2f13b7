# After a recovery of the meta group, deletions waited for a node that never existed

**Found by** a model-run tester, on real nodes. No release has this recovery.

**How it showed.** Some keys had no replica left, or belonged to an unfinished load. Until their table was recovered, every deletion of a key got 504. If the table was deleted instead, that lasted for good, and its name could not be used again.

**The cause.** The recovery puts such keys on a node that never comes, so that their range is lost like any other. A deletion waits until each range's voters have heard of it or have stopped, and only members counted as stopped.

**The fix.** A node that a range names, and that is no member, counts as given up (`control/revocations.go`). A member is forgotten only once it holds nothing, so only this recovery leaves such nodes. The rule also covers one that had joined unseen.

**The test** is `whole.TestNoDeletionWaitsForKeysThatARecoveredMetaGroupFoundNoReplicaOf`. The fix costs nothing.
