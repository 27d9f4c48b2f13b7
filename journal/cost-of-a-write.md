# Where a row write's CPU goes

## Problem

After [fewer hand-offs](fewer-hand-offs.md), a row write cost 357 µs over three replicas, and we wanted 200, with no change to the protocol or to durability. **We gained 2%.**

## The account

Three nodes on six cores of a busy Xeon guest took 10,000 row writes a second, Zipf 0.99, in 12 ranges. `perf` sampled them for 5 s, kernel included, and found 316 µs for each row.
Without `perf` the same build took 259 there. The 357 is from an AMD EPYC guest, so only the shares carry over. Each sample counts once.

| Part | µs | Share |
|---|--:|--:|
| Go's scheduler and monitor, with their futex and epoll calls | 54 | 17% |
| Sockets, of which 4 µs are bare acknowledgements sent while reading | 39 | 12% |
| Allocation, of which the largest source is a twentieth | 29 | 9% |
| Replicas: rounds, queues and counting answers | 27 | 9% |
| The ranges' state machine | 21 | 7% |
| Coordinating, routing, and the meta group's own code | 19 | 6% |
| The log, half of it in writes and syncs | 18 | 6% |
| Encoding and decoding | 17 | 5% |
| The API and its input | 16 | 5% |
| Links | 16 | 5% |
| The Raft library | 12 | 4% |
| The store | 11 | 3% |
| TLS | 10 | 3% |
| Timers, clocks and contexts | 9 | 3% |
| Rendering rows for totals | 6 | 2% |
| Growing stacks | 6 | 2% |
| Garbage collection, and the rest | 5 | 2% |

So with no scheduler, no allocation and no collection at all, a write would still cost 0.73 of what it does, and the target is 0.56.

## Options

Each pair is two clusters that ran at the same time, each on four cores with its load, and with `GOMAXPROCS=4`. Other jobs stalled the disk, and most nights were void.
A node that is held up batches more, so compare only within a pair.

| Change | Cores, before and after | Write p50, ms | |
|---|---|---|---|
| **Goroutines are kept for the meta group's batches and inquiries** (`18108a0`) | 2.04, 2.00: the mean of seven pairs, which gained from 0 to 5% | The same | Kept. Growing stacks fell from 2.5% of a profile to 1.1%. |
| Those batches 2 ms apart | 2.06, 2.03 | 9.4, 10.2 | Not kept |
| Those batches and their answers skip the link's gap | 2.09, 2.15; 2.33, 2.30 | 9.3, 7.8; 9.4, 8.2 | Not kept: see below |
| `GOMAXPROCS=2`, which has the same budget of packets | 2.38, 2.09; 1.94, 1.79 | 9.3, 9.7; 57, 61 | Not kept. In the first pair p99 went from 27 to 56. |
| `GOMAXPROCS=1` | 2.27, 1.78 | 8.9, 16.1 | Not kept |

## Two gaps before a verdict

Among many nodes a commit waits for its batch, and the batch then waits for its link. A throwaway build gave eight nodes the gaps of 64, which are 8 ms and 5 ms, with a round trip of 2 ms.

| Load | Change | Write p50, before and after |
|---|---|---|
| That model, 6,000 row writes a second | Skipping the link's gap | 47.9, 47.1; 47.9, 43.5 |
| | No gap between batches | 55.3, 49.4 |
| `--dev 4 --round-trip 2.4ms --steal all=20ms/120ms --replicas 940 --reads 10000 --writes 12000`, in turns | Skipping the link's gap | 49.7, 42.0; 46.3, 47.6 |

That is about 3 ms, and not in every run. The link's gap is also what bounds the meta leader's packets: up to 16 nodes, nothing else spaces their batches by more than 1 ms.
One host cannot show what those packets cost on a real network, so both gaps stay.

**No pacing brings the last model's median to 20 ms.** At only 500 row writes a second, in 12 ranges, it is 21.6, and 17.5 without the stops.
A transfer takes up to six round trips: the client's, two to prepare, two for its verdict, and one for its previews.

## What could save more

None of these was built, and the gains are estimates. [A later entry](fewer-packets.md) tries some of them.

| Redesign | Gain | Against |
|---|---|---|
| A node runs only as many threads as its load needs. | 8 to 12% of the CPU, by the pairs above | Exports, the governor and the budget of packets all go by `GOMAXPROCS`. A compaction or a burst would wait for the change. |
| One message for a preview and its commit | 3 to 5%. It saves a quarter of the frames, but packets follow their budget. | A request has two answers. |
| A coordinator runs on the goroutine that brings its answers. | About 3%, from three wake-ups of a transaction's 15 | It becomes a state machine that must never block. |
| One prepare and one commit for all ranges on the same nodes | Perhaps a third on three nodes, and little among many | It changes what an entry means. |
| Followers answer the coordinator directly, for prepares and verdicts. | One round trip of six | More packets, and the coordinator must count a quorum as a leader does. |

## Wrong guess

We expected rendering, lookups, TLS and garbage collection to hold a large part. Together they are a tenth.

## Measuring it

`scripts/write-cost ./tidemark` runs the settlement night's live load alone, on 16 cores and for about a minute. It prints the mean latencies at the nodes, and their CPU, packets, syncs and allocations for each write.
