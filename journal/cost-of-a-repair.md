# What a repaired byte costs

## The problem

A cluster of 24 [rebuilt a dead node](least-moves.md#rebuilding) at 305 to 383 MB/s, with read p99 at 1.7 to 2.2 times its level. The aims are 400 MB/s and 1.5 times.

    go test ./internal/rigs/e2e -run '^$' -bench 'Rebuild$' -benchtime 1x -rebuild-rows 800000 -node-profiles DIR

That takes 7.5 GB of disk. We expected the cost to be in unpacking rows and packing them again, and meant to send whole files, as [a load](bulk-ingest.md) does. The nodes' profiles, over a repair of 167 MB, showed otherwise.

| Work | CPU for a byte |
|---|--:|
| Flushing the receivers' memtables, which held other ranges' rows | Over 10 ns |
| Receiving, and compressing into files | 4 ns, without the writes |
| Reading those files into the row cache, which happens only if half of the node's rows fit there | 4 ns |
| Scanning | 2 ns, without the sending |

A load gains from files because it compresses once for three copies. A repair makes one copy, so files would only move the compression to the sender. That was not built.

## What changed

1. **An install no longer flushes.** The flush kept a split from being replayed over the new replica. But a split leaves every key with some replica on the node, and a removal flushes by itself.
   Only a damaged store gives up keys in another way, so only such a store still flushes.
2. **Outcomes get a file for each epoch.** One file for two epochs spans other ranges' newest outcomes, and Pebble then flushes anyway. The benchmark is too short to show this, so a test does.
3. **Both ends give way every 50 µs,** as [rendering does](one-machine.md#what-does-the-harm-on-four-cores).
4. **The pace charges 4 ns for a byte, not 1.** The discount was from before repairs had a rate of their own, and let them take four times their allowance on top of that rate.

These runs had 24 nodes on only eight cores of a busy machine, and each line is one run. Profiling 23 nodes slows reads by itself.

| Build | Profiled | Seconds | MB/s | Read p99 before, during |
|---|---|--:|--:|---|
| Before | Yes | 1.77 | 94 | 1.6, 21 ms |
| With 1 and 3 | Yes | 0.67 | 247 | 1.8, 46 ms |
| With 1 to 3 | No | 0.49 | 340 | 1.7, 8.2 ms |

The traces show no wait for a lock, so we take the slow reads to wait for cores. Changes 3 and 4 were not measured by themselves.

These alternated on 32 cores that ran nothing else, with baselines of 5 s. In the last run of the new build, the host took much of the CPU.

| Build | MB/s | Read p99, times that before | Write p99, likewise |
|---|---|---|---|
| `090350b` | 120, 225, 192 | 2.10, 1.58, 1.58 | 2.5, 2.2, 2.4 |
| `102e4ba`, with all four changes | 219, 629, 241 | 1.72, 1.65, 2.06 | 1.6, 1.4, 1.9 |

## What is left

**Neither aim has been shown to be met, and reads gained nothing.** These repairs moved about 170 MB in 0.3 to 0.8 s, which includes up to 0.5 s until an idle planner next looks. Runs with 2,000,000 rows met a limit of 90 s before they gave figures.
A replica's history lies in many buckets, so a repair during exports will mostly still force a flush.
