# Flushes, compactions and the log's trimming

## Problem

In nights on five local processes the worst window nearly always came about 30 s in. We suspected the stores, the kernel
writing dirty pages back, and the release of history.

## What we found

We logged every flush, compaction and slow sync, beside p99 for each second. The nights had two partners on slow links, so that
exports themselves cost little: `bench --partners 2 --link-mb 9 --window 1s`, with the nodes on 9 cores.

| Seconds into the night | What all five nodes did | Worst second: read and write p99 |
|---|---|---|
| Before | | 5.0 and 56 ms |
| 0 to 3 | Flushed for the worker's checkpoint, and compacted | 17 and 73 ms |
| 24 to 30 | Flushed to give back history, and compacted | 12 and 105 ms |
| 44 to 50 | The same | 29 and 93 ms |

**Releases set off timers, on all nodes together.** Progress releases the first sections a few seconds into a night. The store gathered
those deletions for 20 s and then flushed, and Pebble had its own timer, which flushed 30 s after the first. Most of these small flushes were followed by
a rewrite of 50 to 150 MB of rows, which took a whole core for 1 to 3 s. It gave way [every 200 µs](wake-ups.md), but that frees no core.

**Trimming the log stalled writes,** which the next night showed by chance. A node whose log reached 1 GiB saved every replica, flushed,
copied the whole index of its log, and deleted seven files. Its appends took 25 to 60 ms twice in a row. In those three seconds write p99 was 158 to 185 ms, and read p99 up to 23.

**It was not writeback.** That machine keeps dirty pages for 600 s. Linux's default is 30 s, so the cache's files may yet do this elsewhere; we have not tried that.

## Changes

| | Commit |
|---|---|
| Flushes and compactions rest for four fifths of the time while there are requests, [unless they fall behind](../docs/storage.md#flushes-and-compactions). | `61dd6cb` |
| Pebble's timer is 10 minutes. Under traffic, small deletions gather for 30 s even if they pause. | `61dd6cb` |
| The log sheds one segment at a time, behind flushes that happen anyway, and reuses its file. | `0e1c659` |

In the same night afterwards, on a quieter host, the nodes flushed at 0 s and at 30 to 34 s. The worst second of either had 1.6 ms for reads
and 27 ms for writes, against 1.2 and 34 before the night. Reads reached 2.5 ms during the compactions that followed, and 2.6 in a second with none.

Six more nights, alternating, with windows of 5 s. The figures are p99 in ms.

| | Baseline: reads, writes | The window 25 to 30 s in | 30 to 35 s | The worst window |
|---|---|---|---|---|
| Before | 1.1, 21 | 1.4, 27 | 2.1, 26 | 25, 42 |
| | 0.6, 19 | 1.9, 33 | 2.7, 25 | 3.0, 33 |
| | 1.1, 23 | 4.7, 40 | 1.3, 22 | 4.7, 40 |
| After | 3.3, 24 | 2.1, 22 | 1.3, 23 | 2.6, 44 |
| | 0.7, 20 | 1.9, 24 | 2.1, 24 | 2.5, 31 |
| | 0.8, 22 | 11.7, 37 | 6.3, 31 | 11.7, 64 |

Other jobs shared the machine. One night on each side had 20 s of far slower reads, which we did not trace. **So these nights do not show that the
gates now pass.** In two of the three later ones the worst window for writes was the first, in which the checkpoint's flush runs at full speed because the first byte waits for it.

[A later entry](compaction-order.md) finds that releases still undid the rests, and changes that.

## What 40 instants add to a write

On three nodes under uniform writes, keeping old versions and saving them was about 2% of the profile. The nodes used 4.9 cores
with the instants and 5.0 without, in one run.

## The rules at cluster version 6

While a node serves requests, each flush or compaction rests for four fifths of the time, and hands the disk only 64 KiB at once. Compactions that give back history go first.
The rests shorten, and then stop, as the store falls behind or the disk fills.
Runs are written at the pace of a flush, and are synced before the flush that has their pointers.
[Another entry](compaction-order.md) measures the order of compactions.
