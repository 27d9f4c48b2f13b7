# Quick reads beside forty partners

## Problem

On one node with 4 cores, read p99 is about half a millisecond, and [`pull` took its worst 5 s past 1.5 times that](versus-postgresql.md).
A window has 20,000 reads, so 200 may be slow. One stall of 25 ms uses half of those.

We removed two causes, and the worst windows are much milder. **We have not shown that the gate passes.** The host was too unsteady:
with nothing exported, the p99 of 5 s went from 1.0 to 2.3 ms within one run, and baselines from 0.5 to 5 ms within an hour.

## Method

The setup is that of `cmd/versus`, in a copy that also wrote down each read's times. We matched slow reads with the node's execution trace,
its collections and the kernel's scheduling events. To cancel the drift, an experimental build changed a setting every second through one long night.
Those *slots* had a fixed share, and count from when a read was sent. Their figure is the p99 of 200 reads: its median and upper quartile, in µs.

## The collector

Most long stalls fell in a collection. Marking took 35 to 83 ms, in which requests were made to help with it, and often 100 to 230 reads took 1 to 30 ms.
Exports make little of the garbage, but they take the room that the node needs meanwhile.

Without cgo, Pebble's block cache is on the collected heap. It was 60% of all allocation, and most of the live objects, three for each block.
With 16 GB for rows it could grow to 2 GB, so each collection took longer than the last.

| Option | Result |
|---|---|
| Collect early, so that requests need help less | No gain: 9 to 246 reads over 1.2 ms in a collection, against 18 to 354. |
| Hold exports from 15 ms before a collection until its end | No gain. The worker goes on with the pieces that it has. |
| A fixed small cache | A large store's indexes and filters would not fit. |
| **A cache of a sixteenth of the store's files** (`df6868c`) | Kept. Marking takes 6 to 38 ms, mostly under 20. |

We first dismissed the smaller cache, from runs in which the host was stealing time. It has a price: a row that is not in the row cache now mostly costs
a read from the kernel's cache, and collections come every 4 or 5 s. One node's baselines looked no worse, but the drift would hide a small loss, and [five processes](#five-processes) leave a doubt.
**Not measured:** a table far larger than memory. On the reference cluster the cache shrinks too, by our reckoning from 256 MB to about 80.

## The herd

Partners in step wait for the same piece. When it was cached, all forty opened its file and wrote their headers at once, before the governor was asked.
That work was five to ten times as common during slow reads as at other times. A thread of the node waited over 1 ms behind another 26 times a second, against 1.4 at rest.
Each of those who waited now asks the governor before the next goes on (`973158b`).

| Slots | Exports at rest | Before | One at a time | Only the header after the governor |
|---|---|---|---|---|
| A busy host | 590, 712 | 768, 1,313 | 634, 850 | 668, 966 |
| A quieter one, with the smaller cache | 537, 607 | 618, 817 | 631, 764 | |

So the gain was clear in one night, and within the noise in the other.

## Both changes

`20840d8`, and the same with those two commits. They ran in the order old, new, new, old, old, new; each cell has its three runs in order.
*Stolen* is how many of the six cores of the node and the load the host kept waiting. The gate needs that near zero.

| Night | Build | Stolen | Seconds | Baseline read p99, ms | Over the night | Worst 5 s |
|---|---|---|---|---|---|---|
| Rush, NDJSON | Old | 0.03, 0.47, 0.24 | 31, 47, 38 | 0.7, 4.0, 2.9 | 2.3, 1.3, 1.4 | 10.8, 4.4, 4.0 |
| | New | 0.04, 0.39, 0.71 | 27, 69, 59 | 0.9, 2.4, 4.4 | 1.6, 1.6, 1.4 | 1.95, 2.1, 3.6 |
| Rush, CSV | Old | 0.08, 0.72, 0.48 | 27, 65, 63 | 1.4, 4.0, 2.4 | 1.5, 1.6, 1.9 | 2.0, 4.0, 15.1 |
| | New | 0.02, 0.44, 0.90 | 22, 55, 57 | 0.8, 2.9, 5.0 | 1.3, 1.5, 1.4 | 1.50, 1.8, 2.7 |
| 40 instants | Old | 0.08, 0.26, 0.76 | 95, 61, 146 | 1.0, 3.9, 3.1 | 1.9, 1.0, 2.3 | 26.5, 11.0, 16.4 |
| | New | 0.21, 0.62, 0.69 | 104, 105, 75 | 0.7, 2.5, 3.5 | 4.1, 2.9, 1.9 | 7.0, 5.4, 2.9 |

The worst window was milder in all nine pairs. The whole night was no better, and with 40 instants it was worse in two, in which the host grew busier after the baseline.
The times follow the host, and say nothing of either build. In the quietest minute that we had, a rush with an experimental build of both changes took 15 s, with a baseline of 0.52 ms,
1.42 times that over the night, and 1.65 in the worst 5 s.

### Five processes

A rush on 2 million rows, with 10 cores for the nodes. The live load alone kept 8 of them busy, and the host was stealing time. Every copy was right, and no night passed both gates for latency.

| Build | Longest wait, s | Baseline read p99, ms | Cores busy in it | Reads, worst 5 s | Writes, worst 5 s |
|---|---|---|---|---|---|
| Old | 51, 32, 44 | 4.2, 6.5, 5.2 | 7.8, 7.9, 8.0 | 57, 1.3, 1.6 | 17, 2.2, 1.6 |
| New | 39, 39, 42 | 12.5, 8.1, 7.1 | 8.4, 8.2, 8.2 | 5.5, 2.8, 1.7 | 4.2, 6.2, 3.3 |

**These show no gain, and the new build's baseline was worse in all three.** Its first run came straight after loading. So we ran the live load alone, twice each:
read p99 was 2.1 to 8.7 ms on 7.8 to 8.1 cores with the new build, and 3.3 to 5.2 ms on 7.9 to 8.1 with the old. That does not settle whether the smaller cache costs a full node something.

## Wrong guesses

| Guess | Finding |
|---|---|
| The governor's least margin is too wide | It is wide, but harm hardly follows the rate: slots gave 608 at 400 MB/s and 631 at 840, against 537 at rest. With 60 µs in place of 180 a rush took 56 s, not 15, and its worst window was 1.63, not 1.65. One run each. |
| The partners disturb the load through shared caches | Ten `zstd` processes on their cores changed nothing: 0.80 ms before, and 0.74 during. The guest cannot see which cores are siblings. A second try fell in a noisy minute. |
| The governor's `sched_yield` hands the core to the worker | It does, for 0.7 ms about 25 times a second. Removing it changed nothing in five nights of slots. |
| A short time slice for the node's threads | No better, or worse. |
| Fewer processors for the worker, or smaller writes | Slower, and no better. |

## What is left

- **A steady 1.3 to 1.4 times.** Two idle-priority processes that only compute, and never yield, did as much harm in one night's slots as exports did. Our reading is that a core which runs one
  does not fetch a thread that waits elsewhere, as an idle core would.
- **The node spends about 0.3 ms on each request for a piece,** a thousand times a second. Pieces of twice the size would halve that. Not tried.
- **Each new instant has every range save itself at once.** That was six times as common during slow reads as at other times.
- **`cmd/versus` delays its own load** by 4 to 20 ms as a night begins, while it reads `/proc` and starts forty programs. Up to 100 of the first window's reads are sent late.
  Not waiting for those programs in a system call did not clearly help, and the harness is unchanged.
