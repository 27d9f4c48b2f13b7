# Keeping exports away from live traffic

## Problem

Read p99 must stay within 1.5 times its level without exports. Go has no priorities: a goroutine keeps its processor for up
to 10 ms, and while all are busy the network is hardly polled. The [baseline](baseline.md) reached 20 times.
**This is not solved yet.** It is close on 16 machines, and far off on one small node.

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

## What we built, and why first

Parked slices, under a governor. Once a piece is rendered once for forty partners, most of the work is sending, not scanning.
A process that only scanned would miss that, and one that also sent would need its own port or the connections passed to it.
A governor is needed either way, for the network and the disk.

It times a timer that wakes through the network poller, since Go's own scheduling figure starts too late. It also watches reads,
commits and round trips to peers. Each is compared with periods in which background work rests.

## What failed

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

## What is left

On one node with a baseline of 0.6 ms, half a core of exports already doubles p99, whatever the pacing. In
[the comparison with PostgreSQL](versus-postgresql.md) a fixed share of 2 cores was three times as fast as the governor, at no worse a ratio.
So the harm there is hardly a matter of rate, and steering by rate cannot remove it. We take that as the case for the other candidate:
an idle-priority process that sends as well as scans. It has not been built in the product.
