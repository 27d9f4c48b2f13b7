# An export node takes the lineage that its cluster is leaving

Still open.

**Found by** a model-run test of [lineages](peer-identity.md).

**How it showed.** A cluster was moved twice. Its export node was down during the first move, started with the storage nodes at the second, and did not serve.

**Cause.** A starting node takes up a later lineage from a peer that is itself still moving, and is about to add one.

**What is left to try.** It could wait until that peer has settled, as it does [within one lineage](bug-export-node-guesses-lineage.md).

**Test.** `node.TestAStoreTakesUpNoLineageThatItsClusterIsLeaving`, which is expected to fail.
