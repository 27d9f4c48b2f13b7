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

## Wrong guesses

We expected the harm to come through the returning node itself: through its slow acknowledgements, its connections, or the admission window. It led nothing
during the first spike, and no majority needed it.
