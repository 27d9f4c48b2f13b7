# Who is at an address

## Problem

Nodes knew each other by address and by the cluster's secret. Operators reuse machines and secrets, and copy folders, so five bugs came from one gap:
[other-cluster-answers](bugs/other-cluster-answers.md), [stale-join-timestamps](bugs/stale-join-timestamps.md), [reused-machine](bugs/reused-machine.md),
[moved-cluster-hangs](bugs/moved-cluster-hangs.md) and [copy-and-original](bugs/copy-and-original.md).

## Options

| Option | Against |
|---|---|
| A cluster id in each request that matters | There are about ten kinds, and the next one would be forgotten. |
| A cluster id in the live connection's hello | Bulk connections had no hello. A copy has the same id. |
| A secret derived from the cluster id | A node that has yet to join has no id, and a wrong cluster would look like a wrong secret. |
| **Identity in the handshake of every connection, and a count of moves** | One more round trip for each bulk connection, and a third kind of connection. |

## The design

- Each end names its cluster, its node id and its *moves*, and gives a verdict on the other. Nothing else passes until both have accepted.
- A node has no identity until it has joined or been vouched for. What it needs before then goes on *open* connections, which carry three methods and nothing else.
  They are separate connections because the first idea, closing a node's connections when it became a member, would have cut off the answer to `init`.
- A new node joins through one member, and names the cluster that it expects. It used to take the cluster's id from one address and its own id from whichever leader it found.
- The catalog holds the addresses, but cannot change until the members have found each other. So each folder counts its own changes of address, and the report with more moves wins, wherever it comes from.
- A copy has more moves than its original, so that rule alone would let any copy take over. A member's move is therefore followed only when it does not answer at its old address, and a starting node stops if its twin answers.

Callers still pass addresses to the transport. The book gives no address for a member while another is connected there, which has the same effect as dialling an id and changed no caller.

## What failed

The first version followed a move as soon as it had judged the caller's hello. It passed all five reproductions. An end-to-end test then started the originals one second after their copies.
The copies still dialled the old addresses, which their catalog had. An original that had not yet reached its peers took each call for a move, although the copy went on to refuse the connection,
and the original cluster never formed. A move is now followed only after both verdicts.

The second version still let a member that was not copied follow the copies, one id at a time. We had listed that as something that cannot be told from a move, and had not seen that
one restart of an original is enough. It [lost acknowledged writes](bugs/export-node-joins-copy.md), and led to lineages.

## Lineages

When every storage node that vouches for a start has just changed its address, and they are a majority, they begin a new *lineage*, which has a random name and a list of its ancestors. Members that were down with no replica do not count.
The handshake refuses another lineage, and a starting node ignores its answers. A node takes up a descendant of its lineage only at its own start: if it has just moved itself, or its `--join` names the peer.
It does not if that peer has a copy of it, if the original serves, if two copies claim it, or if it has seen a run of the original that the copy lacks.

| Option | Against |
|---|---|
| The copy stops dialling members that it left behind | A node that joins the copy later finds them in the catalog. The original's member does not know the new id, and would admit it. |
| Follow a move only once the catalog has it | With one of three nodes down, the catalog cannot change until the moved node is admitted. |
| A random lineage, committed by the meta group | The group needs connections first, so the lineage would change under running nodes. |
| A running node takes up the lineage of a peer that it knows at the same address | Of two export nodes that were left behind, one that was brought along would pull the other after it. |
| A count, which each moved node works out alone | Two copies of one original have the same count. It was the first design, and [lost writes](bugs/two-moves-share-lineage.md). |
| A name that the moved node with the lowest id chooses | Nodes start at different times, so two can each take themselves for the lowest. |
| **A random name, which the moved nodes propose and copy until all show the same** | A move takes three more rounds of questions. |

## What cannot be told apart

- If a storage node with replicas stays in place and vouches for the copies, they are single moves within one lineage. Their originals must stay stopped.
- If two nodes move at once while the third is down or cut off, the two begin a lineage without it. It then needs a start with their addresses in `--join`.
- If a moved node dies in the second in which it begins a lineage, and an unmoved node starts before any other has heard of that, the rest stay in the old lineage. The dead node may as well be a copy, so it stays apart, and is replaced like any lost node. [Two such nodes are waited for](bugs/killed-move-splits-lineage.md).
- A copy and its original that never meet are two clusters with one id. Each is sound, and neither may be given the other's nodes.
- A clone that keeps its original's address is caught only by the marks of its log.
