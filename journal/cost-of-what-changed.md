# Paying only for what changed, measured together

[Patches](patches.md), [undo records](undo-records.md), [history's runs](history-runs.md), [the beat](one-beat.md), [the standing copy](standing-copy.md) and [the second observer](second-observer.md) were each measured alone.
Here `9b19f41c`, which has them all, takes turns with release 0.5 (`027a84c0`) on a 32-core AMD EPYC guest that ran nothing else. Both had the new bench. The seeds were named beforehand, and every run is here, in its order.

## A pin on a table that is larger than memory

    scripts/pin-night ./wrapper --seed 9101 --warmup 40 --baseline 25 --hold 120 --after 5

The wrapper runs the new build for `bench`, and the build under test for anything else. Work is for one row write on one replica, and pairs are before the pin and under it. Every answer was right.

| Build | Seed | Store KB | In the pin's last 30 s | CPU µs | Read p99, ms | Ratio | Write p99, ms | Stolen, % | Verdict |
|---|--:|---|--:|---|---|--:|---|---|---|
| 0.5 | 9101 | 13.85, 12.66 | 15.4 | 513, 532 | 5.1, 8.8 | 1.71 | 29, 51 | 0.3, 0 | Failed |
| New | 9101 | 0.30, 0.72 | 0.90 | 335, 374 | 3.9, 2.9 | 0.75 | 11, 11 | 0, 0 | Void |
| 0.5 | 9102 | 14.56, 12.55 | 15.3 | 514, 502 | 5.4, 7.4 | 1.38 | 25, 32 | 0, 0 | Failed |
| New | 9102 | 0.30, 0.72 | 0.91 | 343, 371 | 3.0, 4.4 | 1.49 | 11, 12 | 0, 0 | Failed |
| 0.5 | 9103 | 13.97, 12.91 | 15.7 | 516, 506 | 5.2, 6.6 | 1.27 | 28, 30 | 0, 0 | Failed |
| New | 9103 | 0.30, 0.72 | 0.90 | 344, 365 | 3.0, 4.6 | 1.57 | 11, 12 | 0, 0 | Void |

The store writes an eighteenth of what it did, which is within the target of 1.5 KB. But the figure was still rising, and was 1.3 in the 5 s after the release, so these runs do not show a steady state.

**The targets for reads are missed.** They are 1.1 times the baseline under a pin and never over 1.5, and without a pin 0.45 of release 0.5's p99, where these runs have 0.55 to 0.75.
The new build's windows of 5 s wander between 2.2 and 5.2 ms before the pin, and up to 6.1 under it, so a baseline of 25 s largely decides the ratio. We did not find what moves them.
The pin adds 6 to 12% to the CPU, and the script allows 5%, so it exited with 1 in all six runs. `--mix update=100` was not run.

### A control night

We later ran one pinned night and one with `--control`, on another such guest: `--seed 9301 --warmup 40 --baseline 30 --hold 80 --after 5`. That build also timed each lookup and each read of a file. Pairs are the baseline and the night, and every answer was right.

| | Pinned | Control |
|---|--:|--:|
| CPU time that the host took, % | 7.1, 6.7 | 5.7, 5.3 |
| Read p99, ms | 15.3, 10.7 | 13.1, 11.8 |
| Its least and most in 5 s of the night, ms | 3.0 to 19.3 | 2.9 to 18.6 |
| CPU µs for a write | 384, 415 | 388, 396 |
| Store KB for a write | 0.25, 0.71 | 0.25, 0.40 |
| KB read from the disk for a write | 4.4, 5.4 | 4.4, 5.1 |
| Reads of files for a lookup, in the night | 1.2 to 1.5 | 1.2 to 1.4 |
| Collections a second on a node, in the night | 1.6 to 1.7 | 1.5 to 1.6 |

**The host spoiled both, so they neither show nor refute a ratio of 1.1.** They do show what moves the windows there. Read p99 rose and fell with the p99 of one read of a file, from 0.7 to 3.7 ms, and with the time that goroutines waited for a thread, from 0.8 to 2.7 ms.
It did so without a pin too, and in windows with no compaction. In the quietest windows it was about 3 ms, with or without the pin.

The counts are firmer. Beyond the control's drift, a pin adds about 6% to the CPU, 0.3 KB to the writing and 6% to the reading. The rest of the growth comes as patches settle in more levels.
So the earlier ratios of 0.75 to 1.57 may well be the machine's, but five quiet nights are still needed to say so. We found no cause in the store to remove, and none for the miss without a pin: a lookup's p99 is 0.9 ms of those 3.

## Cold reads, narrow rows and old instants

These are three alternating pairs of short nights, with everything on four cores of a busy guest, so the times are rough. The new build has [reading ahead](reading-ahead.md). The stores' files were dropped from the kernel's cache every second.

    tidemark bench --dev 3 --memory-limit 512MiB --rows 200000 --width 1667 --skew 0 --reads 1500 --writes 2000 --partners 1 --drops 0 \
        --hold 8s --warmup 2s --baseline 10s --after 5s --seed 91 --node-binary BUILD

The seeds were 91 to 93, and the narrow table has `--rows 500000 --width 240`. Every answer was right. Only three of the twelve nights passed: the others were void, or failed a gate of latency, with both builds.

| | Wide, 0.5 | Wide, new | Narrow, 0.5 | Narrow, new |
|---|---|---|---|---|
| Baseline's read p50, ms | 0.70, 0.76, 0.75 | 0.65, 0.61, 0.63 | 0.43, 0.40, 0.39 | 0.38, 0.42, 0.43 |
| Its read p99 | 3.4, 4.2, 5.1 | 3.5, 2.8, 2.8 | 1.8, 1.6, 1.5 | **3.3, 1.9, 1.8** |
| Its write p99 | 12, 15, 16 | 13, 12, 10 | 8.5, 8.2, 6.6 | **10.9, 8.5, 10.4** |
| Its storage cores | 2.16, 2.22, 2.08 | 2.10, 2.07, 2.06 | 1.70, 1.66, 1.62 | 1.58, 1.77, 1.71 |
| The night's read p99, ms | 5.5, 8.5, 5.2 | 4.1, 4.5, 5.3 | 2.3, 2.2, 2.2 | 3.2, 2.0, 2.3 |
| The wait for the copy, with the hold, s | 22.0, 28.9, 23.0 | 23.6, 22.2, 23.7 | 12.2, 12.9, 11.9 | 11.8, 12.4, 11.8 |

Cold reads of wide rows are no slower, and nor are the exports, though their instants were only 8 s old and the governor paced them.
**With narrow rows, the baseline's p99 was higher in all three pairs.** The host took more CPU time from the new build in two of them, and [on a quiet machine it was not](one-machine.md#narrow-rows-are-no-slower).

## The settlement night

    tidemark bench --dev 9 --export-nodes 3 --zones 3 --settlement --kill-zone 1 --kill-after 15s --kill-for 1m \
        --node-procs 2 --storage-cpus 0-11 --export-cpus 12-21 --load-cpus 22-25 --partner-cpus 26-31 \
        --baseline 10s --after 10s --give-up-after 90s --seed 9201 --node-binary BUILD

Pairs are the baseline and the night. A p99 is infinite if over 1% of the requests failed.

| Build | Seed | In time, of 200 | Longest and median wait, s | Read p99, ms | Write p99, ms | Baseline's median write, ms | Serving again, s | `commits` | Right copies, of 400 | Stolen, % |
|---|--:|--:|---|---|---|--:|--:|---|--:|---|
| 0.5 | 9201 | 0 | Over 90, 57 | 7,406, ∞ | ∞, ∞ | 8,651 | 13.1 | Failed, 41% | 388 by 90 s | 27, 26 |
| New | 9201 | 33 | 61, 23 | 170, 199 | 3,211, 4,391 | 315 | 5.6 | Failed, 99.5% | 400 | 12, 11 |
| 0.5 | 9202 | 12 | 55, 27 | 157, 230 | 557, 7,176 | 198 | 8.8 | Passed | 400 | 0.2, 1.3 |
| New | 9202 | 148 | 51, 20 | 2,114, 94 | ∞, 6,324 | 5,177 | 2.5 | Failed, 98.3% | 400 | 0, 1.2 |
| 0.5 | 9203 | 50 | 42, 13 | 50, 121 | 151, 410 | 65 | 3.1 | Passed | 400 | 0, 0.2 |

**Every night failed,** and the target of 200 in time within 40 s is missed. No write was lost, and every read was right.
The new build's third night was not run, for lack of time, and nor were nights without `--node-procs`. The host spoiled the first pair. So there is one fair pair, and it proves no gain: release 0.5's last night had the shortest waits of all.
A partner that still waits when the zone dies gets 10 s more, so a slower night can have more partners in time.

**The new build failed `commits` in both nights, and we do not know why.** The gate judges each phase, and the table has the share over all of them. With seed 9201 over 1% failed in the second baseline, and with 9202 in the first.
That baseline had no stolen time, no exports and no fault, and its median write took 5.2 s, with 9.3 of the 12 storage cores busy. It began 10 s after the table was loaded.
The disk is one suspect, since the second observers and the first standing copies add to what twelve nodes write to it just then. That is a guess, and it may be a regression.
The export nodes also used 8.7 and 9.2 cores after the night, against 4.9 to 5.5 in release 0.5. The next runs should try `--observers 1` and a longer warm-up, and record the disk's waits.

## Pinned nights with downloads

Six nights are declared: seeds 9521, 9523 and 9525 in the default mix, and 9522, 9524 and 9526 with `--mix update=100`, in the order of their seeds.
No night was to begin more than 21 minutes after the first, so the sixth did not run. The build was `f3500235`, on such a guest. Four partners held the instant for 120 s and then downloaded it.

    scripts/pin-night ./tidemark --seed 9521 --warmup 40 --baseline 40 --hold 120 --after 10 --download -- --partners 4

Every answer was right. Pairs are the baseline and the night, but for the work, whose second figure covers only the hold.

| Mix | Seed | Read p99, ms | Ratios: night, 30 s, 5 s | Second baseline's, ms | Write p99, ms | Store KB | CPU µs | Download, s | Stolen, % | Verdict |
|---|--:|---|---|--:|---|---|---|--:|---|---|
| Default | 9521 | 3.0, 3.5 | 1.16, **1.67, 2.02** | 4.3 | 12, 14 | 0.29, 0.82 | 396, 408 | 12.7 | 0.1, 0.2 | Failed |
| Whole rows | 9522 | 7.5, 10.3 | 1.38, **1.81, 1.77** | 7.9 | 33, 47 | 11.8, 12.0 | 564, 566 | 13.3 | 0.3, 0.1 | Void |
| Default | 9523 | 4.8, 3.2 | 0.69, 0.78, 0.79 | 3.9 | 12, 13 | 0.28, 0.86 | 389, 427 | 11.4 | 0, 0.1 | Passed |
| Whole rows | 9524 | 6.3, 9.6 | **1.52, 1.90, 1.71** | 7.5 | 35, 42 | 14.7, 13.1 | 540, 573 | 12.4 | 0, 0 | Failed |
| Default | 9525 | 2.3, 4.5 | **1.95, 2.20, 2.56** | 5.4 | 10, 12 | 0.29, 0.81 | 353, 379 | 10.3 | 0, 0 | Failed |

**One night of five passed, so the promise on reads is still not kept for such a table.** The host took almost nothing, so stolen CPU time is no excuse here. The night that passed had the slowest baseline of its mix.

- **In the default mix, windows of 5 s move between about 2.5 to 3 ms and about 5 ms, with or without a pin.** Seed 9523 had the high level in its baseline, and 9525 in its warm-up and for half of its hold. The holds of 9521 and 9523 stayed at 2.6 to 4.1. We have not found what moves it.
- **The downloads had the worst windows** in all three of those nights: 6.7, 4.5 and 6.3 ms. With seed 9521 they alone broke the gates of the night.
- **With whole rows the pin adds nothing that we can see to the writing,** which is 12 to 15 KB with or without it. Read p99 climbs from 3 to 5 ms in the warm-up to 6 to 14 in the hold, and the storage nodes use 10 of their 12 cores. We took that for compactions that fall behind anyway, but the control below speaks against it.
- **The baselines were not steady.** In the default mix the nodes wrote 8.6 to 8.8 KB in all for a write in the baseline, and 1.6 in the hold, though the store's share rose. So something else, perhaps the log's first segments, was still being written after a warm-up of 40 s. The script's default is 70 s.

Two control nights, declared after those, ran on another such guest with `--control --hold 130`. They took the seeds of each mix's worst night, and held no instant.

| Mix | Seed | Read p99, ms | Ratios: night, 30 s, 5 s | Second baseline's, ms | Write p99, ms | Store KB | CPU µs | Stolen, % | Verdict |
|---|--:|---|---|--:|---|---|---|---|---|
| Default | 9525 | 2.4, 3.0 | 1.25, **1.57, 1.89** | 3.7 | 10, 11 | 0.29, 0.41 | 335, 353 | 0, 0 | Void |
| Whole rows | 9524 | 7.5, 7.0 | 0.93, 0.99, 0.79 | 6.3 | 37, 35 | 13.8, 14.7 | 557, 546 | 0.1, 0 | Void |

**The default mix misses the gates with no pin at all.** Its reads drift up while patches settle in more levels, so after this warm-up the nights cannot separate the pin's cost from the drift.
**With whole rows the control is flat, so there the pin and its downloads probably do cost the 1.4 to 1.5 times.** Each is one night. The next should warm up for several minutes, and record each window's compactions and reads of files.

## Pinned nights after a longer warm-up

Six nights are declared, in the order of their seeds: 9601, 9603 and 9605 in the default mix, and 9602, 9604 and 9606 with `--mix update=100`. The nodes' code is that of `05bb1002`.
They run in pairs, each pair on a fresh guest. If a pair shows a cause that we then remove, the rest do not run, and we declare new ones.

    scripts/pin-night ./tidemark --seed 9601 --warmup 150 --baseline 90 --hold 120 --after 20 --download -- --partners 4

After the first pair we declared two more, 9607 in the default mix and 9608 with whole rows, and ran the remaining six in threes.

Every answer was right, and the host took at most 0.1% of the CPU. Pairs are the baseline and the night, but for the work, whose second figure covers only the hold. The downloads took 10 to 13 s, and the cleanup under 4.

| Mix | Seed | Read p99, ms | Ratios: night, 30 s, 5 s | Worst 5 s, over the whole baseline | Second baseline's, ms | Write p99, ms | Store KB | CPU µs | Verdict |
|---|--:|---|---|--:|--:|---|---|---|---|
| Default | 9601 | 3.0, 3.4 | 1.12, 1.25, 1.35 | 1.77 | 3.1 | 12, 13 | 0.47, 1.09 | 366, 387 | Passed |
| Whole rows | 9602 | 14.5, 9.7 | 0.67, 0.86, 0.41 | 1.51 | 9.5 | 93, 47 | 13.4, 13.3 | 534, 549 | Void |
| Default | 9603 | 4.0, 4.0 | 1.00, 1.18, 0.90 | 1.42 | 4.9 | 14, 14 | 0.47, 1.04 | 397, 405 | Void |
| Whole rows | 9604 | 7.8, 9.3 | 1.19, 1.46, **5.12** | 6.14 | 7.1 | 35, 41 | 13.9, 13.9 | 556, 559 | Failed |
| Default | 9605 | 2.9, 5.0 | **1.71, 2.04, 1.66** | 2.31 | 3.1 | 12, 13 | 0.48, 1.05 | 376, 393 | Failed |
| Whole rows | 9606 | 14.9, 27.3 | **1.83, 2.46, 2.08** | 3.33 | 18.2 | 66, 129 | 10.5, 11.8 | 581, 597 | Void |
| Default | 9607 | 6.2, 5.3 | 0.86, 1.00, 0.90 | 1.31 | 5.5 | 23, 20 | 0.49, 1.05 | 451, 441 | Void |
| Whole rows | 9608 | 8.1, 8.4 | 1.04, 1.35, 1.48 | 1.87 | 7.1 | 38, 35 | 14.3, 12.9 | 548, 549 | Passed |

**Two nights of eight passed, one in each mix, so the promise is not proved.** Two failed, and four were void for an uneven baseline. One of those four also missed the gates of reads and of writes.
No baseline was even enough for the gate `peak` to apply. The baselines of 90 s and 20 s are shorter than the method asks. We changed no code between the nights.

### What moves read p99

For the last three nights, a sampler on a spare core read the nodes' metrics and the kernel's counters every 1.5 s. Small probes on three sets of cores slept for 2 ms, and then timed a fixed loop.
We ranked every signal against read p99 over the windows of 5 s. Each cell has the rank correlation, and then the means in the quickest and in the slowest quarter of the windows.

| | Default, 9607 | Whole rows, 9606 | Whole rows, 9608 |
|---|---|---|---|
| Read p99, ms | 3.2 to 7.8 | 8.9 to 29.8 | 5.6 to 9.9 |
| Storage nodes' threads that wait for a core | 0.82: 3.5 to 5.0 | 0.96: 10.6 to 18.8 | 0.87: 7.4 to 11.4 |
| Their busy cores, of 12 | 0.80: 6.9 to 8.4 | 0.90: 10.0 to 10.9 | 0.75: 9.4 to 10.1 |
| The fixed loop on their cores, µs | 0.84: 18 to 28 | Not kept | Not kept |
| That loop on cores with no other work, µs | 0.50: 14 to 17 | 0.33: 16 to 19 | 0.43: 14 to 17 |
| A read of the disk, ms | 0.55: 0.10 to 0.13 | 0.75: 0.35 to 0.82 | 0.73: 0.25 to 0.40 |
| Collections a second, on all three | 0.00: 7.1 to 7.0 | 0.71: 9.4 to 12.2 | 0.14: 9.8 to 10.3 |

- **In the default mix, read p99 followed the speed of the cores.** Under the same load, a fixed loop took half as long again in the slow windows, and the nodes needed a fifth more CPU. The worst window, of 12.4 ms, came in the warm-up.
  So stolen time near zero does not show a quiet host, as we had assumed. We take the cause to be other guests on the same physical cores, which we cannot see.
- **The failure of seed 9605 looks the same, but had no probes.** Read p99 stood at 5 to 6 ms for 55 s in the middle of the hold, and fell again while the pin was still held. The disk's reads stayed at 0.1 ms, and the store wrote what it did with seed 9603.
- **Whole rows leave too few cores to spare.** Compactions write 200 to 300 MB a second with or without a pin, and reads queue for a core. The disk varies too: in the baseline of seed 9602, its reads went from 0.3 to 1.4 ms while the nodes wrote less.
  On cores that full, the pin's few percent of CPU may well matter. These are correlations, and do not separate it from the host.
- **One spike is not explained, and may be ours.** In three of the four nights with whole rows, the worst window was the hold's last, just before the downloads: 22, 48 and 50 ms. It alone failed seed 9604.
  With seed 9606, only the kernel's compaction of memory stood out in that window. We found no timer that falls due then. The next night should trace the nodes there.

| The other targets | Target | Measured |
|---|--:|---|
| Read p99 under a pin, over the whole night | 1.1 | 0.67 to **1.83**, with a median of 1.08 |
| Read p99 without a pin, against release 0.5's | 0.45 | **0.55 to 1.2**, from 2.9 to 6.2 ms here and its 5.1 to 5.4 on another guest. The quick windows of 2.5 to 3 ms would still miss. |
| What a pin adds to the writing, with whole rows | 8% | −1, 0, **12** and −10%. Compactions seem to set that rate, so they may have put some work off. |

### The store's writing, once steady

A warm-up of 150 s writes each row only 0.6 times. So one node, with no memory cgroup and 200 reads a second, took the default mix for 25 minutes before a pin of 5. It had three cores of a busy guest, so only its bytes count.

    scripts/pin-night ./tidemark --nodes 1 --seed 9611 --reads 200 --warmup 1200 --baseline 300 --hold 300 --after 30 --cgroup-mib 0 --cpus 16-18/16-18/16-18/16-18

| Minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30, pinned |
|---|--:|--:|--:|--:|--:|--:|
| Store KB for a row write | 0.43 | 0.69 | 0.77 | 0.79 | 0.84 | 1.29 |

So the writing all but levels off after about two writes a row, and **the target of 1.5 KB under a pin is met** in this one run. After 235 s of the pin, history's files had 78 MB, or 55 bytes for each row write.
By [the arithmetic for production's night](undo-records.md#productions-night) that is 8.4 GB on a node, where the target is 20.
