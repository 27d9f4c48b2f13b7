# The new reads and commits, on separate machines

## The questions

[Reads between pairs of nodes](confirming-reads.md) and [verdicts](verdicts.md) were measured only in [a model on one machine](modelled-cluster.md). Loopback has no price for a packet, and 32 cores cannot carry production's load.

1. On 12 + 4 machines, what are the reference night's wait and latencies, beside `3d4643c` on the same machines?
2. A write waits for its link's gap, its batch's gap and its log's gap. Each saves packets or syncs. Which of them pay on a real network?
3. On 64 + 16 machines, does production's skewed load commit, and what do the export nodes wait for?

The first two need 32 machines, with the load and the partners. Only the third needs more.

All machines had 4 cores. Their network runs through tunnels in user space, on the same cores, and their hosts took up to 65% of some machine's CPU. Every figure is from one run, and latencies are p50 and p99 in ms, without exports.

## The reference night

Both builds ran on the same 32 machines, with the same seed. Every copy and read was right, and every transaction committed. Both nights were void, since their baselines differed.

| Build | Longest wait | Median wait | Reads | Writes | Storage cores |
|---|--:|--:|---|---|--:|
| `3d4643c` | 58.6 s | 41.9 s | 22.5, 71 | 62, 189 | 15.7 |
| `bf0c986` | 46.1 s | 44.6 s | 6.3, 38 | 45, 118 | 15.7 |

## The gaps

A throwaway build read its constants from a file. Each line is 10 s of the live load, in the order given, on a table of one or two million rows.

| 12 nodes | Reads | Writes | With hardly any reads: reads | Writes |
|---|---|---|---|---|
| As built, four times | 5.8 to 6.8, 33 to 53 | 47 to 50, 109 to 160 | 3.6, 11 | 37, 63 |
| A budget of 8,000 packets a second, in place of 4,000 | 8.9, 49 | 59, 141 | | |
| Of 2,000 | 5.9, 20 | 50, 86 | | |
| Batches for the meta leader skip the link's gap | 6.4, 39 | 43, 122 | 3.5, 12 | 32, 64 |
| No gaps on links | 8.6, 26 | 45, 86 | 6.0, 19 | 40, 80 |
| None on links or between syncs | 10.6, 39 | 59, 114 | 6.5, 19 | 41, 78 |
| None between syncs | 6.5, 25 | 45, 87 | | |
| Gaps of at most 2 ms | 8.3, 54 | 54, 150 | | |
| 8,000 packets, and batches skip the gap | 7.6, 25 | 47, 99 | 4.9, 19 | 32, 59 |

With only 1,000 row writes and 300 reads a second, reads took 3.9 and 24 ms, and writes 15 and 68. That is these machines' floor, and its p99 is already above the target of 15 ms for reads.

| 64 nodes | Reads | Writes |
|---|---|---|
| As built, three times | 6.3 to 9.9, 49 to 116 | 98 to 103, 233 to 428 |
| Timestamps, pleas and inquiries share one batch | 9.8, 96 | 127, 528 |
| That batch skips the link's gap too | 10.4, 56 | 128, 299 |
| Three batches that skip the gap | 17, 590 | 266, 7,111 |
| Timestamps go with pleas, and all skip the gap | 14, 97 | 102, 387 |
| One question under way to each peer, in place of eight | 11, 2,195 | 101, 1,483 |
| Gaps of up to 15 ms, in place of 5 | 6.5, 128 | 92, 315 |
| Those gaps, and one batch that skips them | 17, failures | 225, failures |

**We changed none of them.** We had guessed that the gaps were a third of a write's time, so that removing them would save that third. But a round trip grows with the packets that a node sends, and the wait only moves from our queue to the tunnel's.
A node of the 12 sent 13,000 packets a second, and the tunnel took as much CPU as the node did. A node of the 64 sent 15,000 to 29,000.
Skipping the gap for the meta leader gains about 5 ms among 12 nodes. It also removes the only bound on that leader's packets, and among 64 it made a write's p99 7 s. That is a bad trade.

## Production's load

On 64 machines `d640cd5` committed all of 466,404 transactions, where `3d4643c` had committed 47% on others. A write's three steps took about 35 ms each.

The sweep also found what no run on one machine had. Its last line overloaded the cluster, and **the overload outlasted its cause by over a minute**, with 15% committed.
Starving every node of CPU for 5 s, with the usual constants, had effects for 24 s more. The clients' retries drew 150,000 refusals a second, against 33,000 transactions offered and a capacity of about 50,000.

## The production night

These ran on 64 + 16 machines, with 18 more for the load and 40 for the partners, and each on other machines. The table had 200 million rows, and a copy 51 GB. Every copy and read was right.

| Build | Committed | Longest wait | Median wait | Reads | Writes | Loading | Verdict |
|---|--:|--:|--:|---|---|--:|---|
| `3d4643c` | 47% | 100.5 s | 94.8 s | 4,686, 7,569 | Most failed | 74 s | Failed |
| `7bbeee3`, with the first [rules for overload](ending-an-overload.md) | 92.6% | 61.8 s | 55.1 s | 63, failures | 1,999, failures | 19 s | Failed |
| `090350b`, with those for reads and hot keys too | 100% | 51.7 s | 47.4 s | 10.1, 50.9 | 126, 283 | 22 s | Void |

The second collapsed for its first 90 s, as the load stepped onto the new table, and was then healthy. A repeat showed thousands of reads in each node, waiting to be forwarded.
The third was void because its baseline's read p99 was over 50 ms, and its second baseline had 10 s in which that reached 2 s. During the night read p99 was 1.04 times the baseline's.

The export nodes sent 7.3 GB/s together, or 460 MB/s each, which is what each of four sends in the reference night. So they do scale, and their links bound the wait.

## The settlement night

On one machine its live load [fills the storage nodes' cores](settlement-speed.md#the-full-night), so that night cannot be judged. With 12 + 3 machines, do the partners meet their deadlines, and what does a lost zone cost?
