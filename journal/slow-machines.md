# A slow machine leads nothing, and is in no majority

## The problem

On 64 machines, hosts took up to 40% of some nodes' CPU. Such a node answers every heartbeat, so it kept its ranges, and even the meta group.

## The first rule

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

### Measured

Five nodes, with 6,000 reads and 7,000 row writes a second, and a round trip of 2 ms. The meta leader was stopped for 80 ms of every 100, for 18 s. One run.

| | Before | The first 6 s | The next 12 s |
|---|--:|--:|--:|
| Read p99 in each second, ms | 5.7 to 6.3 | 81 to 127 | 5.5 to 7.4 |
| Write p99 | 26 to 44 | 141 to 373 | 25 to 46 |

On virtual time, a meta leader whose syncs took 50 ms led nothing after 5.9 s. That test was not kept, since a sync that sleeps can stop virtual time while another goroutine waits for a mutex.

## The rules at cluster version 6

A storage node is *slow* if requests wait for it to run, for its syncs, or for a round trip to its nearest peer, 10 ms longer than three times what is usual among the others.
Stoppages count by the time that requests lose in them, from the second one on, so a disk that stalls for half a second in every five is slow. So is a virtual machine whose host withholds three tenths more of the CPU time that it wants than twice the usual share. One that loses less [leads less](even-leaders.md).

Stalls are measured only under live traffic, and during a load nothing counts without that. Each slow node raises the limit for the next by a quarter, and fewer than half are ever slow. Cores that the node's own work fills do not count.

An export node is slow if it stands still for so long that requests wait 100 ms longer than three times the usual. The others then cache and send its pieces, and scan the ranges that they also observe. Up to half of the export nodes can be slow.

If another node fails meanwhile, elections and writes go at the pace of the slow one. While its syncs take from 1.5 to 5 s, it then keeps the ranges that have no quorum without it, and a write can take four syncs.

A slow node keeps a range while its syncs take from 1.5 to 5 s and that range has no quorum without it, since an election would then only stop the range.

## Time lost, and not samples

The first rule missed a disk that stalls for 800 ms of each second, since that is one long sync among many quick ones. It took 18 to over 40 s to find a process that freezes for as long, since it counted ticks, and capped a stall at 100 ms.

A *stoppage* of length d costs requests that keep coming d²/2 in all. A node now keeps those sums for 16 s, leaves out the worst second, and reports the highest mean over any stretch of 2.5 s or more up to now.

| Option | Why, or why not |
|---|---|
| The same sum within each report of 2 s, and still the lower of two | A sketch of it took 3.6 to 6.6 s. It cannot see a stall that comes every 5 s. |
| One window of 16 s | By arithmetic, it needs three or more such stalls, and is late for frequent ones. |
| **The worst stretch, without its worst second** | Chosen. It can show at the second stoppage, and never shows one alone. |

These runs had five nodes, twelve light writers, and cores crowded by other work. Each cell is one run, but for the range of times.

| Fault | It led for, before | After | Write p99 in seconds 10 to 20, before | After |
|---|--:|--:|--:|--:|
| The disk stalls for 800 ms a second | Over 20 s | 2.3 to 3.4 s | 21 ms | 27 ms |
| The disk stalls for 500 ms in 5 s | Over 20 s | 12 s | 22 ms | 30 ms |
| The process freezes for 800 ms a second | Over 20 s | 3.0 to 4.1 s | 789 ms | 26 ms, and 62 in seconds 5 to 10 |

The disks' writes were quick before too, since a leader had just begun to answer once both followers had synced.

## Ranges whose majority is slow

On [16 storage machines](where-the-time-goes.md#why-the-last-ones-were-last), four lost 38 to 61% of their CPU, and a tenth of all transactions were refused. We set the refusals beside each machine's stolen time, ten seconds at a time.

- Three nodes that had no range in common lost 35 to 70% for long stretches with few refusals or none. The worst stretch came while two that shared 38 ranges each lost 60 to 65%.
- In the last two minutes, refusals went on while two more nodes lost 30 to 45% and were never marked. One of them shared 44 ranges with the slowest node. With six of 16 machines short, and the rest 74% busy, that cluster may simply have lacked the CPU.
- The slowest node counted 27 GB of Raft snapshots, where a node had 1 to 3 GB after the load.
- Seven of the 23 marks came during the bulk load, from full links and disks, with no live traffic. The others flapped because a node's stalls fall with its load, although its host goes on taking the same share.

We repeated it with five nodes of one core, 7,000 row writes a second, and nodes stopped for 90 ms of every 100.

| Stopped | Build | Transactions refused as busy | Refusals ended |
|---|---|--:|---|
| One node | Before | 326 | After about 10 s |
| Two | Before | 31,641 | Only with the fault, after 50 s |
| Two | A replica moves after 20 s, two at a time | 13,841 | After about 25 s |
| Two | Or at once, if a slow node is behind | 22,037 and 8,103 | After about 30 and 15 s |
| Two | And at the pace of a repair | 17,643 | After about 25 s |

Each figure is one run on crowded cores, so the last three builds cannot be told apart. What holds is that one slow node passes by itself, two did not, and now they do.

So these rules were added:

| Rule | Why |
|---|---|
| A range whose majority is slow moves one replica, the busiest range first. | Its writes go at that majority's pace whoever leads, and most transactions hold locks in other ranges meanwhile. |
| A node that stays slow sheds the ranges on which it is behind, down to half of its share. | It is no help to them, and costs their leaders snapshots. The floor bounds the copies, and those that follow its recovery. |
| The stolen share of the CPU time that a machine wanted counts too. | We had rejected it as the only sign. But it does not fall with the load: idle, the three worst machines still lost about two thirds. It is tested only with made-up figures. |
| The probation grows sixfold, to half an hour. | Doubling allowed nine changes in ten minutes in the test, and this allows five. |
| A node must be over the limit at two reviews in a row. | A stall that all share is not reported by all at once. |
| During a load, a node without live traffic is not judged. | All seven of those marks were of such nodes. |

A move for balance also used to hand a range to the first node of its new set, even if that one was slow.

**What stands in the way.** Each handover and change of members needs the starved nodes themselves. One took 2 to 7 s there, and 0.3 s once the load had left them. In three of four runs the second node was also marked 4 to 11 s after the first.

## Two starved nodes

A model-run tester logged every review, on five nodes that shared four cores, with two stopped for 90 ms of every 100. With a sound meta leader and 3,000 row writes a second, the marks came 0.5 s apart. With the meta leader among the two, and 7,000, the log showed two causes.

| Cause | The marks were apart by | Fix |
|---|--:|---|
| The meta leader marked itself, and handed over to the other starved node, whose mark was lost in the handover. That one had to take office and hear from all before it marked itself. | 5.9 s | A slow meta leader hands over to the voter whose last report has the shortest waits, in steps of 2 ms. |
| A new meta leader heard last from the first slow node. Until then that one counted among the slow nodes but not among all, and two of four are too many. | 3.2 s, of which this was 1 s | It counts among both. |

With both fixes, the marks were 1.6 and 1.4 s apart in two runs, and neither node led anything 4.6 and 3.3 s after the first mark. In all of these runs that were checked, no write was lost and every read was fresh. Thousands of writes were still refused as busy.

**What is left.** A starved meta leader reviews and logs marks slowly, and each handover needs the starved node. In one run with only the first fix, beside a compiler, the marks were 3.8 s apart and the last range left 10 s after the first.
`TestTwoStarvedNodesUnderLoadLeadNothingAfterTenSeconds` is marked for that. It depends on timing, and did not show the delay in its first two runs.
The log also shows that a node's figures change about once a second, so two reviews in a row, half a second apart, can rest on the same ones.

Five later runs of that test, on four cores of a busy host, did not show the delay either, so we had nothing to try a fix against, and made none. But on twelve machines, a second slow node went on delaying writes for 18 s after its mark, just after a zone had returned.
We infer that its ranges had no fit successor, since one other voter was slow too and the third was still catching up. Handing over to the less slow of two slow nodes has not been tried.

## Load balancers and export nodes

`/readyz` fails on a node that is slow, or whose links to the meta group's majority are down. The age of its last heartbeat would be simpler, but would fail every node at each election of the meta leader.

An export node is marked only for long stoppages, since one that has lost a third of its CPU still does two thirds of a node's work. Pieces change homes, but a section's sorted batches stay, since they would have to be scanned again.
One of two export nodes froze for 800 ms of each second. The cores were crowded, and by different amounts.

| Copies, s | Before | After |
|---|--:|--:|
| 300 MB, one after another, with no live traffic; 3 to 4 s without the fault | 4.6, 9.0, 11.8 | 5.0, 7.7, 6.0, 3.1, 4.7 |
| Six partners of 600,000 rows, beside live traffic | 11 to 32 | 4 to 11 |
| Six partners of 1.5 million rows; 9 to 17 s without the fault | 17 to 47 | **43 to 57** |

We did not explain the last run. The machine's other load doubled around then, and the one node that is left has only its own pace, so this needs measuring again on quiet cores.

## A relay that is slow to accept

A dial was given up if its handshake had no answer in 3 s, and made again. Behind a relay that accepts one connection every 1 to 2 s, the queue then filled with abandoned connections.
The peer still counts as down after 3 s, but the handshake now goes on for a minute, and further dials come 6, 9 and then 15 s apart. A connection that is refused or never taken is tried as often as before, so a cut heals as quickly.

Twelve nodes behind such relays were paused in three groups, for 1.6 s each. Writes mostly failed for 10 s and were whole after 15, in two runs with 190 connections. With the change, 328 of 334 passed in the first 5 s, with 116 connections.
A relay that delays each connection by itself did little harm even before. We could not bring about the outages of minutes that had been seen on starved cores.
