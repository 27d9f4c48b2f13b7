# A burst of writes took history to several times its limit

**Found by** a model-run test of leases, schedules and disk limits.

**How it showed.** One export was pinned, and 100 MB of rows were replaced as fast as the cluster took them, with `--export-disk-bytes` and `--memory-bytes` both at 16 MiB. History's files reached 133%, 242% and 377% of the limit in three runs.

**Cause.** History that has no room waits in memory while an instant is ended, which takes about a second. But it could have only a quarter of `--memory-bytes`, and beyond that the limit gave way. Nothing slowed the writer.

**Fix.** Once an eighth of that memory is taken, the store is *pinched*, and its leaders keep commands of 64 KiB or more waiting, for 2 s at most, as they do for slow followers. Small transactions do not wait.
The waiting history may always have 32 MiB. The nodes are also told at once when a pin is ended.

**What was weighed.** The wait alone left the files at 105 to 112%. We had guessed that its 2 s were too short. A trace showed otherwise: four transactions of 1 MB that were already on their way took 8 MB with their history, and the allowance was 4 MB.
Pinching as the files near the limit would have covered that, but would slow bulk writes throughout any night that needs most of it.

**Test.** `store.TestTheStoreIsPinchedWellBeforeTheLimitGivesWay` and `replica.TestLargeCommandsWaitWhileHistoryHasNoRoom`. In the case that showed it, the files peaked at 93 to 96% in six runs.

**Cost.** Large writes can wait 2 s on a node whose history is at its limit. A node with `--memory-bytes` under 128 MiB may briefly use more for this than it did.

**Followers.** The limit still gave way on a node that only followed the ranges of a burst. A pinched follower now says so in its answers to heartbeats, and its leader keeps large commands waiting just as for itself. On real nodes, such a burst peaked at 170% and 221% before, and at 92% and 95% after.
The cost is that one node that is at its limit can slow large writes to all of its ranges. `replica.TestLargeCommandsWaitWhileHistoryHasNoRoom` covers both.

**What is left.** The limit gives way before small writes are delayed. History that has no room can go to the disk, stay in memory or not be made, and only the writer can bring about the last.
Pausing a replica does not help, since the entry that ends the instant comes later in its log. Dropping the history early would let that replica serve a wrong export. So the choice is between this limit and the promise that exports never delay live traffic, and we kept that promise.
