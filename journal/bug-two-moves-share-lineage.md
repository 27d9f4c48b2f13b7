# A copy and its moved original share a lineage

Still open.

**Found by** a model-run test of [lineages](peer-identity.md).

**How it showed.** A cluster was copied, and the copy kept running. The original was then moved too, and its export node was brought along as the manual says. The copy's nodes later changed address one at a time.
At the next ordinary restart of one of the original's nodes, the export node served the copy's rows and committed into the copy. Three runs of three lost 2, 6 and 6 of 6 acknowledged writes.

**Cause.** A lineage is a count, so both clusters are in lineage 1. The copy still dials the export node, the handshake passes, and the report with more moves wins.

**Wrong guess.** We knew that two copies share a count, and took it for a rare case. A rehearsal followed by the real move is that case, and it is what a careful operator does.

**What is left to try.** A name beside the count, which the moved node with the lowest id chooses and the others wait for. A hash of the new addresses would need no waiting, but nodes that have heard different peers would come to different names.

**Test.** `node.TestTwoMovesOfOneClusterEndInDifferentLineages`, which is expected to fail.
