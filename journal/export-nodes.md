# Export nodes

## The problem

At `1dd3f3f` forty partners waited 341 s for their copies from the reference cluster, and the night still failed the latency gates.
[Any work on a busy storage node harms its reads in proportion](one-pace.md#what-does-the-harm), so no steering could give both speed and calm.
A throwaway cache on four more machines halved the wait, with reads near their usual level. So the work had to move to machines that have no live traffic.

## The options

| | A: a cache | B: a cache with its own copy of the rows |
|---|---|---|
| Who scans | A storage node, once for each piece, instant and format, at its governed pace | The export node, from [an observer](learners.md) |
| Standing cost | 0.1 of a core on the four export nodes together | 1.2 to 2.0 cores on them together, and a fourth copy on disk |
| Storage nodes' cores in the baselines | 20.4 to 22.4 | 21 to 24, on other machines and at other times. [Locally it was 1% more](learners.md#figures-on-one-machine). |
| Rush with text on the wire | 141 s, with reads at 1.40 | 102 s |
| Rush with columns, and today's pace | 163 s; reads at 1.24, 1.50 and **1.58**; void | 74 s; reads at 1.14, 1.27 and 1.32; passed |

Three ratios in a row are the whole night, the worst 30 s and the worst 5 s. A was measured near `3f95848` and at `0cd99cf`, with a switch that placed no observers.
It was not run on the staggered or the wide night. In A the export nodes were a quarter busy at most, and partners waited for the storage nodes' pace. Forty instants would only have added scans.

We kept B, and removed the switch. A is still what B falls back on while an observer is missing.

## Decisions within it

| Decision | Reason |
|---|---|
| The role is a flag of the same node, and is fixed for a folder. | Joining, draining, TLS, keys and metrics were there already. Only placement and the choice of homes know the role. |
| Each piece has a home, by rendezvous hashing over the export nodes, and not each range. | Partners in a rush read the same range at the same time. Its 33 or so pieces then come from all links, where one home for the range would use one. The price is one transfer from the observer's node to the home. |
| An export node passes transactions on, and never coordinates one. | A node that may vanish with its disk should hold nothing in doubt. |
| An export node has no pace, but each partner writes on only a few connections at a time (`118c518`). | TCP shares a full link by connection, so the greediest client would get the most. |

## Following the bottleneck

These are rushes with four export nodes, one night each. Every copy was right.

| Change | Longest wait | What limited it |
|---|--:|---|
| A, with text compressed by zstd | 141 s | The storage nodes' pace |
| Observers (`762868b`) | 102 s; median 84 s | The links. They sustained 2.0 to 2.2 GB/s, so 40 copies of 4.3 GB need 84 s. One slow partner machine made the tail. |
| [Columns](columns.md) (`47f8db9`), 2.0 GB a copy | 82 s | Eight partner machines, 77% busy at 2.8 s of CPU for each GB |
| Twenty partner machines | 75 s | Partners in step waited for rendering, and the rate came in waves. |
| Scans on all processors but one, and rendering further ahead (`d7e3207`) | 74 s | We expected much more. The export nodes were 72 to 76% busy. |
| Rendering twice as far ahead (`3938e4a`) | 78 s | No gain. The export nodes were 81% busy. |
| Eight export nodes (`0cd99cf`, which also renders twice as far ahead) | 40 s | The same: the busiest was 73% busy. |

With columns the links would allow about 39 s, so the floor is now CPU. An export node spent 0.87 of a core on rendering, 0.36 on applying the log and 0.3 on sending,
and the network's tunnels and the kernel took most of the rest. At that cost four full machines need about 55 s. To come nearer, rendering must get cheaper, or overlap better with sending.

## Other nights

| Night | Build | Longest wait | Reads | Verdict |
|---|---|--:|---|---|
| Staggered, with text | Near `d29cbd9` | 44 s | 1.25, **2.26**, **2.86** | Failed. Only reads had the spike, while a load machine lost 7% of its CPU to its host. |
| Staggered, with columns | `0cd99cf` | 38 s; median 19 s | 0.99, 1.15, 1.17 | Passed |
| A storage node killed after 35 s | Near `6038a59` | 69 s | 0.95, 1.01, 0.97 | Passed |
| An export node killed after 35 s | The same | 116 s | 1.07, 1.20, 1.18 | Passed |
| The same, rendering further ahead | `aae922a` | 130 s | 1.07, 1.24, 1.11 | Passed |
| Uniform keys | `aae922a` | 102 s | 1.42, **1.55**, **2.01** | Failed. Writes were at 1.80, 4.2 and 5.5. |
| Wide rows | `0cd99cf` | 105 s | 1.45, **1.82**, 1.20 | Void. One machine lost half of its CPU to its host. |
| No export nodes | `0cd99cf` | 481 s | 1.11, 1.38, 1.49 | Void |

When an export node died, voters rendered its quarter of the table at their governed pace, and partners in key order waited for each such range.
`42d034a` doubled how far ahead pieces are rendered, so that more voters would work at once, and that did not help.
[The cost of rendering](render-cost.md) has the cause, the fix, and how rendering became cheaper.

## With cheaper rendering

These nights followed [the quicker encoder and voters that only scan](render-cost.md), [ordered compactions](compaction-order.md), [the new row cache](rows-in-place.md) and [commits in two rounds](previews.md).
On separate machines those changes were measured only together. There were 6 machines for the load and 12 for the partners.

| Night | Nodes | Build | Longest wait | Reads | Writes | Verdict |
|---|---|---|--:|---|---|---|
| Rush | 16 + 4 | `ce84273` | 58.8 s, from 78 | 0.98, 1.00, 0.93 | 0.99, 1.01, 1.12 | Passed |
| Uniform | 16 + 4 | `ce84273` | 68.1 s, from 102 | 1.20, 1.34, 1.25 | 1.08, 1.12, 0.96 | Void: a window of the second baseline was 1.55 times its median. |
| Uniform, without the rule that left 64 MB of history | 16 + 4 | `5db9d94` | 83.7 s | 0.71, 0.73, 0.61 | 0.83, 0.87, 0.72 | Void: the first baseline was disturbed. Reads were at 0.96 of the second. |
| An export node killed after 24 s | 16 + 4 | `6506b57` | 69.4 s, or 18% longer | 1.51, 1.90, 2.40 | 1.05, 1.09, 1.20 | Void: a load machine lost 15 to 25% of its CPU. |
| Wide rows | 16 + 4 | `5a602bf` | 83.5 s, from 105 | 0.90, 1.25, 1.27 | 1.34, 1.88, 1.48 | Void: a storage machine lost 37 to 45% of its CPU. |
| Rush | 12 + 4 | `6506b57` | 56.9 s | 0.99, 1.04, 1.06 | 1.00, 1.06, 1.04 | Passed |
| Staggered | 12 + 4 | `6506b57` | 24.7 s | 1.05, 1.18, 1.27 | 1.26, 1.64, 1.76 | Passed |
| A storage node killed, and back after 20 s | 12 + 4 | `6506b57` | 60.3 s, or 6% longer | 1.35, 1.98, 2.76 | 9.5, 10.8, 11.1 | Void, but the harm is plain. |
| No export nodes, and 8 machines for partners | 16 + 0 | `5db9d94` | 285 s, from 481 | 1.05, 1.28, 1.22 | 1.29, 1.62, 1.69 | Void: read p99 was 17.4 ms before and 12.4 after. Against the later figure the night is at 1.48. |

The export nodes' own processes now use 1.75 cores each in a rush, and their machines are 72 to 80% busy. So the tunnels take about 1.2 cores of each, and the links' floor of 39 s is out of reach on these machines.
The two uniform nights differ by 16 s. The second had more stolen CPU, and we did not separate that from the removed rule.

Twelve storage nodes carry the load with fewer cores than sixteen, 18 against 19 to 21, because [a node's cost follows its packets](live-floor.md). The price is latency: read p99 is 13 ms against 8.5, and the median write 60 ms against 39.

**The node's return is the worst thing that we saw,** here and [with the large table](big-table.md). Write p99 was 1.7 and 2.1 s as it started, and 1.8 and 1.5 s about 20 s later, which may be when it took leaderships back.
The earlier night with a killed storage node passed. We have not traced the cause.

## What the measuring taught us

- Of the first three rushes with observers, two were void, because latency drifted by more than 1.3 times between the baselines. The third failed only the older ratio of the worst window to the baseline's p99, at 1.54.
- A night with no exports failed, at 1.67 in its worst window, while one load machine lost 22% of its CPU to its host. A single verdict on these machines is therefore weak evidence, whichever way it goes.
- We first made the live load on four machines, and their own waits for a core were in every latency.
