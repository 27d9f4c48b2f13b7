# Every partner in time on one machine

## The problem

At `3411b207` [the settlement night](cost-of-what-changed.md#the-settlement-night) had 33 and 148 of 200 partners in time. Both nights also failed the gate `commits`. In one of them the first baseline's median write took 5.2 s, with no stolen time, no exports and no fault.

    tidemark bench --dev 9 --export-nodes 3 --zones 3 --settlement --kill-zone 1 --kill-after 15s --kill-for 1m \
        --node-procs 2 --storage-cpus 0-11 --export-cpus 12-21 --load-cpus 22-25 --partner-cpus 26-31 \
        --baseline 10s --after 10s --give-up-after 90s --seed N

All runs here were on 32-core AMD EPYC guests that ran nothing else. A script read `/proc` and the nodes' metrics every 5 s, and took profiles. **Each row of a table is one run.** Some had their folders in memory, and say so.

## The slow baseline

**The 5.2 s did not come again with the same seed.** A milder form did. These are the first 20 s of the live load, with means at the nodes.

| Build, seed 9202 | Write, ms, in each 5 s | Sync of the log, ms | Export nodes write, MB/s | Their cores |
|---|---|---|---|---|
| 0.5 | 110, 76, 73, 99 | 1.3 to 1.5 | 0 | 1.6 |
| `3411b207` | 220, 182, 79, 61 | 3.5, 2.2, 1.8, 1.6 | 214 to 302 | 6.2 to 7.1 |
| The same, with 3 to 9% stolen | 116, 115, 99, 87 | 3.0 to 4.8 | 265, then 52 to 65 | 5.5, then 3.3 |
| With `--observers 1` | 74, 49, 46, 64 | 1.0 to 1.3 | 90, then 0 | 2.5, then 1.6 |
| `3411b207`, in memory | 58, 41, 35, 45 | | | 8.5, 9.1, 3.6, 2.5 |

Two jobs that follow a load ran in the warm-up and the baseline, and neither was over when the night began.

- **The first standing copies** were written to the disk that the nine logs share. Grants call for them, and the bench began its load as soon as the partners had their keys.
- **The storage nodes filled their row caches.** That began only at the first miss, and then took a compaction's rests. It was still 9% of their CPU 25 s later, and a write to a shard spoils what is being read for it.

These nodes have little to spare, so a small loss becomes a long queue. In a later run the host took 23 to 31% of the CPU, and the baseline's write p99 was 8.7 s, with 2,972 writes refused.
We infer that a slower disk did the same in that night. That is not shown, since nobody recorded its disk.

A node now fills its cache once imports have paused for a second, and a standing copy goes to a shared disk [one step at a time](standing-copy.md). The bench waits for both, as it already did for compactions and seeds.
**That wait favours the night in one way:** its standing copies are complete, where some were not. It also makes the baseline quicker, and so the ratios to it stricter.

## Where the night's time went

Each cell is when half, 90% and the last of the partners had got that far, in seconds from their requests. First bytes count from the night's start, which is up to 1 s earlier. This is `3411b207` on a disk, with 179 in time.

| Partners | Deadline | Sized | First piece | Done |
|---|--:|---|---|---|
| 94 far | About 11 | 10.1, 11.1, 13.0 | 13.5, 14.7, 16.9 | 16.7, 18.2, 21.0 |
| 84 mid | 11 to 14 | 10.7, 16.2, 18.1 | 14.9, 18.2, 19.1 | 17.9, 21.0, 23.2 |
| 10 near | 11 and more | 16.3, 18.5, 19.1 | 18.3, 20.0, 20.0 | 22.7, 29.8, 29.8 |
| 12 whole copies | Over 60 | 0.8 | 1.4 | 49.6, 50.1, 50.7 |

Most of those were in time only because they still waited when the zone died, which earns 10 s more. In memory the same build was quicker, and had 146 in time.

**The export nodes' ten cores were full for the first 30 s.** In the first 9 s, folding took 24%, filtering 21%, observing 20% and rendering 13%. Small slices go first, so the whole copies hardly moved for 22 s.
After that the partners' six cores were the limit, at 5.3 to 5.8 busy. So the night is the slices' CPU over ten cores, and then most of the 20 s that a whole copy needs of its link.

Folding and filtering went with [the standing copy's log](standing-copy.md). That left observing, at 2.1 to 3.3 of the ten cores.

## Observers make way for partners

This was removed once [following writes had become cheap](observing-effects.md).

No partner needs an entry that follows its instant. So while an export is live, and the node's work for exports leaves under a tenth of its cores idle, its observers put off applying what they fetch.

| Option | Why, or why not |
|---|---|
| Make applying cheaper | A third of it is lookups of rows that the cache lacks, and the rest has no large part. It was not tried. |
| Stop fetching | The voters' logs would move on, and an observer that falls behind them is seeded again, in the night. It was not built. |
| **Fetch, and keep the entries in memory** | It needs no more of any log. |

The delay grows with the clock, to 20 s at most, and shrinks three times as fast once cores are idle. An observer keeps at most 1 MiB, which is about half a second's work, and a node 64 MiB.
A scan that lacks its pin has the observer apply everything at once. So does the loss of all voters, or a range map that differs from the observers, since a range that has split off fetches nothing until the split is applied.

**This moves work, and saves none.** It helps the rush at an instant, when the deadlines are shortest. A night of hours gains only its first 20 s.

| In memory, seed 9203, with the new bench | In time | Longest, s | Mid partners done, s | Near slices done, s | Baseline's mean write, ms | Stolen in the night, % |
|---|--:|--:|---|---|--:|--:|
| `c4f0600e`, which has the log | 195 | 42.7 | 9.5, 12.9, 14.2 | 16.8, 24.4, 24.4 | 46 to 52 | 2 to 8 |
| With the backlog and the early cache | 200 | 36.2 | 6.9, 9.4, 11.1 | 9.9, 18.0, 18.0 | 20 to 30 | 0 to 5 |

That is one pair, and the first lost more to the host, so it overstates the gain. The two changes were not run apart. The early cache acts on the storage nodes, which went from 10.4 busy cores to 9.7.
The backlog acts on the export nodes, where observing left the top of the profile, and the lag reached 16 s. A third night, on a disk and with 23 to 31% stolen until 5 s into the night, had 157 in time and took 41.8 s.

## Creating exports

Under the full load, in three rushes, the longest of 400 requests for exports of one snapshot took 0.05, 0.14 and 0.07 s. They were sent within a second. The target is 0.5 s, and the snapshot itself took 0.6 s.
The 25 to 32 s that the bench had reported for the slowest export was the sizing of a large slice, which it counts as creating.

We had also suspected the heartbeats' catalog and the meta leader's work for exports. Heartbeats already carry only what has changed, and neither is among the top 24 functions of the storage nodes' profile.

## Three seeds

The seeds are 9301, 9302 and 9303, with the command above and the folders on a disk. They were named here before they were run.
The build is `b95347bf`. **The host took much of the CPU in all three, and none passed.** They were not repeated.

| Seed | Stolen until the last copy, % in each 5 s | In time | Longest, s | Last sized, s | Far partners done, s | Serving again, s | Baseline's read and write p99, ms | `commits` |
|--:|---|--:|--:|---|---|--:|---|---|
| 9301 | 48 to 62 | **0** | **80.8** | 54 | 26.2, 29.4, 49.1 | 20.2 | Over 1% failed | **Failed** |
| 9302 | 8 to 45 | **194** | **51.7** | 5.3 | 9.2, 10.3, 11.4 | 14.2 | 202, and over 1% failed | **Failed** |
| 9303 | 0 to 16 | **195** | **40.2** | 3.5 | 7.7, 8.5, 12.2 | 3.9 | 32, 158 | Passed |

In each, all 400 copies and every read were right, and no write was lost. The voters scanned nothing for exports, except in the first.
The late partners of the last two were nine near slices, one mid and one far. The worst in each class missed by up to about 3 s.

## What is left

- **The target was met once, in memory, on a quiet host and with a seed that was not named.** There is little margin: the closest partner had about 2 s to spare.
- **The smaller near slices are last for their deadlines.** Their quick links earn them only 11 or 12 s, and the nodes render the smallest slices first, without knowing anybody's link. From 7 to 14 s, rendering takes two thirds of the export nodes' CPU, and packing strings 36%.
- **The whole copies end on the partners' cores,** at 5.6 to 5.9 of six. Decoding is most of that. The bench's own hash was a tenth, and now takes 42 ns a line where it took 68.
- **A far partner needs about 4 s after its slices are sized.** It takes its tables in turn, and for each needs a list, a request and its stripes, at 240 ms a round trip. We did not try to shorten that.
- **No night has passed the gates on latency.** In the quiet one, read p99 was 12 to 17 ms in the baseline's windows, and 15 to 24 in the night's, but for the exempt one and one of 75 that we cannot explain.
  It was then 138 and 110 ms when the zone came back, and the gates count those windows. We infer that the returning nodes apply a minute's writes on the cores that the others are using.
- **On a disk, writes can be slow as the load begins.** With seed 9303 they took 617 and 142 ms in the first two windows, with nothing stolen, no standing copy to build and four of the twelve cores idle in the first. Reads took 20 and 12 ms.
  In memory the same windows take 25 to 32 ms. So the two jobs above are not the whole cause of the slow baseline. We suspect the syncs, but these runs did not record the disk.

### Export nodes on the storage nodes' cores

This is unchanged. One night had 3 + 3 nodes, the load and 200 partners on the same four cores of a busy machine, with 400,000 rows, and 1,000 reads and 1,000 row writes a second.
It had 81 partners in time, the longest wait was 18 s, and read p99 was 6.5 times the baseline's 1.9 ms.

Each export node's pace was at its floor of 0.05 cores for the first 10 s. But together they used 0.8 cores more than before the night, where they were charged for 0.15. The partners used 0.3 more, and the storage nodes 0.2.
So the floor alone is over twice the allowance, the pace cannot fall further, and the night is both slow and harmful. We infer that the costs by the byte are far too low for slices this small.
Charging the measured CPU would protect the reads, and would lengthen the wait. It was not built.

### Many instants

A backlog could hold up a later instant. One small night had 3 + 3 nodes on four cores, 60 partners who began over 15 s and took 81 instants, and a zone killed.
The lag reached 4 s, the voters scanned nothing, no observer was seeded again, and all 120 copies were right and in time.

### Not run

Nights without `--node-procs`, other shapes of table, a standing copy at its stalest, and [64,000 ranges](scale.md#pinning-and-sizing-64000-ranges). [A later entry](last-settlement.md) has all but the first.
