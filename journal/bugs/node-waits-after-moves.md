# A node that slept through two moves waited for good

**Found by** a model's reading of the code.

**How it showed.** A storage node that held nothing was down while its whole cluster moved twice. It then said that the cluster had moved without its folder.

**Cause.** Such a node may follow only if it has heard no log go further than [the move that parted from its lineage](../identity.md#a-node-that-a-move-leaves-out) took it. A lineage listed only the last move's logs.

**Fix.** From cluster version 5, a lineage keeps those of the earlier moves too. The node compares its marks with the first move that it missed, and none of those moves may have taken another of its logs along.

**What lost.** Comparing with the last move alone needs no new field. But those logs have grown since, so a node that ran with the original after the first move would pass.

**Tests.** `whole.TestANodeThatHeldNothingFollowsTwoMoves` and `identity.TestANodeThatAMoveLeftOutFollowsOnlyIfItHeldNothingAndHasNotRunSince`.

**Cost.** A few bytes for each node and move, in the folder and in the reports. If the second move was made at version 4, the node still waits, and says to start it on an empty folder.
