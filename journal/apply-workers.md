# Workers of their own for the ranges that a node leads

## The problem

The first wide night with [the log of delays](../docs/monitoring.md#logs-and-profiles) had write p99 of 1 to 7 s in several stretches, and refused writes in its second baseline, with no partner at all.
In each stretch that we looked at, one node's lines had the same step: **its commands had been committed, and waited up to 2.5 s to be applied,** in all of its ranges at once.
That node's program used about 1.6 of its 4 cores. Once, its host took nothing from it, and its disk was a quarter busy.

Eight workers applied the entries of all 117 replicas, from one line. In a dump of each node's goroutines, 0 to 8 of them had a replica, and about half of those were waiting for the disk or a mutex. Each such wait ends in a wait for a core, which the tunnels also want.
So the pool's limit was eight over the length of those waits, and a machine that slowed a little passed it. Point reads have 64 places, which is why their p99 hardly moved.

A leader that fell behind also spread the trouble. Appends [withhold a commit](old-rows.md) until the leader's hints have gone, but heartbeats did not. Its followers then read the rows from their own disks, on the workers that their own leaders needed.
In one stretch, the reads of four neighbours on the ring rose by a third to two thirds within two seconds.

## The changes

The model has five nodes, 800,000 rows that mostly miss the caches, and 6,000 row writes a second. A throwaway build sleeps for 2 ms in each read of the store's files, and on one node for 12 ms during 8 s.
The figure is write p99 in the worst 2 s. Each is one run, on cores that other work crowded, and the first and last lines took turns.

| Build | ms | Back at its usual level, after the fault |
|---|--:|---|
| Before | 4,424, 5,767, 5,833 | In 2 to 4 s |
| Leaders have 64 workers of their own, or fewer under a memory limit. Followers keep theirs. | 172 | At once |
| Heartbeats withhold the commit too. | 5,865 | In 4 s |
| The queue times an item by how long its worker had it. It took the time since any worker's last turn, and so woke too few just when several were waiting. | 5,767 | In 4 s |
| All three | **86, 102, 212** | At once |

So the gain in this model is the first change's. It cannot show the second's, since its neighbours have time to spare, nor the third's, which is a beat or two for each write. `replica.TestFollowersWaitForTheRowsOfALeaderThatIsSlowToApply` and `replica.TestEveryRangeThatANodeLeadsCanWaitForItsDiskAtOnce` fail without those.

With a table in memory, three pairs of runs on three nodes showed no cost. In the only two runs from which the host took nothing, both builds used 4.15 cores, and the median write took 8.4 ms before and 8.1 after.

## On machines

The next wide night had these changes, and **failed: 82% of its transactions committed.** Its hosts took 20 to 55% of five to seven storage nodes, and 35 to 70% of two of the load's machines, so it cannot be compared with the one before. The profiles of the two have the same shares.
One node with a quiet host still took seconds to apply, with all of its workers waiting. [It had lost its block cache](bugs/views-empty-the-block-cache.md). That was probably so in some of the earlier stretches too, and more workers cannot cure it.

## Not built

| Option | Against |
|---|---|
| One line, with leaders first | A worker that a follower has is still lost to them, and eight are too few for the leaders alone. |
| Read a command's rows while it is replicated | It would take the disk out of the hottest range's line too, but looks each cold row up twice. That range reads few cold rows. |
| A worker for every replica | After a restart, thousands would each hold a batch and its rows. |

## What is left

A range still applies one command at a time. The dumps also showed lines at three mutexes: a link's, a shard of Pebble's cache, and that of admission. One dump of each node cannot say how often.
A backlog that does form still [drains only at the spare capacity](bugs/backlog-after-stall.md#what-is-left).
