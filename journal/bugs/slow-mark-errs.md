# The wrong nodes are marked as slow

**Found by** a model's reading of the code.

**How it showed.** A node whose messages take 40 ms is never marked. [An overload](../ending-an-overload.md#what-is-left) has marked sound ones.

**Cause.** The mark goes only by a node's own stalls and syncs.

**Fix.** This is open, and no fix has been tried. Round trips would have to tell a bad link from a distant zone.

**Test.** `whole.TestANodeBehindASlowLinkIsMarkedAsSlow`, which is expected to fail. It covers only the link.

**Cost.** None.
