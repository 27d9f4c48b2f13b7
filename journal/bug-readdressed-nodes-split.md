# A moved node is left out when an unmoved one starts at the wrong moment

Still open.

**Found by** a model-run test of [lineages](peer-identity.md).

**How it showed.** Two of three stopped nodes changed address, and their old addresses were silent. They started at 0 and 0.5 s, and the unmoved node at 1.7 to 2.1 s. In six runs of six the lineages came out as 0, 1 and 1,
and one moved node did not serve until it was restarted. Starts at 0.8, 1.4, 2.4 and 3.0 s held. With the release before lineages, no node served.

**Cause.** A round of questions lasts a second if any address is silent, and each node settles on its own answers. One moved node had heard the unmoved one, and the other had not.

**What is left to try.** A node that does not serve, and that a peer in its `--join` refuses for a later lineage, could start over by itself. If one node chose the lineage for all, as [the shared count](bug-two-moves-share-lineage.md) needs, they could not disagree.

**Test.** `node.TestNodesThatMoveTogetherAgreeOnTheirLineage`, which is expected to fail.
