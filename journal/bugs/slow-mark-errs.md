# The wrong nodes are marked as slow

**Found by** a model's reading of the code.

**How it showed.** A node whose messages take 40 ms is never marked. [An overload](../ending-an-overload.md#what-is-left) has marked sound ones.

**Cause.** The mark goes only by a node's own stalls and syncs.

**Fix.** From version 5, each node reports its least round trip to any peer over 3 s, and the same rule judges that. The least is blind to queues, so an overload does not raise it.
A node in a distant zone has a near peer, unless it is alone there. It is then as bad a leader as one on a bad link. The median over peers would have marked every node of such a zone.

We changed nothing for overloads. A node whose own work fills its cores is not judged by its stalls. One whose cores are filled by other programs, or by the kernel, does keep requests waiting three times as long as its peers do, which is what the manual calls slow.

**Test.** `whole.TestANodeBehindASlowLinkIsMarkedAsSlow`.

**Cost.** A lone node in a distant zone leads nothing.
