# Fewer hand-offs and pauses on the write path

## Problem

In release 0.3 a transaction cost 20 wake-ups of threads and 830 allocations, and Go's scheduler had a fifth to a third of the CPU. Each frame passed from a link's reader to the Raft goroutine,
to a worker and to a link's writer. We wanted a row write to cost 0.52 of what it did. **It costs about 0.87. A write at light load takes half as long, and one under load about as long as before.**

## What changed

| Change | Rule |
|---|---|
| Senders write | A goroutine holds the *combiner* while it queues frames, and then writes them itself. What a full socket does not take, or is over 32 KiB, goes to the link's writer. |
| Rounds in passing | Whoever releases the combiner runs the Raft round too: a reader after its packet, the log's writer after its sync, a coordinator after its commands. A panic there still stops the node. |
| One worker at a time | A second worker is woken only if an entry would wait over 250 µs. Followers' entries go with a leader's. |
| A link waits only for likely company | A frame waits for the gap only if its link has lately had a frame in each such gap. |
| An idle log does not pause | Crowded syncs are 2 ms apart only after a burst of four. Before, one transaction's prepares set off a pause that its own decision waited for. |
| No packet for a logged commit | Its request and its reply go with other frames. |
| Several batches of timestamps | They use the batcher of [verdicts](verdicts.md). |

## Each by itself

Three nodes with `GOMAXPROCS=4` took 10,000 row writes a second, Zipf 0.99, in 12 ranges, on a 32-core Xeon guest that other jobs shared. One build's CPU varied by a tenth between runs,
so most rows are two clusters that ran at the same time, on four cores each. Each row is one comparison, and the counts are for each transaction.

| Change | How | Cores, before and after | Wake-ups | Write p50, ms |
|---|---|---|---|---|
| Senders write (`76d70ee`) | In turn, on six cores | 2.74, 2.49 | 21.8, 18.9 | 7.5, 8.7 |
| Rounds in passing | At the same time | 2.21, 2.18 | 16.9, 14.9 | 8.8, 8.0 |
| One worker, and the log's burst (`a6d8ce4`) | Likewise | 2.27, 2.28 | 15.1, 14.8 | 7.9, 7.9 |
| Those three together | Likewise | 2.39, 2.31 | 18.5, 15.3 | 8.1, 7.8 |
| The same, at 500 reads and 225 row writes | Likewise | 0.66, 0.60 | | **3.4, 1.65** |
| The same, at 30,000 row writes | In turn | 4.40, 3.96 | 5.6, 5.5 | 10.1, 9.5 |
| The same, with 940 replicas and the cores full | At the same time | 3.28, 3.23 | 4.9, 4.6 | **46, 65** |
| Allocations from 894 to 815 (`c2b25c5`) | Likewise | 2.18, 2.18 | | 8.2, 8.4 |

The price is an eighth more syncs under load, and a sixth more packets at light load. With the cores full, a node no longer batches by being late, and sent 5.3 packets a transaction where it had sent 3.9.
The last three changes of the first table matter only among many nodes, or for writes to one range, and were not measured by themselves.

| Tried, and not kept | Cores | Write p50, ms |
|---|---|---|
| 1 ms between syncs | 2.85, against about 2.5 | 6.0, against 7.4 |
| A gap of at least 1 ms on busy links | 2.57 on a busy host, with 2.0 packets for 5.3 | 15.4 |
| The heap on huge pages | 2.48 beside 2.47 | The same |
| A small heap that stays in the processor's cache (`GOGC=100`) | 2.54 beside 2.47 | 11.5 beside 10.1 |

## Against release 0.3

`3d4643c` and `61e1497` took turns on an AMD EPYC guest whose host took up to a fifth of its CPU, so most nights were void. The newer build also has [verdicts](verdicts.md) and the new reads. Tables had 200,000 rows, and no partner pulled.

| | Build | Storage cores | Write p50, ms |
|---|---|---|---|
| Three nodes on six cores, 10,000 row writes | `3d4643c` | 4.06, 4.12, 4.34 | 12.4, 7.4, 7.7 |
| | `61e1497` | 4.14, 3.41, 3.57 | 9.3, 6.9, 7.7 |
| Five nodes on 16 cores, and 10,000 reads too | `3d4643c` | 9.4, 10.1, 10.3 | 18.8, 11.6, 10.2 |
| | `61e1497` | 9.5, 8.7, 9.5 | 13.4, 8.8, 9.3 |
| | With a budget of 4,000 packets, not kept | 8.9, 8.9, 8.7 | 16.5, 16.3, 13.8 |
| | With 2,000, not kept | 8.2, 7.4, 8.4 | 16.1, 12.5, 22.4 |

These ran once each on the shared guest, with release 0.3 first.

| Load | Cores | Write p50, ms | Write p99 |
|---|---|---|---|
| Transfers over two tables, which gain from verdicts | 3.06, 2.80 | 13.1, 8.9 | 49, 27 |
| Plain HTTP | 3.05, 3.05 | 8.4, 8.1 | 16, 14 |
| `--dev 3 --round-trip 2ms --steal all=2ms/20ms --replicas 940 --reads 6000 --writes 7000` | 3.30, 3.17 | 22.0, 20.0 | 38, 30 |
| `--dev 4 --round-trip 2.4ms --steal all=20ms/120ms --replicas 940 --reads 10000 --writes 12000` | 4.16, 4.49 | 69, 52 | 268, 101 |

An older build took 50 ms under the last load at a quieter time, so that row shows no sure gain. With four nodes that each stop for a sixth of the time, three writes in four meet a stop.

## Wrong guesses

- **That hand-offs were most of the scheduler's time.** A node with one core takes a third less CPU, and we expected to get most of that. But every packet still wakes a thread, and Go then wakes a second to look for work.
- **That allocations cost in proportion to their number.** Removing 80 small ones changed nothing that we could measure. A transaction still allocates 100 kB, much of it in Raft's messages of 170 bytes.
- **That TLS could encrypt a whole batch before any of it left.** A frame of 30 MB then made its sender silent for a second on a busy machine. It goes 256 KiB at a time.

What is left is flat: applying 18%, Raft 15 to 22%, the scheduler 14%, sockets 12%, coordinating 12% and the log 7%.

## What to try next

1. Let batches for the meta leader skip the link's gap. They are spaced already, and among many machines each commit waits out both.
2. One message for a preview and its commit, with two answers. That is a quarter of the frames.
