# Trying the redesigns of a write's cost

## Problem

[The last account](cost-of-a-write.md) found a flat profile, and listed redesigns. We wanted a row write to cost 0.56 of what it did, and the reference night's live load 0.75.
**Both still cost 0.96 or more. Only 64 lightly loaded nodes gained, by a sixth.** No redesign that we tried paid.

Unless a line says otherwise, runs were on a busy Xeon guest, with Zipf 0.99, and CPU is from `/proc` over 6 s. One build's CPU varied by a fifth within the hour, so compare only within a row.

| Load | Nodes | `GOMAXPROCS` | Reads and row writes a second |
|---|--:|--:|---|
| Writes | 3 | 4 | 0 and 10,000 |
| Light | 5 | 16 | 2,000 and 1,000 |
| Reference | 5 | 16 | 10,000 and 10,000 |
| Many | 64 | 8 | 2,000 and 1,000, in 50 ranges. That is half of the production night's load on one machine. |

## Kept

| Change | By itself |
|---|---|
| A link with nothing under way is pinged twice a second, and not ten times (`f39b31f6`). The governor's probe no longer wakes Go's monitor thread (`7d1b0482`). | Not timed alone. They matter only for Many, where most links are used about once a second. |
| Pleas are sent and heard by the goroutines that are awake (`88ca666e`), and a worker sends its last answer itself (`59ea7eb5`). | Writes, side by side: 2.05 to 2.01 cores, and 2.10 to 2.05. Reference: 4.85 to 4.63. |
| Four allocations are gone from each command (`5a8e811d`). | Writes, side by side: 2.01 to 1.99, and 2.05 to 2.01 |
| Goroutines are kept for reads that miss the cache (`94448b2b`). | Not timed. All growing of stacks was 1.4% of a profile. |

The pings have a price. A call to a silent peer still fails within a second, but with no call under way the silence is noticed up to 0.5 s later.

All of them together, before and after, in turns. The later build has other work of that hour too.

| Load | Cores | Write calls a second | Thread switches | Read p99, ms | Write p50 |
|---|---|---|---|---|---|
| Many, on 8 cores | **4.76, 3.96** | 49,000, 37,700 | 233,000, 178,000 | 2.85, 1.99 | 3.6, 2.8 |
| Reference, on 7 cores | 5.48, 5.26 | 84,400, 85,200 | 101,000, 100,000 | 3.0, 2.6 | 5.9, 5.5 |
| | 5.22, 5.20 | 85,800, 86,900 | 104,000, 100,000 | 2.4, 2.6 | 5.3, 5.3 |
| Writes, on 6 cores | 2.63, 2.62 | 18,000, 17,900 | 39,100, 37,600 | | 7.4, 7.8 |

Under Reference, a transaction and its 4.5 reads allocate 118 kB, where they allocated 133. They take 40 frames and 1.15 syncs, as before.

## Not kept

| Design | Load | Cores, without and with | |
|---|---|---|---|
| One thread waits in its own `epoll`, and runs every link's reader as a coroutine (`4c8d41d5`). | Light | 1.35, 1.30; 1.33, 1.28 | It makes two fifths fewer read calls, but one slow reader holds up all links. |
| | Reference, with the lower budget below | 4.12, 4.03; with two such threads, 4.42 | Each goroutine that a reader wakes now needs another thread. |
| Followers that no majority needs get their appends joined, once a tick (`3791a751`). | Light | 1.35, 1.25 | This is the most that it can save, since nothing hurried them when another was slow. |
| | Reference | 4.04, 4.13 | Every link is busy anyway, so packets did not fall. |
| Fewer threads, fixed, as a bound on what threads that follow the load could save | Reference | 4.05 with four, 3.86 with two, 3.18 with one | Read p99 was 1.1, 1.4 and 7.2 ms. |
| | Light | 1.33 with 16, 1.25 with two, 1.11 with one | It was 2.2, 2.1 and 3.4 ms. |
| Profile-guided compilation, again | Writes | 1.99, 2.03; 2.01, 2.09 | |

We did not build one message for a preview and its commit. Sending the second is 1.3% of the profile of Writes, we put receiving it at 1%, and its answer would remain.
A commit already shares the next entry's message and sync, no message only announces a commit index, and followers already apply in batches of 20 ms.

### Fewer packets while cores are short

Each of nine nodes on twelve cores budgets packets as if all twelve were its own. `195d9173` counted only the cores that a node used, plus three times the idle ones, and `49443ab4` made that ten times.
The load was the settlement night's, or half of it, on a table of at most 500,000 rows.

| Machine | Weight of an idle core | Cores, without and with | Write p50, ms |
|---|--:|---|---|
| Half the load on 7 cores | 3 | 5.69, 5.54 | 5.7, **10.0 and 12.2** |
| The same, against the build from before all these changes | 10 | 6.36, 6.17 | 8.8, **17.4** |
| The whole load on 12 cores of an AMD EPYC guest | 3 | 11.1, 11.0 | 60, 45 |
| The same, while its host took a tenth of the CPU | 3 | 10.1, 10.0; 10.4, 10.1 | 477, 412; 446, 328 |

So it helps only once the cores are full, and frees none. `941e3652` removed it, and [one beat for all stages](one-beat.md) later did better. On that guest `3d4643c` took 11.4 and 11.3 cores, and 59 ms, with reads at 11.7 ms against 5.8 now; its third run did not finish in time.

## Wrong guesses

- **That waking threads is the cost of a packet.** With an event loop, Light still cost about 75 µs for each write call. We suspect cold caches, but the guest's profile has only a timer.
- **That fewer messages mean fewer packets.** A node that has less to do sends smaller batches sooner. Under Reference a transaction takes about 22 packets, and only waiting lowers that: a budget of 4,000 and four threads took 4.53 cores to 4.05, and the median write from 4.9 to 7.6 ms.
- **That the settlement night's store was its cost.** With a cache of half the rows, on three nodes, the writes' lookups were 5% of the profile, and compactions under 1.2% in its first minute.

## What to try next

Go's monitor thread makes nearly half of the switches under Many, for an eighth of the CPU. Any blocking call wakes it, so the log's syncs do. Syncing through `io_uring` would avoid that, but would change how the log meets a failing disk.
