# An export node takes the lineage that its cluster is leaving

**Found by** a model-run test of [lineages](../peer-identity.md).

**How it showed.** A cluster was moved twice. Its export node was down during the first move, started with the storage nodes at the second, and did not serve.

**Cause.** A starting node took up a later lineage from a peer that was itself still moving, and about to leave it.

**Fix.** It saves that lineage, but does not run in it yet. It goes on asking as a member of that lineage would, and so waits for what the moved nodes decide.

**What was weighed.** It could just wait for the peer to settle. But a storage node that missed a move would then wait for peers that are waiting for it, since they count no node of an earlier lineage.

**Cost.** Such a start takes one more round of questions.

**Test.** `node.TestAStoreTakesUpNoLineageThatItsClusterIsLeaving`.
