# A returning node slowed the whole cluster

## The problem

Twice, on clusters of 12 and 16 storage nodes, a node was killed and started again 20 s later. Its return hurt more than its death:
write p99 went from about 0.1 s to between 1.5 and 5 s, [once at the restart and again about 20 s later](export-nodes.md). [The large table](big-table.md) showed the same.

We reproduced it on one machine, and logged every round of the Raft goroutine over 15 ms, every slow Raft round with its leader, and every handover.

## The causes

| Cause | How we knew | Change |
|---|---|---|
| Leaders read the old entries on the Raft goroutine, up to 8 MB for each range at once. Those entries lie among other ranges', so nearly each is a system call. | The slow transactions were waiting for the returning node's *neighbours*, whose rounds took 100 to 180 ms. The reading was only a fifth of a neighbour's CPU, but it came in lumps. | Another goroutine reads slices of 512 entries, and Raft sends each when it is ready. |
| A new leader reported no load for its first 2 s, so its node still seemed idle to the planner, which plans every 50 ms. | The node went from no leaderships to 22 of its 25 replicas in a second, where its share was 8. It lost most of them again 3 s later. | The meta leader keeps a range's load for 5 s after a new term begins. |
| A range was handed over as soon as it had caught up, while the node's cores were all busy with the others. | The handovers came while the node was at 100%. Before that, about nine failed every 1.4 s. | Leaders report who is behind, and a node that is behind on any range is handed none. |
| The node was handed its whole share at once. | Eleven ranges paused in the same second. | It is handed a quarter of a usual share every 3 s. |
| The returning node applied backlogs on every worker, and read 4 MB for each range in one round. | A round took up to 1 s there. Plain reads that were sent to it were ten times slower for 4 s. | Half of its cores apply backlogs, in batches of 1,024 entries. |
| The planner handed ranges to a node that was stopping, which ignored the invitations. Raft takes no proposals during a handover. | A graceful stop had a second with a write p99 of 664 ms, which is Raft's 0.7 s. Two moves failed just after it. | A stopping node tells its leaders at once that it is unfit to lead. |

## The options for old entries

| Option | Verdict |
|---|---|
| Lower Raft's window, or the size of an append. | It would limit bulk loads and long links too, and the Raft goroutine would still wait for the disk. Not built. |
| Keep more of the log in memory. | An absence can always outlast it. Not built. |
| Pace the entries through the governor, as snapshots are. | The governor may fall below the rate of live writes, and the follower would then never catch up. Not built. |
| **Tell Raft that there are no entries, and read them elsewhere.** | Chosen. Each of the follower's answers starts at most one read, and a node reads one slice at a time. A range whose writes wait for that follower skips the queue. |

The library has no call that means "the entries are ready now", so the leader steps an answer to a heartbeat in the follower's name. It has no context, so it confirms no lease.

## Figures

Seven storage nodes had one core each, were about 80% busy, and shared a disk with other jobs. `tidemark bench --control 38s --window 1s --series` sent 11,000 row writes and 8,000 reads a second,
Zipf 0.99, to 1.5 million rows in 56 ranges. A fifth of the reads were plain HTTP, to random nodes. One node was killed, and started 20 s later. The builds alternated, on three seeds that were not used for tuning.
Each ratio is the highest mean of five consecutive one-second p99s in the 16 s after the restart, over the median second of the baseline. That is not the gate's own measure, and noise alone raises it above 1.

| Build | Worst second's write p99, ms | Write ratio | Read ratio | Seconds with plain reads' p99 over 50 ms | First leadership after, s |
|---|---|---|---|---|---|
| Before, `31b8821` | 664, 704, 729 | 8.2, 7.4, 6.1 | 6.3, 2.1, 1.7 | 5, 4, 7 | 4, 4, 7 |
| With the slices | 68, 109, 79 | 1.5, 1.6, 1.3 | 1.5, 2.6, 1.5 | 4, 4, 6 | 5, 5, 6 |
| Also keeping loads, and waiting for the whole node | 86, 131, 97 | 2.0, 1.6, 2.0 | 2.4, 1.2, 7.2 | 7, 4, 6 | 8, 5, 7 |
| All changes, `37a4739` | 79, 66, 84 | 1.2, 1.2, 1.3 | 1.4, 1.6, 2.1 | 2, 2, 2 | 10, 10, 10 |

The slices give nearly all of the gain. The planner's changes end the swing to 22 leaderships and the failed handovers, but these runs show no clear gain in latency from them.
The steps were never measured by themselves in repeated runs. We kept both because here a handover has no round trips and no cold cache to pay for, so real machines must decide.
The last build also has other work of the same day. In the run with a read ratio of 7.2, reads were still slow at the end, and we do not know why.

| Other cases, one run each | Result |
|---|---|
| A graceful stop | The worst second's write p99 fell from 664 ms to 112, where the baselines' worst were 80 and 146. |
| Away for 45 s, beyond the log, with wide rows | 25 snapshots arrived in 4 s. The ratios were 2.0 for writes and 2.1 for reads. |
| Away for 75 s, within the log, with wide rows, on nodes about 90% busy | It led again after 16 s. The ratios were 3.3 and 2.6. The worst two seconds came with its first handovers, and we did not trace them. |

## On separate machines

We repeated the reference rush on 12 storage and 4 export nodes, with one storage node killed 10 s into the night and started again 20 s later. Each line is one night, on different machines.

| Build | Write p99 in the windows of 5 s after the restart | Reads: night, worst 30 s, worst 5 s | Writes, likewise | Longest wait |
|---|---|---|---|--:|
| Before | 1.5 to 2.1 s in four of them | 1.35, 1.98, 2.76 | 9.5, 11, 11 | 60 s |
| `91ba469` | 139, 138, 151, 145, 210, 153 and 128 ms, against a baseline of 131 | 1.33, 1.45, 1.53 | 1.55, 1.66, 1.00 | 60 s |

Both spikes are gone. This does not say which change removed the second one. The later night was void too: reads rose from 14 to 21 ms after the last copy was done, as the hosts took more CPU, and that gave the 1.53.
The death itself cost one window, with reads at 317 ms and writes at 1.2 s. A plain rush just before it, on the same machines, took 58 s and passed, with reads at 0.88, 0.92 and 0.89.

## What is left

- Reads are not reliably within 1.5 times, by this measure.
- Plain reads that are sent to the returning node have a p99 of about 100 ms for 2 s, and up to 400 ms in a cluster of four. The node could fail `/healthz` until it has caught up,
  but a cluster whose nodes all restart would then serve later. We did not build that.
- No run since the changes has had a table beyond memory on separate machines.

## Wrong guesses

We expected the harm to come through the returning node itself: through its slow acknowledgements, its connections, or the admission window. It led nothing
during the first spike, and no majority needed it.
