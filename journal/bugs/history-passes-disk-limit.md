# A burst of writes took history to several times its limit

**Found by** a model-run test of leases, schedules and disk limits.

**How it showed.** One export was pinned, and 100 MB of rows were replaced as fast as the cluster took them, with `--export-disk-bytes` and `--memory-bytes` both at 16 MiB. History's files reached 133%, 242% and 377% of the limit in three runs.

**Cause.** History that has no room waits in memory while an instant is ended, which takes about a second. But it could have only a quarter of `--memory-bytes`, and beyond that the limit gave way. Nothing slowed the writer.

**Fix.** Once an eighth of that memory is taken, the store is at its *soft limit*, and its leaders keep commands of 64 KiB or more waiting, for 2 s at most, as they do for slow followers. Small transactions do not wait.
The waiting history may always have 32 MiB. The nodes are also told at once when a pin is ended.

**What was weighed.** The wait alone left the files at 105 to 112%. We had guessed that its 2 s were too short. A trace showed otherwise: four transactions of 1 MB that were already on their way took 8 MB with their history, and the allowance was 4 MB.
Pinching as the files near the limit would have covered that, but would slow bulk writes throughout any night that needs most of it.

**Test.** `store.TestTheStoreReachesItsSoftLimitWellBeforeTheLimitGivesWay` and `replica.TestLargeCommandsWaitWhileHistoryHasNoRoom`. In the case that showed it, the files peaked at 93 to 96% in six runs.

**Cost.** Large writes can wait 2 s on a node whose history is at its limit. A node with `--memory-bytes` under 128 MiB may briefly use more for this than it did.

**Followers.** The limit still gave way on a node that only followed the ranges of a burst. A follower at that limit now says so in its answers to heartbeats, and its leader keeps large commands waiting just as for itself. On real nodes, such a burst peaked at 170% and 221% before, and at 92% and 95% after.
The cost is that one node that is at its limit can slow large writes to all of its ranges. `replica.TestLargeCommandsWaitWhileHistoryHasNoRoom` covers both.

**Small writes.** The limit still gave way to a flood of small transactions, which were never delayed. An `add` of 50 bytes can replace a row of any size, so a command's length says little about its history.
History that has no room can go to the disk, stay in memory or not be made, and only the writer can bring about the last. Pausing a replica does not help, since the entry that ends the instant comes later in its log.
Dropping the history early would let that replica serve a wrong export.

So once half of the memory for waiting history is taken, the store is *choked*, and its leaders keep small commands waiting too. Those that end an instant or split a range do not wait.
We did not do that at the soft limit, which ordinary traffic can reach whenever an instant is ended for room. A choke lasts for 5 s at most, and comes again only after room has been found.
Otherwise a node that cannot reach the meta leader would slow its ranges for good. The limit then gives way, as it does in [the other cases](../../docs/sizing.md#the-disk-for-exports) in which live writes or repair would have to stop.

On three real nodes, floods of transactions of 4 to 40 KB peaked at 109 to 130% in four rounds of nine. With the change, six rounds of those with `add` peaked at 89 to 97%, and no write was refused.
The tests are `replica.TestSmallCommandsWaitBrieflyBeforeTheLimitOnHistoryGivesWay` and `store.TestSmallWritesKeepHistoryWithinItsLimit`. The latter had written zeros, which fit once they are compressed, and so had failed for the wrong reason.
The cost is that in such a flood, every write to the node's ranges can wait for the second or two that ending an instant takes.
