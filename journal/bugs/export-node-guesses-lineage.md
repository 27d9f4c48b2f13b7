# An export node guessed a lineage that its cluster never took

**Found by** a model-run test of [lineages](../peer-identity.md), which caused it.

**How it showed.** Two of three storage nodes were moved to new machines. They and an unmoved export node started first, and the unmoved storage node 3 s later.
The export node saved lineage 1 and the cluster stayed in 0. No node goes back a lineage, so the export node never served again.

**Cause.** Any starting node worked out the next lineage from the moving nodes that it heard. But copied folders wait for every storage node, and keep their lineage if one has stayed.

**Wrong guess.** A unit test stated the bug as the intended rule, since we thought that everyone who hears a moving majority comes to the same number.

**Fix.** Only a storage node that has itself moved begins a lineage. Any other node waits until one of those has settled, and takes its number.

**Cost.** An export node of a moved cluster starts one round of questions later.

**Test.** `node.TestOnlyAMoveOfTheWholeClusterBeginsALineage`.
