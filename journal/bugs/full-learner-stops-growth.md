# A full second node kept a cluster from growing

**Found by** a model-run test of the fix for [growth from one node](growing-from-one-node.md), which had caused it.

**How it showed.** The second node of two filled its disk, and two empty nodes were added. After 90 s every range still had one voter.

**Cause.** The planner counted the full learner as one of the two to promote, and the leader waited for it to catch up. Those moves also took up the new nodes' places for arriving copies.

**Fix.** The planner looks for a further learner while one is full, and the leader does not wait for a partner that is behind. An ordinary repair had the same mistake, and now turns from a full learner if another node has room.

**Test.** `replica.TestGrowthDoesNotWaitForALearnerThatIsBehind`, `placement.TestALoneVoterKeepsItsLearnersUntilTwoCanVote` and `placement.TestARepairTurnsFromALearnerWhoseDiskHasFilled`.

**Cost.** A copy on a node that has filled may be thrown away, and made again elsewhere.
