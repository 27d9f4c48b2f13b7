# An old copy of the first node served alone if an address had changed

**Found by** a model-run test of the fix for [an old copy of the first node](founder-old-copy.md).

**How it showed.** The first node is copied while it is alone. The cluster grows, it or that node changes address, and the node is restored from the copy.
In 4 runs of 4 it answered 404 for acknowledged rows, and took writes that the others never saw. Nobody objected in 25 s, even with the others running and named in `--join`.

**Cause.** The copy found itself at a new address, and was a majority of its own list, so it began a lineage of its own. Witnesses counted only within a lineage, and so did objections.

**Fix.** A lineage keeps a deliberate copy apart, but a deliberate copy is neither called by the other cluster nor names it in `--join`. So a starting store now hears such a peer in any lineage.
If that peer's cluster has outgrown the store's list, and has seen a run that the store lacks or has seen it leave, the store waits with its data in place, and logs why. It goes on waiting though the witness falls silent.

If nobody called in time, the copy runs. Members now ask who is at the address of each storage node that is down, once a second, and object to a [splinter](splinter-still-believed.md) there whatever its lineage.

**What was weighed.** The copy could be rebuilt, as it is within one lineage. But another lineage may be a rehearsal that has grown, and then the store has writes that the witness never had. Marks cannot tell the two apart, so the operator decides.

**Test.** `TestAnOldFounderDoesNotServeAfterItsClusterHasMoved`, `TestAnOldFounderThatBeganALineageAtAMembersAddressStopsServing` and `node.TestAForkIsKnownThoughItsIDHasLeftOrItsLineageDiffers`.

**Cost.** Each member makes one more call a second to each storage node that is down.

**What is left.** A copy at an address that no member has, whose `--join` names no member, is a cluster of its own. That is how a backup is inspected, and how the originals of a moved cluster run.
