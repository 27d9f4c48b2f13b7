# A slow machine leads nothing

## The problem

On 64 machines, hosts took up to 40% of some nodes' CPU. Such a node answers every heartbeat, so it kept its ranges, and even the meta group.

## The rule

**A node is slow if its stalls or its syncs are 10 ms over three times the median of the others'.** The meta leader marks it in the catalog, and the planner treats it like a cordoned node.

The governor already woke every 5 ms to see how long a request would wait. A node reports the mean of that, and its median sync, each the lower of two stretches of 2 s. A stop of 80 ms in every 100 gives 32 ms, and one of 20 ms gives 2.

| Against flapping | Why |
|---|---|
| The limit is relative. | If all are slow, there is nowhere to go. |
| The mark is in the catalog. | The meta group moves first, and its next leader must know. |
| A slow node goes on measuring itself. | With no traffic it would seem to have recovered. |
| Stalls do not count while its own work fills its cores. | The load would only move with the leaderships. |
| It must be within half of the limit for 20 s, and twice as long each further time. | Its load may have been the cause all the same. |
| Fewer than half of the nodes are marked. | A cause that moves must not leave all ranges on one node. |

We rejected the kernel's figure for stolen time, which misses a stopped or throttled process, and peers' round trips, which cannot tell a slow node from a far zone. So a slow link is not noticed.
We also left `/healthz` alone. Failing it would turn load balancers away, but would also end the node's downloads, and could have it restarted.

## Measured

Five nodes, with 6,000 reads and 7,000 row writes a second, and a round trip of 2 ms. The meta leader was stopped for 80 ms of every 100, for 18 s. One run.

| | Before | The first 6 s | The next 12 s |
|---|--:|--:|--:|
| Read p99 in each second, ms | 5.7 to 6.3 | 81 to 127 | 5.5 to 7.4 |
| Write p99 | 26 to 44 | 141 to 373 | 25 to 46 |

On virtual time, a meta leader whose syncs took 50 ms led nothing after 5.9 s. That test was not kept, since a sync that sleeps can stop virtual time while another goroutine waits for a mutex.

## The rules at cluster version 6

A storage node is *slow* if requests wait for it to run, for its syncs, or for a round trip to its nearest peer, 10 ms longer than three times what is usual among the others.
Stoppages count by the time that requests lose in them, from the second one on, so a disk that stalls for half a second in every five is slow. So is a virtual machine whose host withholds a fifth more of the CPU time that it wants than twice the usual share.

Stalls are measured only under live traffic, and during a load nothing counts without that. Each slow node raises the limit for the next by a quarter, and fewer than half are ever slow. Cores that the node's own work fills do not count.

An export node is slow if it stands still for so long that requests wait 100 ms longer than three times the usual. The others then cache and send its pieces, and scan the ranges that they also observe. Up to half of the export nodes can be slow.

If another node fails meanwhile, elections and writes go at the pace of the slow one. While its syncs take from 1.5 to 5 s, it then keeps the ranges that have no quorum without it, and a write can take four syncs.
