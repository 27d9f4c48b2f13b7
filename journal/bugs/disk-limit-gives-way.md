# History can pass `--export-disk-bytes`

**Found by** a model's reading of the manual, which promised the limit on one page and let it be passed on another. It is open.

**How it shows.** History that has no room [waits in memory, and then holds writes up](history-passes-disk-limit.md) for 5 s. If no instant has ended by then, writes go on, and their history goes to the disk once that memory is full or the log must be cut.

**Cause.** Only the meta leader ends an instant, and a replica hears of that through its log. A node that the leader does not hear, or that is far behind, has to take more writes first.

**What was weighed.** None of these was built.

| Option | Against |
|---|---|
| Hold the writes up for as long as it takes | One follower that is cut off from the meta leader would stop all of its ranges, for an export's sake. |
| Let only that replica stop applying | The entry that ends the instant comes later in its log, so it would never go on. |
| Let the replica drop the instant's history by itself, and refuse to serve that | This would work. But the replica would differ from its peers until it applied the end, so it could give them no Raft snapshot and no blocks. An instant that all its replicas had dropped would also have to end. |

A second look at the last option found more to do. The record that marks a replica as lacking history names a committed index, and here there is none yet. Splits, scans and cuts of the log all save a buffer without asking for room.
An arriving replica can also bring the history of an instant that its node cannot yet name for ending. A mistake in any of these would turn a want of room into a wrong export.

The guard for [a disk that fills](../../docs/sizing.md#when-a-disk-fills) does not depend on this limit.

**Test.** `store.TestHistoryKeepsToItsLimitThoughNoInstantEnds`, which is marked as expected to fail.
