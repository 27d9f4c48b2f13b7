# A link that is cut one way kept a drain from ending

**Found by** a model-run test of the fix for [a link that is cut both ways](cut-link-stops-repair.md).

**How it shows.** A firewall dropped node 1's new connections to node 2, and node 4 was removed or killed. After 90 s, 2 to 10 of its replicas were still in place, in five runs of five. They went within a second once the link was mended. Nothing was lost.

**Cause**, by reading. Two nodes share one connection for calls, whichever dialled it, so node 2 counts as alive. A snapshot needs a connection that the leader dials, and nothing counts those failures. So the leader tries for ten minutes, does not hand over, and is asked again.

**Fix.** A node that shares a live connection with a peer, and whose dial of a bulk connection fails or takes over a second, asks the peer to dial. It then runs its usual handshake on that connection, and takes whichever of the two is ready first.

**What was weighed.** Failed dials could have counted as a cut, so that the leader handed over. That fails if no voter can dial the only node with room, and does nothing for observers, large frames or pieces, which use the same connections.

**Test.** `whole.TestADrainEndsThoughNoNodeCanDialTheOnlyTaker` and `transport.TestANodeThatCannotDialAPeerHasItDialBack`. The first passed without the fix until it let the idle connections expire before the firewall went up.

**Cost.** Behind such a firewall, each new bulk connection takes a second longer.
