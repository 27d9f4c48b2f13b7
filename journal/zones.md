# Zones

**The problem.** Placement ordered the nodes on a ring by a hash of their addresses. In a model-run trial on nine nodes, the loss of three took 11 to 24% of the ranges offline in four tries, and the meta group in the fifth.

**The rule.** No zone holds more of a group's replicas than it must: the limit is the least that leaves a place for each replica. That is one of three in three zones, two of three in two, and two of the meta group's five in three.
A zone counts until an operator has removed its last node. So the replicas of a lost zone have nowhere to go unless a fourth zone has room, and no separate rule is needed to prevent a rebuild that would fill the others.

**Keeping peers few.** [Replica sets](replica-sets.md) showed that a node's Raft traffic must go to few peers. These ways of choosing sets across zones were weighed, all but the last by reasoning:

| Option | Why not |
|---|---|
| Interleave the zones on the ring | It works only for equal zones, and one dead node shifts up to half of its zone's data. |
| Keep the ring, and skip neighbours of the same zone | It is stable, but runs of one zone put some nodes in several times as many sets as others. |
| No sets: move single replicas to the emptiest node | A new node takes from every node of its zone, and so has two thirds of the cluster as peers. |
| A list of trios in the catalog | It needs a command and a format, and can disagree with the range map. |
| **A list of trios in the meta leader's memory** | It was chosen. A new leader starts from the trios that ranges are on, so it moves nothing, and a cluster that is given zones keeps those that are sound. |

Each node is in four trios on average, so it has about eight peers at most, where the ring gives four. With three trios, a zone of 21 beside one of 22 would give one node a third more data than the rest; with four it is a quarter.
A cluster without zones keeps the ring, so an upgrade moves nothing.

**Figures,** from the planner's tests. Giving zones to 12 nodes with 480 ranges took 966 copies. Losing or regaining one node of 24, which held 60 replicas, took up to 215. The ring takes about three times the least too. Nothing has been done yet to lower either.

In one run of nine nodes in three zones on four cores, under 1,000 reads and 200 transactions a second, a killed zone held calls up for at most 0.7 s. A restart of another node 30 s later held them up for 1.3 s. None failed.

**A step must not crowd a zone either.** A move used to give the newcomer its vote and then remove the leaver. In between, one zone had two voters of four, and its loss would have stopped the range. A newcomer now replaces a voter of its own zone, in one joint change.

**What it costs.** With exactly three zones, each holds a whole copy, however few nodes it has. A single node that is left without `--zone` beside two zones is such a third zone.

**Exports.** An export's `urls` followed the nodes' order, so they could all be in one zone. They now go through the zones in turn.
In one run of the fault suite on five storage and three export nodes, the longest write through the other zones took 0.8 s when a zone was killed, and 3.1 s when it was cut off. Downloads paused for 0.5 and 3.7 s, and every promise held.
A plain client that was asking a node in the cut zone took 6.1 s.

**Observers.** Neighbouring ranges went to the export nodes in the order of their ids, so eight nodes that were started together held eight ranges in a row. The zones now take turns, and the sections that are rendered ahead always include some with a live observer.
Each node still has an equal share. Equal shares for unequal zones would lower the worst loss from a half to a third for nodes placed 2, 1 and 1, but would make every ordinary night a third longer.
