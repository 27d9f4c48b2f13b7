# Keeping exports away from live traffic

## Problem

Read p99 must stay within 1.5 times its level without exports. Go has no priorities: a goroutine keeps its processor for up
to 10 ms, and while all are busy the network is hardly polled. The [baseline](baseline.md) reached 20 times.
We built both candidates, and kept a mixture: a worker process at idle priority for the CPU, and a governor for the rest.

## What the experiment said

*Experiment* (`experiments/isolation`): 2 cores, a baseline of 0.5 ms, 40 scans.

| How scans run | Read p99 against the baseline |
|---|---|
| A goroutine each | 26 to 650 |
| One worker | 15 |
| `runtime.Gosched` between slices | 30 |
| Idle-priority threads in the store's process | 0.8 to 1.5, but 40 to 300 beside a CPU hog, which stalls the collector |
| 32 KiB slices that park in the network poller | 1.2 to 2.7 |
| An idle-priority process on a checkpoint, yielding after each slice | 0.6 to 1.4 |

Between real machines the network gave out first: 100 MB/s was free, and unpaced streams took a round trip to 1.8 s.

## First candidate: parked slices

Parked slices, under a governor. Once a piece is rendered once for forty partners, most of the work is sending, not scanning.
A process that only scanned would miss that, and one that also sent would need its own port or the connections passed to it.
A governor is needed either way, for the network and the disk.

It times a timer that wakes through the network poller, since Go's own scheduling figure starts too late. It also watches reads,
commits and round trips to peers. Each is compared with periods in which background work rests.

### What failed

| Version | What happened | Change |
|---|---|---|
| Grants in bursts of 1.5 ms | One node, 4 cores, a fixed share of 1 core: waking up took 760 µs at the 98th percentile, against 110. Each burst put a slice on every processor. | Grants of 200 µs from behind the poller: 420 µs (`bb26be1`) |
| Halve the share after any large delay | The node's own stalls kept the share near 0.2 of a core, with 2.6 idle. | Two bad periods in a row are needed |
| A fixed burst of 200 µs | On slow machines the timer was a millisecond or two late, which we reckon capped exports near a tenth of a core. | The burst follows the latency margin |
| Work with no limit ran up a debt | Exports stood still for over 30 s once live traffic began. We first blamed the new block cache. | No debt without a limit |
| Each node rested on its own schedule | On 16 nodes read p99 crept from 6 to 12 ms through the night. A node was learning its baseline while its peers exported. | All rest together, by the cluster clock (`ce60089`) |
| Render on demand | Forty partners in step kept three nodes rendering, and the rest used half their share or less. | Render sections ahead (`2e4fced`) |

The last two, with a tighter margin, changed the rush on 16 nodes as follows. Each is one run, and their baselines differ (6.0 and 8.9 ms),
so part of the better ratio may be the worse baseline.

| | Longest wait | Read p99, whole night | Worst window | Write p99, worst window |
|---|---|---|---|---|
| `2488875` | 305 s | 1.75x | 2.96x | 3.2x |
| `f985958` | 207 s | 1.14x | 1.75x | 3.2x |

## Second candidate: a worker at idle priority

On one node with a baseline of 0.6 ms, half a core of parked slices already doubled p99, and a fixed share of 2 cores was three
times as fast as the governor at no worse a ratio. So the harm was hardly a matter of rate, and no steering could remove it.

| Shape | Why not |
|---|---|
| The worker has its own port, and serves downloads whole | A second port for every firewall and URL. Beside a CPU hog it gets nothing, and an unprivileged process cannot leave idle priority again. |
| The node passes it whole connections | The next request on one may be a transaction. TLS hides what the first is. |
| The node scans, and the worker compresses | *Experiment:* 1.6 to 3.1 times the baseline. |
| **The worker does small jobs, which the node could do too** | Kept (`0b1f080`). A job renders one piece from a checkpoint, or sends part of a cached one to a socket that is lent to it. |

Go's TLS cannot hand over a connection's state, so under TLS the node still does the sending. On real networks that is the smaller
cost, since the link gives out long before a core does.

One node on 4 cores, 5 million rows, 40 partners, 4,000 reads and 1,000 transfers a second. Single runs on a busy machine;
[performance](../docs/performance.md) has repeated ones.

| | Seconds | Read p99 against the baseline | Worst 5 s |
|---|---|---|---|
| Parked slices, governed | 80 | 4.8 | 17 |
| Parked slices, no limit | 13 | 43 | 47 |
| Worker, no limit (`0b1f080`) | 17 | 1.5 | 1.6 |
| Worker, governed as before | 36 | 1.35 | 2.3 |
| Worker, and a share that comes back quickly (`abaf789`) | 16 and 21 | 1.1 and 1.3 | 1.5 and 1.4 |

### What failed

| What happened | Cause | Change |
|---|---|---|
| Some nights were as bad as before, with every byte right | The worker crashed on a range with prepared adds, and the node covered for it. We first blamed the machine. | `c658a16`. Tests now fail on a worker's crash, and a metric counts fallbacks. |
| With 40 instants, compactions took 0.6 of a core and p99 rose 4 to 5 times | We blamed the flush that each new checkpoint needed, and gave checkpoints a tail of recent batches (`89585eb`). Compactions did not change. | The tail stayed, because it cut the worst wait for a first byte from 2 s to 0.3. |
| The same | Partners confirm progress all the time. Each release flushed the store, and every third flush rewrote a level of 250 MB. | Small deletions gather for up to 20 s (`b3910e0`): 1.4 times. |
| The share spent most of a night climbing back | It fell for harm that it had not caused, and rose by 4% a period. | It remembers what lately did no harm, and returns there by 15% a period. |
| With a planted bug, a worker answered pings but never ended a job, and a download got 503 after 24 s | Only silence counted as failure. | The node takes over a job after 5 s (`952c2a2`). A sound rendering that takes longer is done twice. |
| Downloads paused for 3 s beside a CPU hog | A starved worker held their sockets. | The two pass a baton, an eventfd, so the node can take a socket back between slices (`eb7509c`). |

## When the network is what is scarce

Three nodes and all clients shared one link of 1 Gbit/s, with a plain queue of 200 ms. The least share, a tenth of a core, was
100 MB/s from each node, so the governor could not back off far enough.

| | Read p99 without exports | Over the night | Worst 5 s |
|---|---|---|---|
| A least share for all work | 0.4 ms | 9.7 s | Requests failed |
| Sending may fall to 1 MB/s (`e3e1e57`) | 0.4 ms | 1.4 and 3.0 ms | 36 and 46 ms |

Only sending falls that far, and only while round trips to peers rise by more than waiting for the CPU explains. Otherwise a
noisy machine would bring exports to a stop. The worst window is the first, in which the share overshoots once. Even afterwards the
promise does not hold on such a link: one slice takes a millisecond to leave. Those runs began at 40 and 15 MB/s a node; it now begins at 50, since
from 15 the 16 machines took most of a minute to reach their pace. A single node has no peers, and cannot see its link fill.

On four machines held to 200 Mbit/s each, it then used a fifth of the link, and reads were at 2.3 to 3.9 times: one write of 128 KiB takes 5 ms to leave.
Below 30 MB/s it now writes 8 KiB at a time (`411ebb1`). The night took 61 s in place of 131, with reads at 1.3 to 3.1 times after the first 10 s. Those were no better.
[A limit of its own](slow-links-and-disks.md#the-link) ended that.

## When the disk is what is scarce

Steering by latency failed here too. [Slow links and disks](slow-links-and-disks.md#the-disk) has the attempts.

## On 16 machines

The reference load, 50 million rows, 40 partners at once. Each line is one run, and the hosts grew busier from one to the next,
as the baselines show. Without exports, the worst 5 s were up to 1.6 times the baseline.

| Sending's least share | Longest wait | Read p99 without exports | Over the night | Worst 5 s |
|---|---|---|---|---|
| 100 MB/s (`9893dcf`) | 181 s | 6.8 ms | 2.2x | 3.1x |
| 25 MB/s, and a second choice of node (`94b32d8`) | Stopped, on course for 800 s | | | |
| The same, making up for false alarms (`053786c`) | 351 s | 9.8 ms | 1.9x | 2.5x |
| 50 MB/s, and a second choice only if the home lags (`c265e29`) | 199 s | 16.8 ms | 1.5x | 2.2x |

- **The least share had been doing the steering.** Each of four signals is over its margin now and then with no exports at all. Together
  that was more than the one period in five that the controller aimed for, so every share sank to the floor, wherever that was.
  It now counts those alarms while work rests, and aims for one in five beyond them. A model with such noise gets 9% of its room without that.
- **The slowest node sets everyone's pace,** because a copy is written in order. At 351 s the mean share was six times what was used.
  `pull` now takes a piece from a second node if its home lags. Choosing by the count of pieces on their way also moved pieces off healthy nodes.
- **Half the speed did not buy half the harm.** p99 was 1.4 to 1.9 times its baseline in the first seconds, when little was sent and every node rendered
  ahead. Holding the instant for 25 s with no download cost nothing. We suspect that idle priority means little where the cores are
  themselves shared with other guests, but have not shown it.
- **Not tried:** charging the worker's rendering in full when the host steals time; homes in proportion to nodes' shares.

### What a gigabyte costs

To see whether steering could matter, one night ran with fixed shares that changed every 5 s. The nodes were 60 to 70% busy before it.

| Exported, GB/s before compression | No instant held | Held, nothing sent | 0.6 | 1.6 | 3.3 | 3.8 |
|---|--:|--:|--:|--:|--:|--:|
| Read p99, ms | 8.6 | 12.6 to 14.6 | 14.2 | 16.6 | 22.8 | 34.5 |

So harm does follow the rate. The second column is too high, because each slot inherited the queues of the one before. Measured alone, holding an instant cost about 1.15x.
Reno in place of BBR changed nothing. Nor did 0.6 times the transport's budget of packets, and 1.6 times was worse.

**The worker was the worse choice on busy machines,** which we had not expected. Slots alternated within each of three nights:

| Read p99 with no sending | Through the worker | In the node |
|---|---|---|
| 12.5 ms | 19.0 ms, for 15% of a core | 15.6 ms, for 8% |
| | 26.1 ms at 2.5 GB/s | 19.0 ms at 2.15 GB/s |
| 17.1 ms | 23.4 ms; 21.0 with one processor | 20.0 ms |

A job costs the node a socket, a message and two wake-ups, and the kernel's work of sending is not at idle priority.
A slice of 200 µs matters only where reads are that quick. So the node now uses the worker only then (`5cdaf2c`).

**The baseline crept up.** In that commit's rush the nodes' own baselines went from 2.2 to 4.8 ms for waking, and from 70 to 120 ms for commits.
A rest of 100 ms was shorter than a commit, so it still held the harm, and each rise allowed more. Rests now begin early enough to drain.

| | Longest wait | Reads, whole night | Worst 5 s |
|---|---|---|---|
| `5cdaf2c` | 232 s | 1.56x | 1.95x |
| Drained rests (`b873164`), while other guests grew busy | 329 s | 1.43x | 1.95x |
| And a least share of 30 MB/s, not 50 (`b1973e5`) | 404 s | 1.08x | 1.37x |
| The same governor on quiet hosts, with a wider window in `pull` (`0b806ea`) | 172 s | 1.14x | 1.53x |

The last two differ mostly by their hosts: read p99 without exports was about 10 ms in one, and 3 in the other.

That quiet night used about a third of the nodes' shares, since `pull` waited for the slowest. [It now balances them](scale.md#on-64-machines), and each node uses all of its share.
We never had quiet hosts again, so **we have not shown that this is a gain, and it may have used up slack that kept p99 down.**

| On busy hosts | Longest wait | Without exports | Reads, whole night | Worst 5 s | The last window, with nothing sent |
|---|---|---|---|---|---|
| Half the margin for reads (not kept) | 370 s | 7.6 ms | 1.24x | 2.2x | 1.0x |
| `411ebb1` | 286 s | 5.0 ms | 2.0x | 2.9x | 1.35x |
| Again | 368 s | 8.7 ms | 1.8x | 3.6x | 1.5x |

In all three, p99 stepped up by a half after two or three minutes, at a steady rate of export. One step came just as another test cluster began to load.
We did not find the cause. The nodes' baselines follow such a step, so the governor does not answer it. **Not tried:** holding the baseline unless the live load has grown.

Staggered nights took 116 s on one day (`5cdaf2c`, least share 50 MB/s), and 308 and 358 s on the next (30 MB/s). Keeping up takes 42 MB/s from each node, so below that the queue only grows.

### Write stalls that exports did not cause

On quiet hosts write p99 was 34 ms in most windows and about 1 s in a few, with or without exports. We suspected the disks, and then TCP's timeouts.
A probe that synced 50 times a second never waited 150 ms. Another sent UDP between all pairs of machines: six times in 100 s some pairs were held up for 0.2 to 2 s,
with nothing lost. So the tunnels stall, and a shorter timeout could not help. Under Zipf, one stalled prepare holds the hottest account, and every commit that shares it waits.
A link that is silent for a second is given up, which is why the stalls end there. **Not tried:** sending a late command a second time, through a third node.
