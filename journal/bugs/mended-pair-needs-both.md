# A pair needed both nodes after its first had mended a bad block

**Found by** a model-run tester, in 3 of 3 runs.

**How it showed.** The first of two nodes mended a flipped bit, and `status` showed a whole cluster. When the second node was later stopped, reads and writes got 503.

**Cause.** A damaged lone voter [gave its learner a vote](voter-bad-block.md), so that the learner could lead. Nothing took that vote back.

**Fix.** It no longer gives the vote. That rule is older than mending. A lone voter now takes what it lacks from its learner when a write or a read needs it, and mends the rest as it repairs its store.

Taking the vote back afterwards would leave a time in which the cluster needs both nodes, and would add a change from two voters to one that no model covers.

**Cost.** The first read of a row in the bad block waits until its range is mended, where the learner used to answer. A pair that release 0.4 has left with two voters keeps them.

**Tests.** `whole.TestAMendedPairOutlastsItsSecondNode`, `replica.TestADamagedLoneVoterServesFromItsLearnersCopyAndKeepsTheOnlyVote` and `placement.TestADamagedLoneVoterGivesItsLearnerNoVote`. The last two replace the tests of the old rule.
