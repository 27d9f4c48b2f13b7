# A moved node is left out when an unmoved one starts at the wrong moment

**Found by** a model-run test of [lineages](../peer-identity.md).

**How it showed.** Two of three stopped nodes changed address, and their old addresses were silent. They started at 0 and 0.5 s, and the unmoved node at 1.7 to 2.1 s. In six runs of six the lineages came out as 0, 1 and 1,
and one moved node did not serve until it was restarted. Starts at 0.8, 1.4, 2.4 and 3.0 s held. With the release before lineages, no node served.

**Cause.** A round of questions lasts a second if any address is silent, and each node settled on its own answers. One moved node had heard the unmoved one, and the other had not.

**Fix.** A lineage begins only from [proposals](two-moves-share-lineage.md) that every moved node in the round shows. A node that hears an unmoved one withdraws its proposal, and no node settles in the old lineage until a round has shown none.
So of two nodes that hear each other, the one that decides later has seen the other's proposal, its absence, or the result. Proposals are ignored if a peer serves, or if half of the nodes have stayed, so that one stuck node cannot hold up a start.

**What was weighed.** A node that was left out could start over by itself. That cannot help one that is alone in the new lineage, because no node goes back.

**Cost.** A node that starts while others are proposing waits for up to two more rounds.

**Test.** `node.TestNodesThatMoveTogetherAgreeOnTheirLineage` interleaves the questions and choices of 14 kinds of cluster in 1,000 ways each. On real processes with silent old addresses, 28 moves with random starting times all ended in one lineage.
