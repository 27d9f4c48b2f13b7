# A pair wanted three replicas after a give-up

**Found by** a model-run tester.

**How it showed.** A pair's second node died, its successor joined, and the dead one was given up. The cluster stayed under-replicated for good, and no longer mended a bad block by itself.

**Cause.** The third member raised the number of replicas. `nodes remove` lowered it again in that case, and `nodes give-up` did not.

**Fix.** From cluster version 5, both ask the same question: whether the node only made a pair look like a cluster of three.
Our first try also took over the removal's condition that another learner is there already. That failed 3 of 12 runs, in which the give-up came just after the join. A node that is given up is gone either way, so the condition does not apply.

**Cost.** None. A cluster that is already in that state needs a third node.

**Test.** `whole.TestAPairStaysAPairIfItsDeadNodeIsGivenUpAfterItsSuccessorJoined`.
