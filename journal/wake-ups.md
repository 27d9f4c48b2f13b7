# Point reads pay for wake-ups

## Problem

With reads alone, 10,000 a second on five processes, a read cost the nodes 180 µs of CPU and 6.5 thread wake-ups.
On a virtual machine, waking an idle core costs far more than finding and rendering a row.
For each request `net/http`'s server starts and interrupts a goroutine, and its client passes through two.

## Options

| Option | Result |
|---|---|
| Another HTTP server for the whole interface | Not built. Downloads rely on `net/http`'s sockets, deadlines and aborts. |
| A binary protocol with batching | Not built. A client sends each node a read every 500 µs or less often, so a batch would only add delay. |
| **Connections that carry only reads** (`e1185c2`, `a381d44`) | The same parser and handler, on one goroutine at each end. Kept, until [streams](live-cost.md) replaced them. |
| The same for transactions | Not built. The node must notice a hang-up, and the client a connection that was closed while idle. |
| A timer for each of the bench's senders, in place of one dispatcher | Fewer wake-ups but no less CPU, and 1.9 ms behind its schedule at 30,000 reads a second, against 0.1. Dropped. |

One node on 4 cores, 5 million rows in a memory file system, with the bench on 4 other cores. Three alternating runs of
`bench --partners 0 --reads 4000 --writes 1500 --txn-rows 2`. The later commit has [the row cache](row-cache.md) too.

| | `c8f635a` | `279667e` |
|---|---|---|
| The node's cores | 0.95, 1.26, 0.97 | 0.74, 0.69, 0.77 |
| Its wake-ups a second | 23,400 | 17,400 |
| Its garbage | 63 MB/s | 27 MB/s |
| The bench's cores | 0.87, 1.11, 0.87 | 0.80, 0.76, 0.89 |

At 30,000 reads a second, in one run each, the node went from 2.2 to 1.7 cores. The bench went from 2.7 to 2.2,
and from 24 ms to 0.1 ms behind its schedule.

## What sets the tail

**Compactions.** Releasing 40 instants raised read p99 two to four times. We suspected range deletions in the memtable,
but the profile showed the compactions that give the disk back. Each kept its core for the kernel's whole time slice.

| While flushing or compacting, every 200 µs | Worst 2.5 s of the release, against the baseline |
|---|---|
| Nothing | 3.2 times |
| `Gosched` | 2.3 |
| `sched_yield` | 1.3 |
| **Both** (`279667e`) | 1.7 and 1.6 |
| Sleep for 500 µs | 1.7, and it would hold a bulk load back |

These are single runs on 8 shared cores, so only the gap between yielding the thread and not doing so means much.
On 32 cores the worst 5 s of the release were then 1.37 times the baseline in two runs; a third had too noisy a baseline to tell.

**Garbage collection** comes every 5 s on a node with 9 million rows, and for 10 to 20 ms delays reads by up to 6 ms.
That is 0.4% of them, so it sets p99.9 and not p99.

## What is left

With three replicas, what reads save is largely spent again on smaller and more frequent Raft batches.
Five processes at 10,000 reads and 2,200 transactions a second still make about 100,000 wake-ups a second,
and about 950 allocations for each transaction over all of its replicas.

Processes that share a machine do better with fewer threads. Five on 8 cores, three runs each:

| `GOMAXPROCS` | Cores | Read p99, ms | Write p50, ms |
|---|--:|---|--:|
| 8 | 5.5 | 1.7, 1.6, 1.9 | 7.6 |
| 4 | 4.6 | 1.3, 1.2, 0.9 | 10.7 |
| 3 | 4.3 | 1.6, 0.9, 0.9 | 10.6 |

`dev` does not set it, since it slows writes, and it also bounds exports.
