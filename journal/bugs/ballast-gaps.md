# The ballast was missing on some file systems, and compactions could not have it

**Found by** a model's reading of [the fix for quotas](quota-stops-cluster.md).

**How it showed.** Where `fallocate` is refused, or succeeds and reserves nothing, a node had no ballast. So deleting a table at a quota freed nothing.
A node whose compactions met the quota also kept its ballast from them, and took writes until a flush met it too.

**Cause.** The ballast was only reserved, and only a flush or the log counted as having found the disk full.

**Fix.** Unless a file then has its blocks, it is filled with random bytes and synced. A try that fails takes all the room for a moment, so the next waits ten times as long as it took.
A compaction that finds no room while the disk seems to have some now releases the ballast too. The node counts as full until a compaction has succeeded, or none has failed for 30 s, and it has the ballast back.

**What was weighed.** Counting every compaction that lacks room would have kept a node full after its disk had visibly been freed.

**Cost.** Up to 256 MiB of writes at each start, on such file systems only. A node at a quota refuses writes a little sooner.

**Tests.** `upkeep.TestBallastTakesRoomThoughTheFileSystemReservesNone`, which imitates both kinds of file system, and `store.TestTheStoreTellsWhenOnlyItsCompactionsMeetAQuota`.
