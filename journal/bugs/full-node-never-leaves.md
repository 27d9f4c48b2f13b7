# A node whose disk stayed full could not be removed

**Found by** a model-run test of the fix for [full clusters](full-cluster-not-relieved.md).

**How it showed.** Another program kept a node's disk at no free byte. `nodes remove` printed `0 replicas left`, and waited until the disk had room.

**Cause.** A node that is up is forgotten only once it says that it has no replica, because the range map may lag. Deleting a replica flushes the store, which waits for room, and the other deletions wait behind it.

**Fix.** A node no longer counts the replicas that it has begun to delete. It begins that only once it knows that their ranges have moved on.

**A second cause** stopped 2 of 12 runs earlier, with replicas left. Another voter of those ranges was full too, and took no entries while it was not needed. No newcomer may vote beside a voter that is behind, so the drain waited for good.
After 5 s, the leaver is now swapped for the newcomer if every member is alive. The range is then as it was, with the newcomer in the leaver's place.

**Test.** `TestANodeWhoseDiskStaysFullCanBeRemoved` and `replica.TestALeaverIsReplacedBesideAVoterThatIsUpAndNeverCatchesUp`.

**Cost.** None.
