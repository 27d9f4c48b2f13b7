# What the fixes after release 0.2 cost

Over a hundred [bugs](README.md#bugs) were fixed after `4dc95b4`. Each entry gives its own cost. This one has their sum on a night, first at `0d7a06c`, and [last on the final code](#the-final-code).

Five storage and two export nodes ran on a 32-core AMD EPYC guest with nothing else on it. The table had 3 million rows, and took 10,000 reads and 10,000 row writes a second. Forty partners asked at once.
The two builds ran alternately, three times each. The baselines were shorter than [the method](../docs/benchmark.md) asks.

    tidemark bench --dev 5 --export-nodes 2 --rows 3000000 --warmup 10s --baseline 30s --after 10s \
        --storage-cpus 0-15 --export-cpus 16-18 --load-cpus 19-21 --partner-cpus 22-27

| | `4dc95b4` | `0d7a06c` |
|---|---|---|
| Longest wait for a copy, s | 14.1, 13.8, 13.9 | 13.2, 13.3, 12.7 |
| Median read without exports, ms | 0.33, 0.34, 0.33 | 0.73, 0.72, 0.73 |
| Read p99 without exports, ms | 0.91, 1.01, 0.86 | 1.53, 1.50, 1.51 |
| Read p99 with them, ms | **3.60**, 1.18, 0.99 | 1.74, 1.68, 1.68 |
| Write p99 without exports, ms | 9.9, 10.9, 9.7 | 10.0, 9.9, 9.9 |
| Storage nodes' busy cores without exports | 7.3, 7.5, 7.3 | 10.2, 10.3, 10.2 |
| Rows loaded a second, thousands | 234, 384, 426 | 406, 369, 427 |
| Verdict | Failed, passed, passed | Passed three times |

Reads take twice as long, and the storage nodes use two fifths more CPU at this load. We put that down to [confirming every read with a majority](bugs/frozen-clocks.md), but did not time that change alone here.
A higher baseline also makes the gate of 1.5 times easier to pass, so the better verdicts are no gain. Writes, loading and the partners' wait did not change beyond the noise.

This night does not show two other costs. [Transactions over several tables](bugs/lost-range-tears-other-tables.md) take more rounds, and [an export node that shares cores](bugs/read-latency.md) with a storage node is slower.

## After the later fixes

The same night ran again at `df964d0`, where [every read also waits for the meta leader](bugs/frozen-clocks.md). We kept only the ratios of the latencies from these runs.

| | `4dc95b4` | `df964d0` |
|---|---|---|
| Longest wait for a copy, s | 16.8, 12.9, 13.4 | 13.4, 14.5, 12.5 |
| Read p99 over the night, against its baseline | **5.08**, 1.09, 1.09 | 1.12, 1.49, 1.05 |
| The same in the worst 5 s | **5.97**, 1.15, 1.11 | 1.13, **1.57**, 1.05 |
| Write p99 over the night, against its baseline | 1.55, 1.10, 1.07 | 1.09, 1.31, 1.02 |
| The machine's busy time without exports, % | 27, 27, 27 | 38, 37, 38 |
| Rows loaded a second, thousands | 251, 414, 397 | 329, 369, 422 |
| Verdict | Failed, passed, passed | Passed, failed, passed |

Every copy was right. The machine is two fifths busier, as it was at `0d7a06c`. The later build's failed night had up to 2.1% of its CPU stolen by the host.

## With no export nodes

At `2496589`, background work [loses less of its core to yields](bugs/starved-suite.md), and `load` [has a window](bugs/load-slow-uplink.md). This night has no export nodes, so that the storage nodes render. They had cores 0 to 18, and all else is as above.

| | `4dc95b4` | `2496589` |
|---|---|---|
| Longest wait for a copy, s | 61.2, 27.4, 28.6 | 62.7, 42.8, 36.0 |
| Median read without exports, ms | 0.34, 0.34, 0.33 | 1.55, 1.64, 1.62 |
| Read p99 without exports, ms | 0.92, 0.92, 0.87 | 2.99, 3.13, 3.12 |
| Read p99 with them, ms | **1.88**, 1.02, 0.98 | 3.63, 3.81, 3.58 |
| Write p99 without exports, ms | 10.0, 10.1, 10.8 | 10.1, 10.5, 10.4 |
| Storage nodes' busy cores without exports | 7.4, 7.5, 7.1 | 11.3, 11.9, 11.7 |
| Rows loaded a second, thousands | 323, 454, 454 | 501, 451, 495 |
| Verdict | Failed, passed, passed | Passed three times |

The median read now takes almost five times as long as in release 0.2, and twice as long as at `0d7a06c`, before reads waited for the meta leader. Partners wait about a third longer, probably because the pace is a share of the idle time.

## With export nodes again

This is the first night of this entry, at `ce6ea60`.

| | `4dc95b4` | `ce6ea60` |
|---|---|---|
| Longest wait for a copy, s | 16.3, 13.1, 13.5 | 12.1, 13.7, 14.5 |
| Median read without exports, ms | 0.34, 0.33, 0.32 | 1.65, 1.73, 1.76 |
| Read p99 without exports, ms | 1.06, 0.87, 0.84 | 3.18, 3.33, 3.38 |
| Read p99 with them, ms | **3.89**, 1.05, 1.06 | 3.58, 3.97, 4.35 |
| Write p99 without exports, ms | 10.5, 9.8, 9.6 | 10.3, 10.7, 10.6 |
| Storage nodes' busy cores without exports | 7.7, 7.5, 7.2 | 10.7, 11.0, 11.2 |
| Rows loaded a second, thousands | 247, 359, 356 | 437, 412, 449 |
| Verdict | Failed, passed, passed | Passed three times |

Reads now miss their target of 2 ms on one machine. Release 0.2's first run has failed in each of these comparisons, and was always the first on a fresh guest, so that is probably the guest's doing.

## The final code

The same night, at `cb1d7e0`.

| | `4dc95b4` | `cb1d7e0` |
|---|---|---|
| Longest wait for a copy, s | 16.9, 12.8, 12.7 | 12.0, 13.1, 12.7 |
| Median read without exports, ms | 0.35, 0.33, 0.33 | 1.65, 1.66, 1.69 |
| Read p99 without exports, ms | 0.93, 0.85, 0.86 | 3.12, 3.10, 3.26 |
| Read p99 with them, ms | **4.08**, 0.98, 1.01 | 3.58, 3.66, 3.57 |
| Write p99 without exports, ms | 10.1, 9.5, 9.7 | 10.0, 10.2, 10.4 |
| Storage nodes' busy cores without exports | 7.8, 7.2, 7.2 | 10.6, 10.7, 10.8 |
| Cleanup, by file sizes, s | 3.8, 4.0, 4.2 | 5.9, 5.8, 5.9 |
| Rows loaded a second, thousands | 242, 382, 428 | 421, 417, 457 |
| Verdict | Failed, passed, passed | Passed three times |

The fixes since `ce6ea60` cost nothing that this night shows. In all, a read takes five times as long as in release 0.2, and the storage nodes use half as much CPU again. Files are freed about 2 s later, for a reason that we did not look into.

## Confirmed replicas, zones and the scrubber

The same night, with shorter baselines, in two series of alternating runs on a machine that ran nothing else. The candidate also has measured exports, hidden tables and the strict decoding of commands. None of these was timed alone.

| Baselines of 20 s | `3d4643c` | `81f0bce` |
|---|---|---|
| Longest wait for a copy, s | **17.2**, 12.0, 12.7 | **53.3**, 12.1, 13.8 |
| Median read without exports, ms | 1.81, 1.74, 1.66 | 1.83, 1.74, 1.70 |
| Read p99 without exports, ms | 3.54, 3.36, 3.17 | 3.76, 3.41, 3.29 |
| Median write without exports, ms | 6.37, 6.11, 5.92 | 6.40, 6.08, 6.05 |
| Storage nodes' busy cores without exports | 11.2, 11.2, 10.6 | 11.6, 11.1, 11.0 |
| Verdict | Failed, passed, passed | Failed, passed, passed |

| Baselines of 10 s | `3d4643c` | `4a936c1` |
|---|---|---|
| Longest wait for a copy, s | **16.8**, 14.1, 12.0, 12.0 | 14.3, 12.9, 11.9, 13.7 |
| Read p99 without exports, ms | 3.44, 3.50, 3.15, 3.18 | 3.68, 3.23, 3.20, 3.26 |
| Rows loaded a second, thousands | 308, 380, 453, 497 | 367, 416, 471, 433 |
| Verdict | Failed, and passed three times | Passed four times |

A usual night costs the same. The first runs on each fresh guest also waited for their host's CPU, for 5 to 24 s in all.

**The night of 53 s is not explained.** Its storage nodes held about 100 MB of cache or checkpoints, where the other nights' held almost none, and the stores grew by 556 MB. So replicas were probably being moved during it, or storage nodes were rendering pieces.
Its logs were not kept. The second series kept them, and had no such night. One of its four runs of the new build did install three replicas as the night ended, and none of the old build's did.
Placement is the first suspect, since sets have replaced the ring, and the bench does not wait for balancing to end.
