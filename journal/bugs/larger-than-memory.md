# Reads of a table larger than memory slow down in a night

**Partly fixed.** Two causes in the store are gone. A limit for a quick disk that slows [was taken out again](#a-disk-that-slows-without-a-queue). And **no night on nearly full storage cores has passed**: one had 5.15 times its baseline's read p99, and one on a crowded host 27. The rest is listed as [read-latency](read-latency.md).

**Found by** [a night with wide rows](../one-machine.md#wide-rows-and-many-nodes-with-release-04), in which read p99 rose 2.9 times.

## Method

Each group of runs had a fresh 32-core AMD EPYC guest with one disk. A wrapper, given as `--node-binary`, put each node in a memory cgroup of 768 MiB. No gate was changed.
The table is half of the first night's, and the baselines, of 15 or 20 s and then 5 or 10, are shorter than the method asks. Ratios are read p99 over the night, its worst 30 s, and its worst 5 s. **Each line is one run.**

    tidemark bench --dev 5 --export-nodes 2 --rows 2000000 --width 1667 --partners 20 --memory-limit 512MiB --node-binary WRAPPER \
        --storage-cpus 0-15 --export-cpus 16-18 --load-cpus 19-21 --partner-cpus 22-27

*Off the disk* means that the export nodes' folders were in tmpfs, with room to spare in their cgroups. *Pins alone* is `--no-download` with a `--hold` of 25 or 30 s. An experimental build logged flushes, compactions, the block cache and the collector.

## Controls

| Guest | Night | Warm-up, s | Read p99, ms | Ratios |
|---|---|--:|---|---|
| 1 | As above | 10 | 2.4 to 5.0 | 2.11, 2.34, 2.59 |
| 1 | Off the disk | 10 | 2.2 to 3.6 | 1.61, 1.53, 1.65 |
| 1 | Pins alone | 10 | 2.7 to 3.6 | 1.34, 1.34, 1.42 |
| 1 | No export nodes, given up after 30 s | 10 | 2.1 to 4.5 | 2.14, 2.20, 2.74 |
| 2 | As above | 70 | Stopped at the run's time limit | |
| 2 | Off the disk, 40 partners | 70 | 3.7 to 13.2 | 3.60, 3.91, 4.25 |
| 3 | Pins alone | 65 | 2.6 to 4.4 | 1.67, 1.74, 2.16 |
| 3 | Export nodes held to 0.05 of a core, twice the block cache, given up after 30 s | 65 | 2.3 to 5.2 | 2.28, 2.43, 2.98 |
| 3 | Pins alone, with a first form of the fix | 65 | 3.0 to 4.0 | 1.36, 1.41, 1.51 |

We ran no `--control` night. The long warm-ups stand in for one, for 90 s.

## Causes

1. **History multiplies compactions, so a pin breaks the promise before a byte is downloaded.** It shares the memtables with the rows, so flushes went from 17 to 29 in 10 s. Level 0 is due after four flushes, whatever they hold.
   So compactions of *rows* out of it rose from 90 to as much as 160 MB/s, and those of history came on top. A read of the disk went from 0.19 to 0.35 ms, and a lookup from 0.39 to 0.70. The release then ran several compactions at once, and a lookup took 1.4 ms.
2. **A third memtable emptied the block cache** of a small node. On a busy machine it was empty for 15 to 22% of the time late in a pin, and never before one. On the quiet guest it hardly ever was.
3. **The baseline is not steady.** With no export, compactions rose from 30 to 90 MB/s in 90 s, the storage nodes from 11.2 to 12.7 busy cores, and on one guest read p99 from 2.6 to 4.2 ms. A short warm-up blames that on the night.
4. **The machine fills.** The nights at over 13 ms had 14.6 to 14.9 of the storage nodes' 16 cores busy. We did not find out how much of that is history, and how much is the other cores' work slowing them through the host.
5. **An export node's governor sees none of this.** It set no overall pace at any look, even on a shared disk. It waits for a sync to be 1.5 times its usual level *and* a millisecond more, and a quick disk doubles its latency well within that.

**Wrong guesses.** Scans evict nothing from a storage node's caches, since export nodes do them. The collector ran 8 to 10 times a second in all, with or without a pin.
Eight busy cores of `gzip`, for 10 s, hardly moved reads. And holding exports back cannot be enough by itself, since the pin then only lasts longer.

## Fix

**The leeway and its tests have since been replaced by [runs](../history-runs.md).**

If history makes the memtables fill n times as fast, level 0 is due at n² times the depth, up to 12 sublevels. Compactions meanwhile write one at a time, and that leeway fades over 40 s, so it covers the release.
Nothing is put off while the disk is short, a lower level is due, deleted records are being freed, or there are no requests. Pebble's cache now has room for three memtables and some blocks.

| Option that lost | Why |
|---|---|
| A concurrency of zero, which the first form used | Pebble asks only when its files change, so it could stay zero for good, and it adds to the figure for each GiB of debt. The store has its own `CompactionScheduler` instead. |
| Larger memtables under a pin, or a larger cache besides the rows' | Not built: they take memory that the smallest node does not have. |
| A store of its own for history | Not built: history and rows must become durable together. |

| Night | Seed | Old build | With the fix |
|---|--:|---|---|
| Off the disk, 40 partners | 4701 | 3.9 to 16.9 ms: 4.33, 4.76, 4.47 | 2.7 to 14.1 ms: **5.15, 6.08, 6.57** |
| As above | 4701 | | 5.6 to 9.8 ms: 1.76, 2.20, 2.86; void |
| 3 + 1 nodes, three fifths of the rows and the load, off the disk | 4702 | 4.0 to 4.6 ms: 1.14, 1.10, 1.26; failed as lingering | 32 to 35 ms: 1.09, 1.00, 1.52; void, as the host took a fifth of the CPU |
| The same | 4703 | 2.3 to 7.1 ms: 3.13, 2.54, 5.65 | 2.6 to 4.1 ms: 1.57, 1.49, 2.51 |
| The same | 4704 | | 2.4 to 3.9 ms: 1.60, 1.41, 1.95 |

In the small nights the storage nodes read 70 to 100 and then 140 to 170 MB/s, against 140 to 160 and then 210 to 240. **These few runs show less work, but do not prove that read p99 gained.**

**Cost.** Under a pin and heavy writes, a lookup may check eight more filters, and level 0 may hold eight more memtables. A node with a `--memory-limit` of under 4 GiB has up to a tenth less for its row cache.

**Tests.** In `store.TestHistoryAddsLittleToTheWorkOfCompactions`, a real store on a made-up clock compacts 69 MiB in a minute without history. With it, that was 303 MiB and is now 78.
The others are `store.TestCompactionsThatWerePutOffAreMadeUp`, `store.TestLeewayGivesWayToWhateverIsPressing` and `store.TestThreeMemTablesLeaveRoomForBlocks`.

## A disk that slows without a queue

For a while the governor had a third limit, for the fifth cause (`b812a92b`). While a node read from its disk, it compared each second's median sync with the usual one, and cut the pace if that was over 1.25 times as long.
The floor was 0.05 of a core. If the disk was still slow after 3 s there, something else was blamed, such as the pin, and the pace grew again. That cured a model of such a disk.

We ran the two builds in turn, with one disk and cores to spare: `--dev 3 --export-nodes 1 --rows 600000 --reads 4000 --writes 2000 --partners 10 --warmup 10s --baseline 10s --after 3s --give-up-after 25s`.

| Build | Read p99 over the night, against its baseline | Longest wait, s |
|---|---|---|
| `544160f6` | 1.41, 1.12, 1.30 | 8.2, 7.7, 9.3 |
| With the limit | 1.38, 1.26, **2.43** | 11.9, 10.8, **given up** |

**So the gain shows only in the model, and these nights show only the cost.** The first five passed. In the last, the host took up to 8% of the CPU, and reads stayed slow after the exports had ended.
But its rate had already fallen to 20 MB/s, a tenth of the usual, while read p99 was within 1.2 times its baseline. We guess that a disk which hovers at the threshold keeps the limit near its floor.

We then compared `f66a156c` with itself less the limit, in turn, on a fresh guest: `--dev 3 --export-nodes 1 --rows 1000000 --reads 4000 --writes 2000 --partners 10 --warmup 15s --baseline 15s --after 5s --give-up-after 45s`.

| Build | Read p99 over the night, against its baseline | Longest wait, s |
|---|---|---|
| With the limit | 1.22, **1.24**, 1.17 | 19.9, **26.3**, 14.4 |
| Without it | **1.21**, 1.14, and 0.69 in a void night | **12.4**, 12.4, 12.1 |

**So we took it out.** In six pairs of nights it showed no gain, and it made the longest wait 1.2 to 2.1 times as long, or worse. None of the nights without it broke the promise, so they do not show what it would do in one that does.
The fifth cause is thus open, and its model, `governor.TestExportsSlowReadsFromAQuickDiskByAtMostAHalf`, is expected to fail again.

## What is left

Before release 0.5, read p99 reached 5.2 times its baseline, and 27 on a host that took CPU time away. In [the last eight nights](../cost-of-what-changed.md#pinned-nights-after-a-longer-warm-up) it was 0.7 to 1.8 times, and two of them passed. It followed the waits for a core, and one spike with whole rows is not explained.
Keeping history takes cores and disk however slowly partners download, and no export is refused for that. The governor also does not notice a disk that slows by under a millisecond.

**On nearly full cores the pin does the harm, so no pace is enough.** An experimental build changed the export nodes' pace every 4 s, with 1,200,000 rows and a warm-up of 30 s.
The figures are medians over seconds, from one night each, which we gave up after 36 s.

| | Baseline | All but stopped | 0.15 of a core | No limit |
|---|--:|--:|--:|--:|
| One disk: read p99, ms | 9.6 | 14.1 | 15.6 | 19.3 |
| One disk: an export node's sync, ms | 1.1 | 1.6 | 2.0 | 3.3 |
| Off the disk, 40 partners: read p99, ms | 2.5 | 6.6 | 14.7 | 8.0 |
| The same: idle storage cores, of 16 | 4.4 | 1.9 | 1.8 | 1.6 |
| The same: a storage node's mean reading, MB/s | 13 | 30 | 30 | 32 |

The host took 4% of the CPU in the second night, whose read p99 as a whole was 27 times its baseline. A control night on one disk went from 9.7 to 11.5 ms.

We also tried dropping history's files from the page cache as they are written. The host took 5 to 22% of the CPU in that night and its controls, whose baselines were 11 to 111 ms. They say nothing, and we did not keep the change.

**Can admission tell such a pin beforehand?** We ran pins alone at three loads, on 5 + 2 nodes with 1,200,000 rows, a warm-up of 25 s, a baseline of 10 s and a hold of 15 s. Each line is one run.

| Reads and writes a second, each | Storage cores busy before the pin, % | Read p99 against its baseline: the night, its worst 5 s, and afterwards | Verdict |
|--:|--:|---|---|
| 10,000 | 75 | 1.26, 1.56, 1.41 | failed |
| 10,000 | 69 | 1.33, 1.77, 1.60 | failed |
| 7,000 | 61 | 1.12 | passed |
| 7,000 | 53 | 1.05 | passed |
| 4,000 | 37 | 1.06 | passed |
| 4,000 | | 11.6 | void, as the host took CPU time away |

So the gates begin to fail at about two thirds, which agrees with the night above, at 71%, and with [others that pass](../cost-of-the-fixes-after-0.4.md) at about 62%.
**We did not build a refusal at that level.** The same load has given whole nights of 1.26 and of 27 times, so a rule would also refuse exports that keep the promise. Reads were still slow after these two pins, and with no control we cannot tell that from the baseline's own drift.
And the load does not pass as a rush of exports does, so a cluster that is always that busy would make no export, no scheduled instant and no backup. Refusing only once reads have slowed comes too late, since the first pin does the harm.
**Not tried:** keeping compactions' rests when only history makes the memtables fill fast. In these nights the rows alone fill them fast.

`store.TestAPinAddsAtMostAHalfToWhatTheStoreWrites` counts work, not latency. With the compactions that were put off, a pin made the store write 1.95 times as much. With [runs](../history-runs.md) it is 1.39, since that table is so small that writing history once adds that much.
