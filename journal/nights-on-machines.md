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

`931ae81`, which has [cheaper text](text-cost.md), then ran on quieter machines with another seed. Its longest wait was 39.8 s, and its median 36.3. Reads took 4.6 and 18, and writes 35 and 72, on 17.7 cores.
It passed every gate, and was void because its second baseline ended with a read p99 of 55.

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

`931ae81` ran both nights, with 50 million rows, 40,000 row writes and 20,000 reads a second, 8 whole copies and 592 slices. All 1,200 copies were right, every transaction committed, and no export started over.

| Night | Longest wait | Median wait | Partners in time | Reads without exports | Read p99 in the night |
|---|--:|--:|--:|---|--:|
| Undisturbed | 129 s | 39 s | 8 of 600 | 5.0, 30 | 20 |
| A zone killed at 15 s, for a minute | 205 s | 76 s | 0 | 5.4, 34 | 40, and 938 in the 5 s of the kill |

**No slice met its deadline,** which is about 21 s for most. The first was ready after 32 s, since all 20 GB must first be scanned and sorted on 12 cores that also carry the tunnels. At 4 s a GB, that alone is 7 s.
In a profile of those first seconds, an export node used 2.5 cores. A third of that sorted, and a quarter rendered pieces of the whole copies, which had time to wait. So sorting does not keep the cores that it is entitled to. That is the first thing to try.

## The settlement night again

Sorts now [go ahead of whole copies](settlement-speed.md), and each section is measured once. One machine still cannot carry this night's live load. On 12 + 3 machines, when is the sort done, and what do the slices wait for after that?

Both builds ran the undisturbed night once, with the same seed, on machines that were slower than the last. Every copy was right, and no partner was in time.

| Build | Longest wait | Median wait | Each export node's sort ended at | Slowest export to prepare | Reads without exports |
|---|--:|--:|---|--:|---|
| `888e6d0`, before | 183 s | 62 s | 42 to 49 s | 127 s | 11.3, 89 |
| `12dc564`, after | 171 s | 53 s | 16, 31 and 34 s | 84 s | 7.2, 44 |

The hosts were busier in the night of the older build, so some of that gain is theirs. Without that night we would have read 171 s as a loss against 129.
Each node sorts 4.5 GB. The quickest had sorted and measured its share after 20 s and then idled, while the slowest measured until 75 s. So fixed shares make every slice wait for the worst machine.
Writing the sorted batches to the cache took 17% of a slow node's CPU, all of it in the kernel, and following the live writes took 18%.

## The final nights

One machine has neither the links nor the cores for these questions, so they go to separate machines, with the release's code.

1. Does the reference night pass five times, as the method asks? The seeds are declared here beforehand: 401 to 405. A control night and two nights of `3d4643c` go between them, on the same 32 machines.
2. Where does the settlement night stand, with a zone killed (seed 406)?
3. Where does the production night stand, now that the meta leader leads nothing else (seed 407)? And what do its 64 nodes commit at most, against 4?

### The reference night, five times

They are in the order in which they ran. Every copy and read was right, and every transaction committed. **All were void, and none met the target of 42 s.**

| Build | Seed | Longest wait | Median wait | Reads | Reads in the night | Read p99 after it | Writes | Most stolen from a storage node before, in and after the night |
|---|--:|--:|--:|---|---|--:|---|---|
| `c4a97b0` | 401 | 58.3 s | 53.9 s | 9.5, 81 | 10.9, 110 | 432 | 56, 157 | 43, 29, 22% |
| `3d4643c` | 401 | 76.4 s | 70.7 s | 35, 401 | 41, 258 | 305 | 183, 7,504 | 43, 57, 63% |
| `7d8f570` | 402 | 53.1 s | 44.8 s | 14.9, 136 | 13.4, 311 | 91 | 84, 412 | 57, 52, 49% |
| `7d8f570` | 403 | 53.2 s | 43.0 s | 14.5, 130 | 11.0, 124 | 72 | 98, 444 | 47, 47, 49% |
| `7d8f570` | 404 | 55.8 s | 44.7 s | 12.6, 84 | 14.0, 130 | 93 | 92, 281 | 20, 36, 25% |
| `7d8f570` | 405 | 50.6 s | 44.7 s | 16.6, 142 | 14.9, 133 | 148 | 111, 444 | 35, 40, 50% |

The two new builds differ only in how a damaged meta replica is salvaged. We left out the control night and the second night of `3d4643c`, for lack of time.

These were the noisiest machines that we have had. We kept them, since changing machines until a night passes would prove nothing. The ratio to the old build is what carries over: its wait was 1.3 to 1.5 times as long, and its median read 2.1 to 3.7 times.
We cannot tell how much of the gap to the earlier 39.8 s is the hosts', since that build did not run here. In three of the five nights the worst 30 s of reads began with the rush, so the exports may share the blame for those.

The nights had 50 million rows of 256 bytes, 37,500 row writes and 32,000 reads a second, and 12 + 4 nodes.

| Cost in the five nights | |
|---|---|
| Export nodes when nothing is exported | 0.6 to 0.7 of a core each |
| Server CPU for each copy | 4.9 to 6.4 s; release 0.3 took 9.0 |
| A partner's CPU for each GB of text | 1.5 to 1.7 s; release 0.3 took 2.5 |
| Disk held, in all nodes | 0.3 GB of history, and 3.0 to 3.3 GB of cache |
| Loading the table | 16 to 37 s; release 0.3 took 87 |

### The settlement night, with a zone killed

`7d8f570` ran it on the same machines, and **it was the worst that we have measured.** No partner was in time, and the median wait was 174 s. All 1,184 slices were right. The 16 whole copies were unfinished at our limit of 300 s.
No write was lost, and 3,104 of 3.2 million transactions failed or were late. Even before the exports, reads took 17 and 171 ms, and writes 128 and 774. Write p99 was over 6 s for 30 s after the kill.

For the first 170 s the partners got hardly anything, mostly 1 to 4 MB/s in all. The export node that came back at 75 s was sent all its 65 ranges again, which took until 160 s, and a surviving one was sent 38 in that time.
We did not profile this night. Our guess is that the lost share was sorted from starved voters and then sorted again, while the whole copies waited behind the sorts.

`931ae81` took 205 s with a median of 76, on machines where reads were three times as quick. So we cannot tell how much is the hosts' doing, and **[sorting first](sorting-first.md) may have made this case worse.** The next step is to run both builds with a zone killed on one set of machines.

### The production night, with dedicated leaders

`1821ebd` ran it on other machines. It differs from `7d8f570` only in how the progress of preparing is counted. All 6.5 million transactions committed, and every copy and read was right. It passed every gate, and was void because its baselines were slow and uneven.

| Build | Longest wait | Median wait | Reads | Writes | Read p99 in the night |
|---|--:|--:|---|---|--:|
| The target | 50 s | | 5, 15 | | |
| `090350b`, above | 51.7 s | 47.4 s | 10.1, 51 | 126, 283 | 1.04 times |
| `1821ebd` | 66.8 s | 52.7 s | 9.7, 69 | 82, 226 | 0.89 times |

The median write fell by a third. But the machines differed, and the earlier night had its metrics scraped every 2 s, so that is not the gain of [dedicated leaders](dedicated-leaders.md) alone.
The export nodes again sent about 7 GB/s, and the last 12 s carried under 2% of the bytes. One export node lost 46% of its CPU to its host in the night, and one partner's machine 43%, which we take for the cause of that tail.

We had no time left to measure what 64 nodes commit at most, so that question is still open.

## The earlier releases' nights

These have the machines and loads of [the performance page](../docs/performance.md). Unless a line says otherwise, it is from release 0.2.

**Each line is one run, and these machines are noisy.** Their hosts take 5 to 45% of some machine's CPU in every night, and a night with no exports has failed the gates.
Some baselines were shorter than the method asks, and no night has yet been run five times. So the times are much surer than the verdicts.

| Night | Storage and export nodes | Target | Longest wait | Read p99 without exports | Reads | Writes | Verdict |
|---|---|---|--:|--:|---|---|---|
| All at once | 12 + 4 | 65 s | 58 s | 14.8 ms | 0.88, 0.92, 0.89 | 0.94, 1.00, 0.56 | Passed |
| Again, on other machines | 12 + 4 | 65 s | 57 s | 13.3 ms | 0.99, 1.04, 1.06 | 1.00, 1.06, 1.04 | Passed |
| Forty instants over 267 s | 12 + 4 | 40 s | 25 s | 13.3 ms | 1.05, 1.18, 1.27 | 1.26, 1.64, 1.76 | Passed |
| All at once | 16 + 4 | 45 s | **59 s** | 8.5 ms | 0.98, 1.00, 0.93 | 0.99, 1.01, 1.12 | Passed |
| Uniform keys | 16 + 4 | 45 s | **68 s** | 11.1 ms | 1.20, 1.34, 1.25 | 1.08, 1.12, 0.96 | Void |
| Again, with a disturbed baseline | 16 + 4 | 45 s | **84 s** | 18.4 ms | 0.71, 0.73, 0.61 | 0.83, 0.87, 0.72 | Void |
| Wide rows\* | 16 + 4 | 68 s | **84 s** | 24.7 ms | 0.90, 1.25, 1.27 | 1.34, 1.88, 1.48 | Void |
| An export node killed | 16 + 4 | 82 s | 69 s | 15.4 ms | **1.51, 1.90, 2.40** | 1.05, 1.09, 1.20 | Void |
| A storage node killed, and back after 20 s | 12 + 4 | 64 s | 60 s | 12.8 ms | 1.33, 1.45, **1.53** | 1.55, 1.66, 1.00 | Void |
| No export nodes | 16 + 0 | | 285 s | 17.4 ms | 1.05, 1.28, 1.22 | 1.29, 1.62, 1.69 | Void |
| Release 0.1, all at once | 16 + 0 | | 341 s | 18.1 ms | | | Failed |

\* 9 million rows of 1,667 bytes, and 6,750 row writes a second. A copy is 15 GB, and 3.1 on the wire. Each storage node had 1.6 GB of memory, page cache included, for about 2.8 GB of rows.

The targets for a rush are 1.15 times what the links allow, which is 39 s at their sustained 2.1 GB/s. The export nodes' CPU is the bottleneck, and most of it goes to sending and to the tunnels.
Twelve storage nodes may take a tenth longer than sixteen, a killed export node 40% longer, and a killed storage node 10%.

In the 5 s after the storage node was killed, which the gates leave out, read p99 was 0.3 s and write p99 1.2 s. [Its return](returning-node.md) took write p99 to 0.2 s at most. In the night with the killed export node, the worst reads came before the kill,
and a machine that made the live load lost a quarter of its CPU to its host. [The journal](export-nodes.md) has every night, and what each change gained.

| Build | Partners' cores | Longest wait, s | Read p99 without exports, ms | With them, ms | Verdicts |
|---|--:|---|---|---|---|
| `2d55d9d`, with two export nodes, and baselines of 25 s ([method](one-machine.md#quicker-reads-and-pulls)) | 6 | 13, 10, 11 | 1.52, 1.49, 1.46 | **5.76**, 1.76, 1.66 | The first **failed**, while the host took CPU |
| Release 0.3, in turn with those | 6 | 16, 13, 13 | 3.63, 3.49, 3.29 | **6.62**, 3.71, 3.68 | The same |
| An earlier build of that with no export nodes, and 19 cores for the storage nodes | 6 | 63, 43, 36 | 2.99, 3.13, 3.12 | 3.63, 3.81, 3.58 | All passed |
| Release 0.2, with two export nodes | 6 | 13, 13, 14 | 0.97, 0.85, 0.89 | 1.05, 1.03, **1.39** | Two passed, and one **failed** |
| The same with no export nodes | 6 | 40, 54, 32 | 0.86, 1.20, 0.90 | 0.93, 1.18, 0.94 | All passed |
| Release 0.1 | 6 | 41, 30, 35 | 1.74, 1.08, 1.06 | 2.13, 1.11, 1.47 | All failed its own gates, in their worst 5 s |
| Release 0.2, with two export nodes | 10 | 9.7, 10, 11 | 0.96, 0.88, 1.33 | **2.5, 2.9, 5.1** | Two **failed**, and one was void |
| The baseline, `38ff094` | 10 | 10, 8.6, 8.6 | 6.2, 2.1, 1.8 | 23, 7.1, 6.4 | All failed |

Release 0.1 and the baseline had the same 19 cores for their nodes, and each alternated with the nights that have export nodes and as many cores for the partners.
With export nodes, the partners' CPU is the bottleneck, and the wait **misses its target of 8 s**: with [today's client](text-cost.md#where-it-stands) and short baselines it was 8.4 to 9.3 s. With ten cores for the partners, **nights often fail the gates.**
The guest's host takes CPU from it once many of its cores are busy, and reads slowed in step with that. On another guest, two nights with ten cores passed, in 9.3 s.
A copy costs the nodes 0.6 to 0.9 s of CPU, and takes 119 MB on the wire. [The journal](one-machine.md) has every run.

| Cluster | Targets for read and write p99 | Read p99 | Write p99 | Storage nodes' cores |
|---|---|--:|--:|--:|
| 16 machines, Zipf 0.99 | 5 and 30 ms | **8.5 to 15 ms** | **74 to 104 ms** | 19 to 21 of 64 |
| 16 machines, uniform | The same | **11 to 18 ms** | **85 to 110 ms** | 21 to 22 of 64 |
| 12 machines, Zipf 0.99 | The same | **13 to 15 ms** | **125 to 159 ms** | 17 to 18 of 48 |
| Five processes on one machine, with `2d55d9d` | Reads 2 ms | 1.5 ms | 9.5 to 9.6 ms | 7.9 to 8.4 of 16 |
| The same with release 0.3 | The same | **3.3 to 3.6 ms** | 10.2 to 11.0 ms | 10.8 to 11.2 of 16 |
| The same with release 0.2 | The same | 0.9 to 1.0 ms | 9.6 to 10.3 ms | 7.5 to 8.2 of 16 |
| The same with release 0.1, in alternating runs | | 1.1 to 1.7 ms | 14 to 18 ms | 9.5 to 10.3 of 16 |

With `2d55d9d` on one machine, the median read takes 0.6 ms, and the median write 6 ms.
The median write takes 38 to 50 ms on 16 machines, and 50 to 61 on 12. The machines are up to 75% busy, tunnels included. The limits are packets and syncs, which [alone cost 7 to 11 cores](live-floor.md).
Loading the 50 million rows takes 62 to 102 s. [Scale](scale.md#what-earlier-releases-did) has higher rates, and [operations](../docs/overload.md) says what happens beyond them.

## The production night in brief

Release 0.4 ran on 64 storage and 16 export nodes, with 18 machines for the load and 40 for the partners, who each took 51 GB. This is one run.

    tidemark bench --rows 200000000 --writes 150000 --reads 128000 --warmup 30s \
        --worker I/58 --load-workers 18 --coordinator HOST:7300

| | Target | Release 0.4 | Release 0.3, on other machines |
|---|--:|--:|--:|
| Transactions committed | 99.9% | All 6.5 million | **47%** |
| Longest wait | 50 s | **66.8 s** | **101 s** |
| Reads without exports: median and p99 | 5 and 15 ms | **10 and 69 ms** | **4.7 and 7.6 s** |
| Loading the table | | 16 s | 74 s |

Every copy and read was right, and the night's read p99 was 0.89 times the baseline's. The median write took 82 ms. The night is **void**, because its baselines were slow and uneven.
[An earlier section](#the-production-night) has the earlier builds' runs, of which the quickest took 51.7 s.
