# What the live path spends

## Problem

The reference load is 37,500 row writes and 32,000 reads a second on 16 nodes of 4 cores, at a read p99 of 5 ms and a write
p99 of 30 ms, with nodes half busy. The first run there committed everything and got every answer right, but writes took 150 ms at
the median. **The targets are still missed**; [the figures](../docs/performance.md) say by how much.

## Built in from the start

| Choice | What it saves |
|---|---|
| Followers learn of a commit with the next append or heartbeat | Half of Raft's messages |
| A commit index alone is not written to the log | A write for each round |
| One frame for each peer, from all groups | Packets follow peers, not ranges |
| [A write buffer](write-buffer.md), [leases](leases.md), [our own transport](transport.md) | See their pages |

## What we found

We expected a hot spot, and the profile has none. On the 16 nodes, with uniform keys, a node's 4 cores went to:

| | Cores |
|---|---|
| The process. Of that, 30% is reading old rows from Pebble, 13% the HTTP server itself, 10% allocation. | 1.6 |
| The machines' network tunnels | 0.95 |
| The kernel, and the host | 0.6 |

Most of this is paid for each packet, sync or wake-up, and not for each row. So the cost hardly falls with the load: at half the
load the nodes were still 65 to 70% busy, because smaller batches came more often. One log synced 1,500 times a second.

## Tried

| Change | Result |
|---|---|
| Packets to peers capped at 4,000 a second, from 12,000 | Write p50 from about 110 to 85 ms, read p99 from 25 to 18 ms. Kept. |
| Capped at 2,500 | 78 and 14 ms, but the caches were still warming, so the step is in doubt. Not kept. |
| 2 ms between syncs when busy (`2488875`) | Syncs fell to 430 a second. CPU did not visibly change. Kept, to leave the disk some slack. |
| `GOMAXPROCS` of 8 on 4 cores | No clear change |
| `GOMAXPROCS` of 2, or 1, with five nodes on 8 cores | 7% and 35% less CPU; with 1, latency tripled |

The first two came from one run whose settings changed as it went, on machines whose speeds vary, so they are rough.

## Where a write's 77 ms went

| Cause | Change |
|---|---|
| On a hot key, a commit that had to wait its turn was sent again, to await it: a fourth Raft round. | The first one waits (`4bd1c65`). |
| It waited for every sharer prepared before its commit arrived, even those that began long after it. | A prepare promises a lowest timestamp (`4bd1c65`). |
| The timestamp was fetched between prepare and decision. | It is fetched beside the prepares, and again only if a range's floor is above it (`4bd1c65`). |
| The cap on packets held the gap between writes at its 3 ms limit, and a commit waited out most of it at each hop. On one machine, gaps of 1 and 2 ms gave medians of 12 and 20 ms. | [Replica sets](replica-sets.md) (`1e7cd39`), and a third of the gap on Raft's links (`cf95cbc`). |

The steps were compared in a model: 16 processes on one machine, at a tenth of the write rate, with 12 ms added to each hop and sync, and
the gaps, budget and patiences scaled to match. It has no queueing for CPU. Figures are scaled back, one run each.

| Zipf 0.99 | Write p50 | p99 | Socket writes to peers, for each transaction |
|---|--:|--:|--:|
| Before | 62 ms | 79 ms | 9.2 |
| The first three changes | 41 | 56 | 9.1 |
| And replica sets | 39 | 55 | 8.4 |
| And haste on Raft's links | 33 | 45 | 12.9 |
| And twice the budget of packets (not kept) | 30 | 41 | |
| Uniform keys, before and after | 43 and 29 | 53 and 35 | 9.1 and 13.0 |

## On separate machines

Twelve virtual machines of 4 cores, with three quarters of the reference load, so the same for each node: 28,125 row writes and 24,000 reads
a second. The table had 12 million rows, a third of the reference for each node. Their speeds differ by up to a factor of two. One run each, of 12 to 15 s, at `eb7509c`,
which also has a row cache and a cheaper read path: the gain over the first run is not all from this page.

| | Read p50, p99 | Write p50, p99 | Machines busy |
|---|--:|--:|--:|
| Zipf 0.99 | 1.6, 6.3 ms | 36, 71 ms | 55%, from 42 to 72 |
| Uniform | 1.6, 5.5 ms | 30, 62 ms | 55%, from 44 to 72 |
| Zipf, 4 million rows, each process held to 2 cores (the tunnels were not) | 1.6, 5.6 ms | 35, 74 ms | |
| Zipf, twice the load, for 14 s; all commit | p99 18 to 201 ms | p99 0.2 to 1.3 s | 67%, from 55 to 81 |

A transaction cost 29 frames, 9.7 socket writes to peers and 0.85 syncs. With Zipf its medians were 11 ms to prepare, 0.3 for the timestamp,
5 to decide and 15 to 17 to apply (11 with uniform keys). At twice the load, applying grew most, to 64 ms. We take that for sharers of the hot keys waiting
on the slowest node; no machine was full, and no higher rate was tried.

Settings changed for 6 s each in the uniform run. The default gave medians of 28 ms before and 26.5 after, so gaps of 2 ms mean little.

| Setting | Write p50 | Machines busy | |
|---|--:|--:|---|
| Default | 28 ms | 55% | |
| No haste on Raft's links | 33 | 51% | Haste buys 5 ms for 4 points of CPU. Kept. |
| Half the gap on the other links | 25.5 | 59% | Not kept |
| 1 ms between syncs | 25 | 55% | In doubt; on one machine it cost 7% more CPU. Not kept. |
| All links write on one beat | 25 | 54% | In doubt. Not kept. |
| Followers apply every 20 ms | 26 | 53% | In doubt. Not kept. |

A node killed at that load raised p99 for two windows of 2 s. It came back empty 10 s later. During its rebuild, of about 12 s,
read p99 was 7 to 9 ms against 5.7, a little over 1.5 times at worst.

Later: [old rows are read once](old-rows.md), [we tried to halve the cost](live-cost.md), and [background work is paced](background-work.md).

## Not built

- **Two rounds instead of three.** The decision could go out together with the commits, which saves its 5 ms. But a home could then no longer abort an orphan
  alone: it would have to fence every participant, and each would have to remember its commits until told to forget them. The p99 would still be about twice the target.
- **Leaders that show a commit before its round ends** save as much. Reads would then depend on a leader's memory, and a new leader would have to hold back reads of locked keys. We [built this later](previews.md).
- **Leaders off slow nodes.** The planner counts requests, now the oracle's too, but not what they cost. The busiest machines were 70% busy where
  others were 45%, and a commit waits for the slowest of its ranges. This is the next thing to try, with a measure of speed that exports do not disturb.

## Falling behind for good

Sixteen machines were restarted, and given 37,500 uniform row writes a second on 50 million rows at once. With cold caches the median write
took 6 s before any export began, and the cluster never caught up: 13% of the transactions committed in time, and hardly any were refused.
Warm, 15 machines held the same load. Limits on what one node takes in had not seen it, because the queue stood at other nodes' leaders.

A coordinator now counts its unanswered commands for each leader, and answers 429 for one that is both slow and far behind. A dead leader gives no
slow answers, so a failover is still waited for. From cold at 60,000 a second, 5,100 transactions a second then committed in time, where about 1,100 had.
The two runs differ in their rates and their numbers of clients, so that is no clean comparison.
