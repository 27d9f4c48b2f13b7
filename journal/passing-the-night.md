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
