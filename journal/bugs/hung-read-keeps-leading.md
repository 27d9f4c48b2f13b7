# A node whose store hung kept leading

**Found by** a model-run tester.

**How it showed.** Reads of some of one node's store files never returned, while its log took writes. Its ranges gave 503 and 504 for as long as that lasted, and `status` showed a whole cluster.

**Cause.** Only writes to the log were watched. A read that never ends also gives no sample of latency, so the node was not marked as slow.

**Fix.** The store counts Pebble's calls to the disk (`store/hangs.go`). Once a read has lasted 5 s, or a write or a sync 20 s, the node does what it does when its log hangs: it hands its leaderships over, takes none, and counts as down until the call returns.
A sleeping leader wakes for that, since a read does not wake it. The count lies below the layers that wait for room or for their turn, so those waits are no hang.

**What lost.** Timing each request would miss flushes and applies, and would take an overload for a hang. Pebble's own check of the disk times no reads.

**Test.** `replica.TestANodeWhoseStoreHangsLeadsNothingThoughItsLogWorks`, for a read and for a flush. In the case that showed it, every range is read after 6 s.

**Cost.** Two atomic additions for each call to the disk. One sector that takes long to fail puts its whole node out for that time. The scrubber's reads, and the files of snapshots and of the export cache, are not watched.
