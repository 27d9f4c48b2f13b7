# A replica was deleted while its range could still need its vote

**Found by** a model-run review of the fix for [a lost disk during a repair](repair-drops-returning-voter.md), as a lead.

**How it showed.** In the replicas' own test, the followers of a range logged its last change of members, and did not hear that it was committed. The leaver deleted its replica, and the leader was lost.
The two that stayed never elected another. That holds for the end of a joint change, and also for the plain removal that ends every move for balance.

It did not show on real nodes, in 16 runs that killed two of six nodes during a drain of 300 ranges and then kept a third down. Both followers must stop within the moment between their answer and the next message.

**Cause.** A node deleted its replica as soon as the range map lacked it, and the map has the leader's word. A Raft member goes by the old members until it has applied the change.

**Fix.** The node first asks the members of the new descriptor for their generations, and needs a quorum of them to have come that far. Each has synced its commit index by then.

**What was weighed.** Waiting for all members would keep a drain from ending beside one that is down or full.

**Test.** `replica.TestALeaverIsKeptUntilTheOthersKnowThatItHasLeft`.

**Cost.** Each deletion asks three nodes a question. While most of a range's new members are down, its old replica stays on the disk, and a drain of that node waits.
