# A kill in the middle of a change of address left two lineages

**Found by** a model-run test of the operator's tools.

**How it showed.** Three nodes of five got new addresses, and were killed once two had saved the new lineage. The third and the two unmoved nodes started first, and served in the old lineage. The ranges that the first two shared stayed down.

**Cause.** The third node withdrew its saved proposal as soon as it heard an unmoved node, although the silent nodes had acted on it.

**Fix.** A proposal stands while two or more storage nodes are silent, it could have won, and no peer serves. The unmoved nodes wait for it, as they did before. That now holds only for [a firm proposal](proposal-waits-without-kill.md).

**What was weighed.** Waiting for even one silent node would let one dead node stop a move. One node that stays apart shares no range with another, and can be replaced.

**Test.** `node.TestAProposalStandsWhileTwoSilentNodesMayHaveActedOnIt`.

**Cost.** After such a kill, the cluster waits until at most one storage node is silent.
