# History can pass `--export-disk-bytes`

**Found by** a model's reading of the manual, which promised the limit on one page and let it be passed on another. It is open.

**How it shows.** History that has no room [waits in memory, and then holds writes up](history-passes-disk-limit.md) for 5 s. If no instant has ended by then, writes go on, and their history goes to the disk once that memory is full or the log must be cut.

**Cause.** Only the meta leader ends an instant, and a replica hears of that through its log. A node that the leader does not hear, or that is far behind, has to take more writes first.

**What was only weighed.**

| Option | Against |
|---|---|
| Hold the writes up for as long as it takes | One follower that is cut off from the meta leader would stop all of its ranges, for an export's sake. |
| Let only that replica stop applying | The entry that ends the instant comes later in its log, so it would never go on. |

## An attempt that failed

We built a prototype in which a node drops an instant's history by itself. Once history has lacked room for 4 s, the node picks the instants that it would have the meta leader end.
Each replica marks those in its own saved state, deletes the buckets that only they see, keeps no more of those, and refuses to serve them. The mark goes with splits and Raft snapshots.

We ran it on three nodes in the whole-node simulation, with a limit of 16 MiB on one follower, while 80 MB of rows were replaced under an export. Each figure is the peak of history's files on that node in one run, as a part of the limit.

| Case | Without it | With it | With it, acting at once |
|---|--:|--:|--:|
| The node is cut off from the meta leader, whom it still reaches through the third | 95% | | |
| The node is stopped during the writes, and then catches up | 89% | | |
| The node's request to end an instant is suppressed, by a patch | 452% | 95% | 91% |
| Likewise, and it is stopped during the writes | 401% | 440% | 427% |

In the third case the writes took 25 s in place of 337 s, since large ones wait 2 s each while a follower has no room. No fault that we tried passed the limit without that patch.

It was not kept, for two reasons.

- **It does nothing for a repair.** An arriving replica's history is in files before the node can name its instants. We take the last row to show that.
- **It can leave a replica that lacks history and does not know.** A replica with bad blocks is mended from several peers, and may take its state from one and some history from another.
  In a unit test, the state of a whole peer with the records of one that had dropped an instant passed every audit, since a split had made the bucket's size inexact. That instant then had 4 rows of its 8. Only the check of an export against its totals would be left to notice.
  Keeping such a peer out of mendings would instead stall a range for an export's sake.

The marks would also have to be saved without the rest of the buffer, which may itself have no room, and an instant that all replicas had dropped would have to end. We built neither.

## Never giving way

We then built the first option that we had only weighed, in the commit "Try rules that would make three limits firm". The store admits no history that lacks room, and writes are held up for as long as any waits.
The run was like the one above, with 80 MB replaced in 160 transactions. *Unheard* means that a patch suppressed the node's request to end an instant. Each line is one run.

| Build | Unheard | History's files, against the limit | Waiting in memory, MiB | The writes took, s | One small write afterwards |
|---|---|--:|--:|--:|--:|
| As it is | No | 96% | 4 | 17 | 5 ms |
| The store never gives way | No | 92% | 4 | 17 | 4 ms |
| As it is | Yes | **460%** | 25 | 272 | 4 ms |
| The store never gives way | Yes | **472%** | 28 | 270 | 6 ms |
| Nor does a checkpoint for cutting the log | Yes | 97% | **122** | 268 | **2 s** |

**The marked test passes with the second build, though the limit is passed as far as before.** A replica also saves without asking when the log must be cut, when it splits and when it sends a Raft snapshot. So that test alone must not be taken to show a fix.
The last build keeps the limit here, but only by moving the history into memory and the log, without a bound, and every write to the node's ranges then waits for 2 s. That breaks the memory limit and the promise to live traffic for this one, so we took both out.

The guard for [a disk that fills](../../docs/sizing.md#when-a-disk-fills) does not depend on this limit.

**Test.** `store.TestHistoryKeepsToItsLimitThoughNoInstantEnds`, which is marked as expected to fail.
