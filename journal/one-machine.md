# Nights on one machine

## The problem

No control night on one machine had passed [the gates](latency-gates.md), so no night with exports could count. A rush on 5 storage and 2 export nodes took 24.3 s.
Beside PostgreSQL, four cores failed the gates. And 500 reads a second made one curl several times slower.

## Method

The machine was a 32-core AMD EPYC guest that ran nothing else, but its host has other guests. An experimental build logged each flush, compaction,
garbage collection and slow sync, in the nodes and in the load generator, beside each second's p99. **Every line below is one run.** Ratios are the whole night, the worst 30 s, and the worst 5 s.
From `f4597e3` on, the marked runs (†) first touched most of the guest's memory, since a guest pays for each page once. We did not measure that step by itself.

## What spoiled the baselines

We suspected that the five nodes flush and compact together. They do, but in the seconds when all five did, read p99 was 0.9 to 1.0 ms, against 0.85 to 0.9 otherwise. The causes were in the bench.

| Cause | Evidence | Change |
|---|---|---|
| The load generator collected garbage every 5 s. | Those seconds had a read p99 of 2 to 11 ms, and most others 1.0 to 1.3. | It does not collect until it has a third of the machine's memory. |
| Compactions from the bulk load ran 25 s into the live load, at their slow pace. | Storage nodes used 11 cores, then 9.2. | The bench waits for them, and for observers. |
| With only a larger heap, Go still collects after two minutes. | Three nights had one second at 6 to 7 ms, 120 s after the load began. We first blamed the heap's size, and enlarged it in vain. | The collector is off, under a memory limit. |

The write p99 of 76 ms in an earlier control night did not come again, and we have not found its cause. The slowest sync in these nights took 28 ms.

## Five storage and two export nodes

The table has 3 million rows. *Cores* are those of the storage nodes, the export nodes, the load and the partners.

| Build | Cores | Baselines | Longest wait | Baseline read p99 | Reads | Writes | Verdict |
|---|---|---|--:|--:|---|---|---|
| `e2e62e9`, before columns | 12, 4, 4, 12 | 50, 15 s | 11.9 s | 1.67 ms | 2.34, 1.87, 1.91 | 2.23, 2.03, 2.63 | Void |
| Columns, and `GOMAXPROCS=4` for storage nodes | 12, 4, 4, 12 | 35, 5 s | 10.1 s | 1.70 ms | 4.10, 3.59, 3.37 | 1.20, 1.17, 1.21 | Failed |
| Columns | 16, 3, 3, 10 | 35, 5 s | 11.7 s | 1.09 ms | 1.64, 1.58, 2.11 | 1.23, 1.20, 1.24 | Failed |
| `f4597e3`† | 16, 3, 3, 10 | 60, 60 s | 9.8 s | 0.90 ms | 1.18, 1.11, 1.22 | 1.12, 1.09, 1.13 | Void, by the collection at two minutes |
| `192bf43`†, a control night | The same | The same | | 1.14 ms | 0.82, 0.84, 1.33 | 0.93, 0.96, 0.96 | Void: the first baseline was 1.32 times the second |
| `192bf43`† | The same | The same | 10.7 s | 0.87 ms | **4.08, 3.75, 4.50** | 1.76, 1.72, 1.79 | Void, by that collection; it would have failed |
| `1dd1426`†, a control night | The same | The same | | 0.87 ms | 0.97, 0.98, 0.95 | 0.98, 1.00, 1.01 | **Passed** |
| `1dd1426`† | The same | The same | 10.7 s | 0.88 ms | 1.35, 1.30, **1.52** | 1.17, 1.13, 1.20 | Failed, by its worst 5 s |

The partners are the bottleneck: a night's 31 GB cost them 80 s of CPU, and kept their ten cores nearly 80% busy. The export nodes used 2.5 of 3 cores, and the storage nodes 0.3 to 0.7 more than without exports.
**The nights at 1.18 and 4.08 did the same work.** The host kept the guest's cores waiting for 5 s in the 7 minutes around the first, and for 125 s in the 13 minutes around the second. We think that this is the cause, but have no figures by phase.

### Busy cores that share nothing still slow reads

In a night with no exports, we ran `gzip` on the partners' cores only. One node's read p99 for each second was mostly 0.7 to 0.9 ms without it, 0.9 to 2.1 with 7 cores busy,
0.9 to 1.3 with 14, and 0.9 to 8.8 with 24. That night failed, at 1.92 in its worst 5 s. So on this guest, quick partners on the same machine can fail a night by themselves.

## Four cores, beside PostgreSQL

These are rushes of `cmd/versus` on 5 million rows, with baselines of 5 to 15 s, unless a line says otherwise. The first three ran beside one another, before the bench was repaired.

| Build | Topology | Seconds | CPU s a copy | Baseline read p99 | Reads | Verdict |
|---|---|--:|--:|--:|---|---|
| `e2e62e9` | One storage node | 92.6 | 1.90 | 0.90 ms | 1.89, 3.31, 24 | Void |
| | An export node on the same cores, under `chrt --idle 0` | 20.8 | | 2.17 ms | 1.86, 1.70, 13 | Void |
| | Two cores each | 20.0 | 0.70 | 2.33 ms | 0.86, 0.84, 0.51 | Void |
| Columns | An export node at idle priority | 18.8 | 1.01 | 0.68 ms | 3.21, 2.77, 5.61 | Failed |
| | Three cores, and one for the export node | 35.6 | 0.88 | 0.90 ms | 1.90, 2.06, 2.27 | Failed |
| `f4597e3`† | Two cores each | 23.8 | 0.84 | 0.80 ms | 2.09, 2.00, 3.16 | Failed |
| `192bf43`† | One storage node, with baselines of 60 s | Over about 140; stopped | | | | |
| `1dd1426`† | One storage node, with baselines of 20 s | 103.2 | 1.67 | 0.56 ms | 2.14, 2.50, 2.72 | Failed |

Idle priority is the quickest and does the most harm, so `cmd/versus` has no option for it. Cores of its own make an export node several times as quick as a storage node alone,
but no such night passed. The default of `cmd/versus` stays one storage node, which is the product's default.

### Removing the worker

These ran on a shared machine whose load average swung from 6 to 60, with baselines of 20 s, so their ratios say little. All had one storage node.

| Build | Seconds | Baseline read p99, ms | Reads over the night | Worst 5 s |
|---|---|---|---|---|
| `a9d5c88`, with the worker | 37.9, 44.1 | 4.61, 0.94 | 2.60, 1.32 | 2.35, 1.59 |
| `201d17a`, without it | 57.4, 52.7 | 3.50, 2.69 | 1.55, 2.81 | 2.38, 11.4 |
| `192bf43`, with one pace | Over about 200; stopped | | | |
| PostgreSQL 15, scaled from 8 copies | 230 | 0.66 | 1.17 | 1.38 |

**So a single node under load has become much slower.** The worker was worth about 1.3 times in these runs. The pace also yields to other programs on the node's cores: on the quiet machine the same night took 103 s.
A slow pace costs twice the CPU for each copy (1.9 s against 0.85), we think because each slice of 200 µs then wakes a sleeping core. **Not tried:** longer slices while several cores are idle.

## The allowance

To see what a pace costs, one node on four cores changed its pace every second through a night. The figures are read p99 in ms. A slot inherits some of the harm of the one before.

| Pace, in cores | 0.003 | 0.6 | 1.2 | 2.4 |
|---|--:|--:|--:|--:|
| 4,000 reads and 1,000 transfers a second, which keep one core busy; 0.70 ms without exports | 1.30 | 1.60 | 2.45 | 5.73 |
| 500 reads a second; 0.71 ms without exports | 0.54 | 0.80 | 0.62 | 0.54 |

So light traffic is not harmed at any pace, and heavier traffic at any. The allowance was two fifths of the idle cores at most, whatever the traffic. It is now a fifth,
or the sixth power of the machine's idle share if that is more, up to three quarters (`73ad31c`). The power is only a curve through those two cases.
The limit had also taken its usual idle time from the bulk load that went before, and so began at its lowest. It now forgets that when traffic stops.

| One curl of 3 million rows, on four cores | No traffic | 500 reads a second on another table | Their p99 for each 5 s: before, during |
|---|--:|--:|---|
| `e2e62e9` | 4.3 s | 20.0 s | 0.65 to 1.26 ms, 0.67 to 0.80 |
| `73ad31c`† | 4.3 s | 5.1 s | 0.52 to 0.60 ms, 0.54 to 0.58 |

## What does the harm on four cores

An experimental build logged each read, slice, write and collection of the node, beside each read's times in `cmd/versus`, and changed one setting every second.
A *slot* is the last 0.8 s of such a second, and each figure pools 3 to 10 slots of one night. The quiet guest's baselines were 0.8 to 0.95 ms in these nights.
They began from a copy of a loaded folder, so the row cache was cold, and a baseline fell as it filled. That flatters ratios to the first baseline, so compare slots with one another.

**The length of a step did the harm, more than the pace.** One step of rendering in a hundred took 3.5 ms or longer.

| Pace, in cores | 0.003 | 0.15 | 0.3 | 0.6 | 1.2 |
|---|--:|--:|--:|--:|--:|
| Read p90, ms | 0.56 | 0.58 | 0.57 | 0.57 | 0.87 |
| Read p99, ms | 1.05 | 1.94 | 2.24 | 1.30 | 2.67 |

At a pace of 0.4, 218 of every 10,000 reads took over 1.1 ms beside a step of over 0.6 ms. Another 28 did so in a collection, 14 beside a shorter step, and 8 beside a write to a partner.
Idle cores did not save them. In 3 s of the kernel's scheduling events, on a busier guest, a thread of the node waited over 0.7 ms behind another 173 times **while one of its cores was idle**.
These guests' kernels are booted with a setting that packs threads onto few cores, so other machines may suffer less.

| Option | Read p99 in its slots, ms | Without it | Kept |
|---|---|---|---|
| Writes of 32 KiB, not 128 | 1.74 | 2.02 | No: sending took 2.4 times as long |
| Grants in bursts of 3 ms | 1.85 | 2.02 | No |
| Rendering on a thread of its own | 2.34, 2.26 | 1.89, 3.10 | No |
| That thread with a long time slice, or at nice 19 | 2.60, 3.65; 2.71 | 1.89, 3.10 | No |
| That thread bound to one core | 3.49, 9.33 | 1.89, 3.10 | No |
| That thread at idle priority | 1.43, 1.98 | 1.89, 3.10 | No: [it stalls the collector beside a hog](isolation.md#what-the-experiment-said) |
| **The encoder's shorter steps** (`eddcff4`) | 1.63, 1.12 | 1.89, 3.10, in other nights | Yes |
| After that, giving each partner a whole piece in its turn, so that they do not all decode at once | 0.95, 2.35 | 1.06, 0.83 | No |

Steps of up to 0.8 ms were still common, so we tried ways of giving way inside them, every 8 KiB of text and at each step of the encoder. One stall can decide a pooled p99,
so each cell also has the median p99 of its slots, in brackets.

| Giving way | Pace 0.4 | Pace 0.8 | Pace 0.6 |
|---|---|---|---|
| Not at all | 1.63 (1.15) | 1.12 (1.02) | 1.06 (0.83) |
| `sched_yield` | 1.60 (0.97) | 1.55 (1.41) | |
| `Gosched`, then `sched_yield` | 1.00 (0.95) | 3.62 (1.52) | |
| **Starting an empty goroutine, which wakes another thread, then `sched_yield`** (`f0a52ee`) | 1.29 (0.87) | 1.76 (0.95) | 0.83 (0.77) |

The last has the lowest median in all three nights, by 7 to 24%, but not always the lowest pooled figure. So most of the gain is the encoder's, and this one is small.
It has a price: beside 500 reads a second on four shared cores, one curl took 21.2 and 19.9 s with it, and 18.9 and 17.7 s without. A first pair, 16.8 against 52.7 s, was disturbed.
The load and curl shared the node's cores there, on a busy machine, so those times do not compare with the 5.1 s above.

We left the pace as it was. The ordinary second is now at the baseline, and what fails a night is too rare for a controller to answer.

### Why an export node did not help

A control with no exports ran `gzip` on the partners' cores, in slots.

| Busy cores elsewhere | 0 | 6 | 22 |
|---|--:|--:|--:|
| Read p99 of a node on four cores, ms | 0.95 | 0.95 | 2.75 |
| On two cores, beside an idle export node | 1.00 | 1.20 | 3.14 |
| How late the load generator sent its reads, p99 in the first | 0.19 | 0.20 | 1.15 |

The generator, which has cores of its own, was slowed as much as the node. So the partners' 24 cores, acting through the host, are enough to explain the 2.09 of the night with two cores each.
With the partners on six cores, a later build's night took as long, and passed.

### Whole nights

| Build | Topology | Baselines | Seconds | Baseline read p99 | Reads | Verdict |
|---|---|---|--:|--:|---|---|
| Before `eddcff4`, cold, stopped at 18 s | 1 + 1, partners on 24 cores | 15 s, with the control | | 1.00 ms | 2.3 | |
| Before `f0a52ee`, cold, with a piece in each turn | 1 + 0 | 30 s | 63.3 | 0.87 ms | 1.11, 1.37, **2.45** | Failed |
| `16fcc41`, cold | 1 + 0 | 30 s | 57.9 | 1.17 ms | 0.84, 0.91, 1.14 | Void: a window at 2.6 times in the baseline, and a second baseline of 0.61 ms |
| `bef268e` | 1 + 0 | 60 s | 87.8 | 0.61 ms | 1.28, 1.38, **2.36** | Failed |
| `bef268e` | 1 + 0 | 60 s | 86.3 | 0.79 ms | 1.03, 1.19, **1.85** | Failed |
| `bef268e` | 1 + 1, partners on 6 cores | 30 s | 23.6 | 0.73 ms | 1.34, 1.32, 1.40 | **Passed** |
| `16fcc41` | 5 + 2 | 30, 15 s | 9.9 | 1.16 ms | **2.00**, 1.49, **2.62** | Void |
| `bef268e` | 5 + 2 | 60 s | 9.3 | 0.93 ms | 1.15, 1.07, 1.15 | **Passed** |
| `bef268e` | 5 + 2 | 60 s | 9.2 | 0.90 ms | 1.12, 1.06, 1.09 | **Passed** |
| `16fcc41` | 5 + 0 | 20, 10 s | 69.7 | 1.21 ms | 1.29, **1.59**, **3.37** | Failed |

A third night of one node at `bef268e`, and an earlier one of 5 + 0, were cut off by our own time limits before they gave figures.
We did not find why the cold nights were quicker. The nights of 5 + 2 owe little to giving way, since their storage nodes do not render.

### Without export nodes, and with the partners on six cores

We had found that 22 busy cores slow reads on all the others, but had applied that only to the nights with an export node. We assumed that partners who are fed at a slow pace
are never busy together. So we ran the nights without export nodes again, at `31b8821`, with no change but the partners' cores. The two kinds alternated on one quiet guest, with baselines of 60 s. These are all six runs.

| Topology | Seconds | Baseline read p99 | Reads | Writes | Verdict |
|---|--:|--:|---|---|---|
| 1 + 0 | 160.3 | 0.67 ms | 1.08, 1.16, 1.11 | 1.00, 1.04, 1.05 | Passed |
| 1 + 0 | 157.5 | 0.71 ms | 1.10, 1.26, 1.02 | 1.00, 1.07, 1.04 | Passed |
| 1 + 0 | 120.3 | 0.68 ms | 1.13, 1.20, 1.08 | 1.03, 1.04, 1.03 | Passed |
| 5 + 0 | 40.4 | 0.86 ms | 1.07, 1.07, 1.06 | 1.08, 1.08, 1.38 | Passed |
| 5 + 0 | 53.5 | 1.20 ms | 0.98, 1.03, 0.92 | 1.05, 1.10, 1.16 | Passed |
| 5 + 0 | 32.1 | 0.90 ms | 1.05, 1.06, 1.00 | 1.02, 1.03, 0.96 | Passed |

Seconds with a read p99 of 2 to 3 ms came about as often in the single node's baselines as in its nights. We think that the earlier failures came from the partners' bursts, which reached the node through the host.
That is not proved: the failed nights ran on another day's guest and a slightly older build, and did not alternate with these. The single node also took 120 to 160 s here against 87 s there, so a slower pace may be part of why it passed.

## Against the baseline and release 0.1

Each old build alternated with the new one on a quiet guest, three times, with new seeds. All had 3 million rows, 19 cores for the nodes, 3 for the load, and a baseline of 60 s.
Each build ran its own bench and client. The old builds have no flags for cores, so we started `dev` and two workers under `taskset`. The new one gave 3 of its 19 cores to two export nodes.
The old benches have only the old gate, so their ratio is the worst 5 s over the whole baseline. The new build's ratio here is worked out in the same way.

| Partners' cores | Build | Longest wait, s | Baseline read p99, ms | The night's, ms | Worst 5 s over the baseline | CPU stolen in the night | Verdicts |
|--:|---|---|---|---|---|---|---|
| 10 | `38ff094` | 10.0, 8.6, 8.6 | 6.16, 2.06, 1.76 | 22.7, 7.1, 6.4 | 5.8, 4.1, 4.7 | | All failed |
| 10 | `31ceec9` | 9.7, 10.0, 10.7 | 0.96, 0.88, 1.33 | 2.5, 2.9, 5.1 | 3.2, 4.0, 4.4 | 3.3, 4.9, 10.3% | Failed, failed, void |
| 6 | `1dd3f3f` | 41.1, 29.6, 34.7 | 1.74, 1.08, 1.06 | 2.13, 1.11, 1.47 | 2.2, 1.2, 1.9 | | All failed, the second on writes |
| 6 | `c09affb` | 13.3, 13.0, 14.1 | 0.97, 0.85, 0.89 | 1.05, 1.03, 1.39 | 1.1, 1.3, 1.8 | 0.1, 0.2, 0.9% | Passed, passed, failed |

**The new build is no quicker than the baseline on one machine,** where the partners' CPU binds both, and it is 2.6 times as quick as release 0.1.
Its six nights' read ratios rise in the order of the CPU that the host took: 1.09, 1.22, 1.57, 2.57, 3.26 and 3.81 over the night. The host took almost none in their baselines, so it is our own busy cores that bring it on.
The same command with ten cores for the partners had passed twice on another guest, at `bef268e`. We did not alternate that build with these, so a regression is not ruled out, but the nights with six cores speak against one.

## What is left

- With the partners on 24 cores of the same guest, one storage node failed its worst 5 s, through a few stalls of 7 to 27 ms. **Not tried:** holding background work while the collector marks.
- In their one night on a busy host, five storage nodes without export nodes slowed from 190 to 30 MB/s, and reads were no better for it. That is below the CPU limit's floor,
  so we think that [the I/O limit took stalls for queues](one-pace.md#stalls-of-the-host).
- A node's own collections still mark a second at 2 to 5 ms on four cores. Its heap has only about 55,000 objects, yet marking takes 35 ms of CPU, half of it on first touching them.
- Fewer processors for each storage node saved 2.9 of 9.2 cores, but writes went from 14 to 21 ms, and reads were no better.

## Light traffic, timed again

One node on four cores sent 3 million rows to one curl, in three alternating pairs on a guest that ran nothing else.

| | Alone, s | Beside 500 reads a second, s | The node's CPU meanwhile, s |
|---|---|---|---|
| `1dd3f3f` | 4.4, 4.0, 4.5 | 7.1, 9.7, 11.9 | 4.0, 3.4, 3.8 |
| `5db9d94` | 5.2, 4.3, 4.4 | 6.8, 6.2, 6.3 | 16.3, 15.0, 15.2 |

The old build's second download probably found its rendering cached, and its worker was another process, so the last column may not compare like with like. 
We suspected that giving way kept a second thread spinning, and that was wrong. On a busy machine, 2 million rows cost 11.9 to 13.0 s of CPU with it, and 11.2 to 13.2 s without.

## Quicker reads and pulls

`c85bb36` [confirms reads between pairs of nodes](confirming-reads.md), has [the meta group decide commits](verdicts.md), makes [fewer hand-offs](fewer-hand-offs.md), and [sends pieces in batches](export-tier.md) to a quicker client.
Those entries say what each gained. Here the two builds took turns on a fresh 32-core AMD EPYC guest that ran nothing else, each under its own bench.

    tidemark bench --dev 5 --export-nodes 2 --rows 3000000 --warmup 5s --baseline 25s --after 10s \
        --storage-cpus 0-15 --export-cpus 16-18 --load-cpus 19-21 --partner-cpus 22-27

| | `3d4643c` | `c85bb36` | Target |
|---|---|---|--:|
| Longest wait for a copy, s | 16.2, 13.1, 12.9 | 12.7, 10.1, 11.0 | 8 |
| The partners' CPU, s a GB | 2.84, 2.24, 2.20 | 2.10, 1.66, 1.76 | |
| Median read without exports, ms | 1.80, 1.76, 1.70 | 0.64, 0.61, 0.61 | 0.4 |
| Read p99 without exports, ms | 3.63, 3.49, 3.29 | 1.52, 1.49, 1.46 | |
| Read p99 in the night, ms | **6.62**, 3.71, 3.68 | **5.76**, 1.76, 1.66 | |
| Write p99 in the night, ms | 15.0, 11.3, 11.1 | **27.1**, 10.9, 10.6 | |
| Storage nodes' busy cores without exports | 11.2, 11.1, 10.8 | 8.4, 7.9, 8.0 | 6 |
| Seconds for which the guest waited for its host's CPU | 7.3, 1.3, 1.0 | 11.8, 0.4, 0.3 | |
| Verdict | Failed, passed, passed | Failed, passed, passed | |

All 240 copies were right, and every target is still missed. Five nodes with 500,000 rows on six cores had given a median read of 0.21 ms, and we took that for the target being met. We do not yet know why this night's is three times as long.

## A loss that was mostly the guest

Later nights had a median read of 0.66 ms on 8.8 to 9.5 cores, where the one above had 0.61 on 8.0. So `2d55d9d` and `fd0b0b9`, or a build just after it, took turns under that live load.

| Guest | Build | Median read, ms | Storage cores in each phase |
|---|---|---|---|
| AMD EPYC, 16 cores for the nodes, a million rows | Old | 0.67, 0.71 | 8.7 to 9.4 |
| | New | 0.70 | 8.6 to 9.7 |
| A busy Xeon, 7 cores, 300,000 rows | Old | 0.28, 0.32, 0.24 | 3.8 to 4.8 |
| | New | 0.26, 0.27, 0.26 | 4.1 to 4.7 |

The old build is as slow on the same guest, and these runs cannot show a difference of under about 5%. Three more on the EPYC are left out, since its host took 6 to 33% of the CPU in their baselines.

## The finished release

`3d4643c` and `c4a97b01` took turns with the same command, on the new seeds 74101 to 74103. There was no warm-up round, but `dd` first touched up to 48 GiB of the guest's memory.
For once the first nights passed. We did not try that guest without it, so the cause is not proved.

| | `3d4643c` | `c4a97b01` | Target |
|---|---|---|--:|
| Longest wait, s | 12.6, 12.2, 13.1 | **9.4, 8.7, 8.4** | 8 |
| The partners' CPU, s a GB | 2.10, 2.08, 2.18 | 1.44, 1.38, 1.30 | |
| Median read without exports, ms | 1.70, 1.72, 1.74 | **0.63, 0.65, 0.64** | 0.4 |
| With them | 1.74, 1.75, 1.78 | 0.67, 0.64, 0.65 | |
| Read p99 without exports, ms | 3.39, 3.26, 3.47 | 1.64, 1.67, 1.57 | |
| With them | 3.62, 3.73, 3.68 | 2.01, 1.80, 1.82 | |
| Median write without exports, ms | 6.1, 6.0, 6.2 | 6.3, 6.5, 6.1 | |
| Storage nodes' busy cores without exports | 11.0, 11.1, 11.1 | **9.1, 9.3, 8.7** | 6 |
| Verdict | All passed | All passed | |

All 240 copies were right, and all three targets are missed. The storage nodes used a core more than at `c85bb36`, while `3d4643c` used the same on both guests. So that is probably a regression, and we have not looked for its cause.

On another such guest, `c4a97b01` took turns with the baseline, on seeds 74201 to 74203. That ran [as before](#against-the-baseline-and-release-01), but with six cores for the partners and a baseline of 25 s.

| | `38ff094` | `c4a97b01` |
|---|---|---|
| Longest wait, s | 12.8, 12.1, 11.7 | **8.8, 8.8, 9.0** |
| MB a copy on the wire | 270 | 119 |
| Median read without exports, ms | 0.46, 0.42, 0.42 | **0.65, 0.63, 0.63** |
| With them | 0.51, 0.46, 0.45 | 0.65, 0.64, 0.65 |
| Read p99 without exports, ms | 3.33, 2.30, 2.33 | 1.70, 1.62, 1.62 |
| With them | 4.85, 3.86, 3.36 | 1.93, 1.78, 1.77 |
| Median write without exports, ms | 6.9, 6.4, 6.2 | 6.4, 6.1, 6.2 |
| Storage nodes' busy cores without exports | 12.1, 11.7, 11.6 | **9.2, 8.8, 8.6** |
| The old gate: worst 5 s over the baseline, for reads | **1.78, 1.78, 1.53** | 1.18, 1.10, 1.17 |
| For writes | **2.68, 2.22, 2.13** | 1.06, 1.05, 1.22 |
| Verdict | All failed | All passed |

All 240 copies were right here too. The baseline's median read is still the quicker. None of these nights had baselines as long as the method asks.

## Wide rows and many nodes, with release 0.4

These ran on `c4a97b01`, with baselines of 25 and 15 s. Every copy was right, and no write was lost.

**A table larger than memory failed the latency gates.** It had 4 million rows of 1,667 bytes, and 40 partners. Each of 5 + 2 nodes had a cgroup of 1 GiB and `--memory-limit 512MiB`. A storage node held 3.6 GiB, and read 2.0 to 2.7 GiB from disk in the night.
The longest wait was 124 s. Read p99 went from 2.7 to 7.8 ms, and write p99 rose 3.2 times. All nodes shared one disk, and the host took 7% of the CPU, so we have not isolated the cause.

**No production night on one machine passed.** Its target for read p99 is 2 ms.

| Build | Longest wait, s | Read p99 without exports, ms | With them | CPU stolen, % | Verdicts |
|---|---|---|---|---|---|
| `c4a97b01` | 4.5, 4.0, 3.8 | 22, 6.6, 3.0 | 29, 6.0, 14 | 16, 0.7, 6.5 | Void, void, failed |
| `3d4643c` | 5.1, 5.1, 4.0 | 26, 35, 15 | 114, 111, 22 | 16, 19, 0.7 | Failed, void, failed |

## Release 0.5 and the build after it

The seeds are 9501 to 9503 for the reference night, and 9511 to 9513 for the narrow rows. They were named before the runs.
Release 0.5 (`027a84c0`) and `7e99cbe4` took turns on a 32-core AMD EPYC guest that ran nothing else, with [the same command](#quicker-reads-and-pulls) and `--node-binary`.
Both had the new bench and the new client, so only the nodes are compared. Every run is here, in its order, and every answer was right. Pairs are the baseline and the night.

| Nodes | Seed | Longest and median wait, s | Read p50, ms | Read p99, ms | Read ratios: night, 30 s, 5 s | Write p99, ms | Storage cores | Server CPU s a copy | Stolen, % | Verdict |
|---|--:|---|---|---|---|---|---|--:|---|---|
| 0.5 | 9501 | 10.4, 9.6 | 0.83, 1.45 | 2.40, 9.41 | 4.19, 3.92, 4.05 | 11.8, 32.1 | 10.7, 10.0 | 0.12 | 0.4, 13.5 | Failed |
| New | 9501 | 8.8, 7.9 | 0.72, 0.74 | 1.73, 1.91 | 1.18, 1.11, 1.14 | 9.5, 10.1 | 8.9, 9.8 | 0.56 | 0, 0 | Passed |
| 0.5 | 9502 | 8.2, 7.4 | 0.72, 0.72 | 1.78, 1.78 | 1.06, 1.00, 1.09 | 9.5, 9.9 | 9.3, 9.0 | 0.18 | 0, 0 | Passed |
| New | 9502 | 9.0, 8.2 | 0.74, 0.77 | 1.81, 2.11 | 1.22, 1.17, 1.26 | 9.6, 10.5 | 9.6, 10.2 | 0.50 | 0, 0.2 | Passed |
| 0.5 | 9503 | 9.6, 8.9 | 0.76, 0.78 | 1.91, 2.48 | 1.50, 1.30, 1.93 | 10.0, 12.5 | 9.9, 10.0 | 0.28 | 0.1, 0.7 | Failed |
| New | 9503 | 8.5, 7.8 | 0.78, 0.76 | 2.04, 2.05 | 1.10, 1.00, 0.92 | 10.2, 10.2 | 9.7, 9.8 | 0.34 | 0.2, 0.1 | Passed |

**The target of 8 s is missed, and these runs show no gain in the wait.** The new build's lie within release 0.5's range, and the host spoiled the first of those. The quickest night was release 0.5's.
The waits follow the partners' CPU, which was 1.56, 1.33, 1.27, 1.37, 1.38 and 1.28 s a GB in that order, with one client. A copy was 119 MB on the wire in all.

**The nodes' CPU for a copy was higher in all three pairs.** That figure is a small difference of two large ones, and release 0.5's baselines used more than its second baselines, which lowers it. So its size is uncertain, and we did not look for a cause.
The export nodes used 1.9 to 2.0 cores in the night against 1.7 to 1.9, and 0.42 to 0.47 after it against 0.24 to 0.28. The second observers probably explain that.

### Narrow rows are no slower

[Three noisy pairs](cost-of-what-changed.md#cold-reads-narrow-rows-and-old-instants) had given the new build the higher baseline p99. That load ran again after each night above, on four cores, with `--control 2s --baseline 15s --after 2s` and the stores' files dropped from the kernel's cache every second. The host took no CPU time.

| Baseline | Release 0.5 | New |
|---|---|---|
| Read p50, ms | 0.59, 0.53, 0.56 | 0.50, 0.53, 0.52 |
| Read p99, ms | 1.91, 1.66, 1.83 | 1.68, 1.75, 1.69 |
| Write p99, ms | 7.4, 6.4, 7.0 | 6.3, 6.7, 6.2 |
| Storage cores | 1.94, 1.81, 1.88 | 1.81, 1.84, 1.81 |

The loss did not come back, here or in the reference nights' baselines, so we changed nothing.
