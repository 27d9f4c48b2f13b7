# Five sound nodes of seven did not start after four changed address

**Found by** a model-run test of the fix for [a move that is killed](killed-move-splits-lineage.md), which caused it.

**How it showed.** Seven nodes lose power, and two stay dead. Four start at new addresses, and an unmoved one 1.5 s later. In 2 runs of 2, none had started after 25 s, and all did once a sixth returned. They started if the unmoved node was first.

**Cause.** The four saved a proposal for a lineage, and kept it while two nodes were silent, since those might have acted on it. But they did not act on it themselves once they had heard a node that stayed.

**Fix.** A proposal has two stages. A node makes it *firm* once it has been vouched for, and a moved majority all show that name. It begins the lineage once they all show it firm.
So nobody has acted on a proposal that no node of a majority holds firm, and it is withdrawn as before. If one is firm while two nodes are silent, the nodes that stayed count as silent too. A moved majority then finishes the move, and the others follow it as late starters do.

**What was weighed.** Finishing every proposal needs no second stage. But an unmoved node that is only a second late would be left behind unless its `--join` named a new address, and it would not have stopped [rival proposals](rival-proposals.md).

**What the simulation also found.** An export node could settle in the old lineage on a slow round of answers, since moved nodes do not wait for what it decides. It now waits until no node that it hears is moving, or one serves.

**Test.** `TestAMajorityStartsThoughMostOfItHasNewAddresses` and `node.TestAMajorityAgreesOnALineageWithoutTheDead`.

**Cost.** A move of a whole cluster takes one more round of questions, and one more sync.
