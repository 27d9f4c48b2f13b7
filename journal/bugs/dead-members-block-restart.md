# Nodes that had died long ago kept a sound cluster from starting

**Found by** a model-run test of the operator's tools.

**How it showed.** Two of five nodes died, one after the other, and their replicas were rebuilt. A third died, and the cluster served on. One of the last two rebooted, and logged `waiting for peers` for ever. Without it there was no meta group, so `nodes remove` could not help.

**Cause.** A starting node wanted a majority of all members as witnesses, whether or not they held anything.

**Fix.** Each node saves which members are down and hold no replica. A start leaves those out of the count, by its own list and by those of the peers that answer. A member that holds nothing has witnessed nothing lately.

**What was weighed.** Counting only the meta group's voters would pass over the nodes that share a range with the starting one, which are its best witnesses.

**Test.** `TestARestartWaitsForNoDeadNodeThatHoldsNothing`.

**Cost.** Each node searches its range map twice a second for every node that is down.
