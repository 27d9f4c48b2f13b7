# A cluster of two that replaced a node under a new name became a cluster of three

**Found by** a model-run test of the operator's tools.

**How it showed.** One node of two was gone, and another was added under a new name. `nodes remove` then refused the old id, and every range counted as under-replicated until a third machine was added. The cluster served, and lost nothing.

**Cause.** A join raises the number of replicas to the number of storage nodes, dead ones included, and nothing lowered it. A join cannot know whether a silent node will return.

**Fix.** Removing one of three nodes lowers the number to two if that node is down, the meta group still has a lone voter, and the node votes in no range. A cluster that has had three voters never passes that check.
The node must also hold nothing, or another must have a copy of the meta group, so that a pair does not give up its only second copy. An older log still replays to a refusal, since its commands do not say that the node is down.

**What was weighed.** Asking only that the node holds nothing would refuse the removal until `--dead-after` had passed.

**Test.** `TestADeadNodeOfTwoIsRemovedOnceAnotherIsAdded` and `meta.TestOnlyAClusterThatNeverHadThreeVotersGoesBackToTwoNodes`.

**Cost.** None. The ranges count as under-replicated until the old id is removed.
