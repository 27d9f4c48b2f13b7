# A node that was added beside a splinter stopped the sound cluster

**Found by** a model-run test of the fixes for [splinters](splinter-still-believed.md). [Passing gaps on](old-disk.md) caused it.

**How it showed.** An old copy of the first node answered 503, and the other two served. A node was added, and in 3 runs of 7 both sound nodes objected to a fork, which stopped the cluster.

**Cause.** The new node had no mark of the splinter yet, so it admitted that, kept its gap, and told the sound nodes of it.

**Fix.** A splinter that has been told so refuses every connection. And a node keeps gaps only from a peer of which it has a mark.

**Test.** `node.TestANewMemberTakesNoGapsFromAFork`.

**Cost.** None.
