# The settlement night before release 0.6

## The problem

[On machines](where-the-time-goes.md#the-settlement-night-with-cheap-observers), 386 of 600 partners were in time, and the two export nodes that outlived the zone waited for their cores.
After the kill they sorted about 2.6 GB from scans, although each had a whole standing copy. In [a later night](where-the-time-goes.md#both-builds-on-the-same-machines) it was 3.3 GB, and nearly half of all that they sent each other in the first 50 s.

## The scans after the kill

**We had guessed that files were missing for want of disk. None was.** Each survivor had scanned about as much for a peer as it had sorted, and their goroutines were fetching stored rows from each other. So each was sorting sections that only the other observes.

A request for a slice's rows lists up to 128 sections that have one home. When that home fails, the request goes to the other observer of its first section. That node [went on to sort the further sections](saturated-tier.md#many-ranges), whether or not it observed them.
Hundreds of such requests were under way at the kill. **Now a node sorts a further section only if it observes it, or is its home** (`1e0a6016`). The asker takes the rest to their own homes, as it always did after a short answer.

| Option | Why not |
|---|---|
| The asker groups the sections again after a failure | It would miss a request that turns to the other observer because the home is slow. That made the few scans before the kill. |
| Only the home sorts further sections | A helper of a slow home would then answer for one section at a time. |

In the profiles from machines, sorting and scanning for those sections took 10% of the survivors' CPU, and sending the rows about 2% more. `export.TestEachSurvivorSortsOnlyTheSectionsThatItObserves` scanned 5,800 rows of 4,000 without the rule.

The small nights on this page had three export nodes on two cores of a machine whose load was 50 to 100, with their folders in memory. CPU is that of the export nodes, observing included, for each GB of text that they sent.
Slices of so small a table have short pieces, so **only the ratios carry over.**

    tidemark bench --dev 3 --export-nodes 3 --zones 3 --settlement --rows 2400000 --ranges 24 --partners 188 --writes 2000 --reads 200 \
        --wan=false --drop-every 0 --warmup 1s --baseline 6s --after 1s --slowest-baseline 5s --give-up-after 120s \
        --node-procs 1 --export-procs 2 --storage-cpus 28 --load-cpus 28 --partner-cpus 29 --export-cpus 30-31 --node-binary BUILD

| With `--kill-zone 1 --kill-after 4s --kill-for 20s`, in turn; the two survivors | `05bb1002` | With the rule |
|---|--:|--:|
| MB sorted | 291, 181, 140 | **4, 4, 4** |
| MB sent to peers | 594, 501, 452 | **335, 334, 336** |
| CPU seconds a GB | 22.5, 19.6, 18.9 | 17.3, 19.0, 18.5 |
| The longest wait, s | 13.7, 10.9, 9.8 | 9.9, 11.0, 10.6 |

The counts are sure. The CPU fell in all three pairs, but in two of them by less than the noise.

## The rest of the profile

These are shares of the survivors' CPU on machines, in samples that began at 10, 25 and 50 s.

| Work | Share | Could it go? |
|---|--:|---|
| Rendering slices | 24% | [Only with another design](saturated-tier.md#what-a-gigabyte-costs). No function has a sixth of it. |
| Scanning and rendering whole copies | 8% | No. |
| The sections above | 12% | It has gone. |
| Unpacking the standing copy's columns | 11% | With larger disks. These had 25 GB free for 13 GB of text, so the nodes [packed columns](standing-copy.md#rows-or-columns). |
| Following writes, and compacting | 10% | It was [cut to a quarter](observing-effects.md) before. |
| Reading and filtering rows | 6% | Partly, with longer files. |
| Answering partners | 4% | |

Clearing and copying memory took 9% there, across those lines, and 15% of a small night. So we tried three changes to spare buffers, each on top of the last, in two rounds of the small night without a kill.
Packing is the same code in all, so it serves as the unit.

| Build | CPU seconds a GB | All CPU over packing's | MB allocated | |
|---|--:|--:|--:|---|
| Before | 15.5, 17.4 | 3.45, 3.34 | 2,702, 2,713 | |
| A new buffer is not cleared | 15.4, 15.7 | 3.38, 3.37 | 2,686, 2,683 | Not kept. Its page faults only moved to the first copy. |
| A piece takes memory for its rows only once they have come | 15.6, 16.4 | 3.40, 3.38 | 2,665, 2,600 | Not kept. |
| A piece's frames and index, and a request's body, ask for spares of the length that they will need | 17.4, 15.3 | 3.38, 3.47 | **2,182, 2,165** | Kept (`a548e9ae`). They had asked for long spares and given back short ones, so each was made anew. |

**None of them saved CPU that we could measure.** The last saves a fifth of the allocation.

In the wide night, answering downloads takes 20% of the program's CPU, of which `sendfile` is 9%. Writes of more than 128 KiB might save up to 4%, but a live request can wait behind one, and we did not try them.
Reading the store's blocks takes 11%, and packing 16%. We changed nothing for that night.

## Three seeds

The seeds of [the one-machine night](passing-the-night.md) are 9321, 9322 and 9323, with its command unchanged. Those of [the reference night](one-machine.md#release-05-and-the-build-after-it) are 9521 to 9523. They were named here before they were run.

Release 0.5 took turns with `2fd8b398` and the three changes to spare buffers, under the newer bench, with the folders on a disk. The first three nights had one guest of 32 cores that ran nothing else, and the last three another.
These are all the nights, in their order. Pairs are the baseline and the night, and a p99 is infinite if over 1% of the requests failed.

| Build | Seed | Stolen from storage nodes, % | In time, of 200 | Longest and median wait, s | Last slice sized, s | Read p99, ms | Write p99, ms | Serving again, s | `commits` |
|---|--:|---|--:|---|--:|---|---|--:|---|
| 0.5 | 9321 | 0.8, 2.7 | **12** | 55.0, 27.8 | 27.3 | 101, 238 | 348, 5,833 | 3.5 | Passed |
| New | 9321 | 1.0, 5.6 | 200 | 35.8, 4.7 | 2.0 | 377, 214 | 5,407, 1,696 | **6.5** | Passed |
| 0.5 | 9322 | 6.3, 2.0 | **42** | 45.3, 12.4 | 26.1 | 134, 171 | 465, 1,098 | 2.6 | Passed |
| New | 9322 | 2.2, 23.0 | **160** | 44.7, 9.8 | 5.6 | 161, 5,800 | 4,162, ∞ | **12.0** | **Failed,** 95.0% |
| 0.5 | 9323 | 0, 3.0 | **31** | 48.0, 12.3 | 22.1 | 52, 196 | 197, 6,685 | 3.9 | **Failed,** 99.5% |
| New | 9323 | 0, 0.1 | 200 | 32.1, 5.1 | 2.4 | 2,040, 88 | ∞, 489 | 2.3 | **Failed,** 97.5% |

**Two seeds of three had every partner in time, so the target is missed again, and no night passed.** The host took 22% of the export nodes' cores in the one that missed, and it was not repeated. The worst partner of each class was late by 1 to 3 s.
All 2,400 copies and every read were right, and no write was lost. No baseline was quick enough to judge latency. The limit for serving again is 5 s, and the new build missed it in the two nights in which the host took most.
When the zone came back, write p99 rose to seconds in both builds. **The reference night was not run,** for lack of time on such a guest.

### The slow baseline again

**The new build's writes stalled as the load began, in all three nights, and release 0.5's in none.** With seed 9323 that alone failed `commits`, with nothing stolen and nearly three of the twelve storage cores idle.
[Earlier nights](passing-the-night.md#what-is-left) showed the same on a disk, and not in memory or with one observer.

Without live traffic, a node left its standing copies in the kernel's cache. In a night of a million rows, all 651 MiB of them were dirty as the load began, and none of the nodes' other 1,857 MiB.
At full size they are about 14 GB, and the kernel begins to write once a tenth of the 128 GB is dirty. So we infer that the load began just as that writing did, on the disk that the nine logs sync.

A node now hands each file to the disk as it is built, without waiting (`014989b8`). In the small night none was dirty then, and the load began after 12 s, against 13. That came after the nights above.
It has no test, since what the kernel does with that request depends on the file system.

The seeds for the build with that change are 9324, 9325 and 9326. They were named here before they were run.
There was time for only the first two, with `407da688`, which has other changes too, on a third guest. Release 0.5 did not run beside them.

| Seed | Stolen from storage nodes, % | In time, of 200 | Longest and median wait, s | Last slice sized, s | Read p99, ms | Write p99, ms | Serving again, s | `commits` |
|--:|---|--:|---|--:|---|---|--:|---|
| 9324 | 0, 0.1 | 200 | 34.9, 5.3 | 2.5 | 28, 67 | 120, 348 | 2.1 | Passed, 100% |
| 9325 | 0, 0.6 | 200 | 38.0, 5.4 | 2.3 | 26, 62 | 110, 383 | 2.5 | Passed, 100% |

**The stall was gone in both,** where it had come in three of three. That supports the inference, but the guest was another one, so it does not prove it. Every copy and read was right, and no write was lost.

**Both nights still failed, and only on lingering latency.** Read p99 was 4.3 and 9.7 times the baseline's in the 10 s after the cleanup. The rise begins in the window in which the zone comes back, 35 s after the last copy, and falls in the last window.
So we infer that it is the zone's catching up, which these short second baselines coincide with. Read p99 over the night was 2.4 times the baseline's in both, against a limit of 1.5, and that gate was void only because the second baseline was uneven.
While slices were rendered, its windows had 39 to 76 ms, and once they were done 9 to 40.

## Other shapes, many instants and a stale copy

Each is one small night of release 0.5 and then one of `a548e9ae`, beside a full run of the tests. Nothing was tuned on the shapes in italics, which had about 0.9 GB and 500 row writes a second. Every copy that finished was right.

| Night | Slowest export created, s | Median wait, s | Longest, s | CPU seconds a GB |
|---|--:|--:|--:|--:|
| The ledger | 10.3, 2.4 | 11.0, 3.6 | 16.8, 8.5 | 27, 15 |
| *`orders`* | 17.9, 2.0 | 9.7, 4.6 | 20.9, 15.9 | 43, 31 |
| *`features`* | 14.8, 8.5 | 10.3, 9.5 | 20.3, 19.0 | 38, 27 |
| *`articles`* | 13.7, 2.4 | 8.3, 4.9 | 18.4, 18.5 | 36, 28 |
| Forty partners over 40 s, each with its own instants, and uniform writes | 120, 1.0 | 96, 0.6 | Over 120, 3.4 | 277, 27 |
| A fifth of 1.2 million rows changed, which is nearly the stalest | 4.7, **9.4** | 6.7, **9.7** | 9.7, **14.0** | 31, 21 |
| The same again, with the new build first | 4.4, 2.2 | 5.5, 2.9 | 9.5, 5.7 | 32, 20 |

The untuned shapes save 22 to 30% of the CPU, where the ledger saves 45%, and `features` gains hardly any time. The stale night was repeated because a compiler had run on the new build's cores.
With forty partners, release 0.5 sorted 26 GB for a table of 0.9, and left 7 of 80 copies unfinished. The new build sorted 0.7 GB.

## 64,000 ranges

`BenchmarkScale` ran with `TIDEMARK_SCALE=24x64000+8` on `05bb1002`, on 32 cores that it shared with other work, at a load of 80 to 135. Each storage node had 8,000 replicas, four times the real night's, and each export node 16,000 observers, three times. It took about 18 GB.

| | Measured | Target |
|---|--:|--:|
| Splitting the table | 287 s | |
| Pin, three times | **16.7, 11.8, 14.6 s** | |
| Sizing a slice without a grant after each | **8.7, 16.7, 12.8 s** | 5 s with the pin |
| An idle node's share of a core: the median, the most, and the meta leader | **28%, 96%, 155%** | 5% |

**The target is missed by five times or more.** On so full a machine the times are only upper bounds, but the CPU shows two costs that grow with the ranges.

- **Leaders had not evened out six minutes after the split.** Nodes led 648 to 4,002 ranges, where an even share is 2,667. A plan moves at most 16, and the meta leader spent a third of a core on making plans.
  The benchmark waits for that, so it would have timed out. We ran its later steps against the same cluster from a second process, and stopped during the first whole export.
- **An export node took two thirds of a core,** over half of it in the loop that goes through all observers ten times a second, mostly to choose their sources. It could choose again only when the map or a node's liveness changes. That was not built.

## The known issues

The marked tests of [small-slice-stalls](bugs/small-slice-stalls.md#what-is-left), [late-slices](bugs/late-slices.md#what-is-left) and [admitted-exports-expire](bugs/admitted-exports-expire.md#what-no-rule-can-save) all still fail, and we found no small rule for any.
The first two are slices without a standing copy, which cannot have a length or their rows before the whole table is scanned. The third needs more bytes than the pace delivers.
