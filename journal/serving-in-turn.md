# Serving exports in turn

## Problem

On a small cluster whose pace was slow, forty admitted exports ran into the disk budget together, and none finished. [Downloads already gave way](bugs/admitted-exports-expire.md#the-second-fix) when they would miss their leases, but a lease was the only deadline that counted.

We showed it on one node that shared a core with a busy loop, point reads and 450 row writes a second. Forty downloads by curl each wanted 100 MB, with leases of ten minutes. Their old versions reached a budget after 120 s.
In four runs, each download had the same 32 to 55 MB by then, and none finished.

## A budget as a deadline

The meta leader knows what each export holds, and how full each node's budget is. The hard part is that history does not grow in a line. It slows as writes return to the same rows, and falls as clients confirm.
A wrong guess also makes itself true, since a download that yields releases nothing.

We compared rules in a model of forty equal downloads that take 4,000 s together, with three shapes of growth. With equal shares, all forty finish if the peak is within the budget, and none otherwise.

| Rule for clients that confirm | Peak at 95% of the budget | Peak at 105 to 120% |
|---|--:|--:|
| From half full, if a parabola through the present growth and progress reaches the budget | **5** in two shapes | 4 in the one case that was run |
| The same, if it passes 1.25 times the budget | 40 | **0** in five cases of nine |
| The same, if it passes the budget by half of the room that is left. This was chosen. | 40 | 1 to 4 |

Few are saved there, because serving in turn keeps nearly the whole table's history. Where nothing is released, as with curl or a named snapshot, a wrong guess costs no history. The budget then counts from a quarter full.

| The budget lasts | Finish if it counts from a half | From a quarter, which was chosen | From a tenth | At best |
|--:|--:|--:|--:|--:|
| 3,500 s | 26 | 30 | 31 | 35 |
| 2,000 s | 9 | 12 | 14 | 20 |
| 900 s | 3 | 4 | 5 | 9 |

Clients that confirm must wait for the half: from a quarter, a night with skewed keys and a peak of 99% finished 5.

Two faults showed only once the model confirmed every 15 s and released whole sections, as `pull` does. We had measured growth over 10 s, in which one section's release is several times the growth. It is now measured over 15% of the export's life.
And an export that was ahead held little, so it seemed safe, although it ends with its instant. The nodes' budget is now judged for each instant.

## How many go first

All that could finish in 90% of their time used to go first together. That is best in a model with a steady pace, where it saves 32 of 40 at 60% of the pace, against 27 now. But they then finish together, so a small error loses them all.
On the real node they reached 78 and 83 MB, and none finished. Now only as many go first as can finish in a quarter of their time, and each later verdict adds more.
A half saves 30 in the model, and was used for the table above, whose chosen column is now 28, 12 and 4. It failed on the real node, as shown below.

Each download that yields had a sixteenth of a share, so 39 of them took 71% of the pace from one that did not. Together they now take a fifth at most. In the model, at a tenth of the pace, 3 of 40 finish where 1 did.

Exports with parts were left out, since a reader of some columns takes an unknown fraction. They now count once their client confirms a part. A shard's parts are spread over the file, so its confirmed offset shows its progress too. That was tested only with made-up reports.

## On a real node

Each figure is one run, on a machine whose other jobs moved the pace between 11 and 18 MB/s.

| Of forty, finished | Their own `storage_budget_bytes` of 55 MB | `--export-disk-bytes` of 60 MB | A named snapshot of two tables, and 240 MB |
|---|--:|--:|--:|
| Before | 0, 0 | 0, 0 | 0 |
| The budget as a deadline, from half full | 0, 0 | 0, 0 | |
| With half of the time for a turn | 3 | 0 | |
| And from a quarter full | 9 | 8 | |
| With growth measured over longer | 8, 6 | **0, 0, 0** | **0**, 2 |
| **With a quarter of the time for a turn, as now** | 7 | 3, 3 | 5 |

In the runs that are in bold, the first downloads had 92 to 95 of their 97 MiB at the end. In one that we traced, the deadline was forecast 5 to 9 s too late, and the node sent about a third less once it served in turn.
History leaves the cache little room there, so we infer that the downloads no longer shared their rendering. A larger budget did not help, and a shorter turn did. The pace would have covered 14 to 20 copies.

## What is left

- Exports are admitted by a forecast with 30% of slack. If the cluster's pace then falls by more than that, some miss their leases, and all may in the next case.
- Nothing is saved when an export node's link is what is full, or among readers that confirm no part.
- Measuring takes 10 s of equal shares between verdicts, which is a third of the time when the deadline is under three minutes away.
- Where export nodes share the storage nodes' cores, partners have waited ten times as long as their links needed, while read p99 still doubled. That pace is unchanged. It follows the machine's idle cores, and the machine had none while this was built.

**Tests.** `forecast.TestDownloadsDoNotAllRunIntoTheBudgetTogether`, `forecast.TestABudgetThatWouldHaveLastedCostsNoDownload`, `forecast.TestAFewOfManyDownloadsFinishAtATenthOfThePace`, `control.TestOneOfTwoDownloadsYieldsIfABudgetWouldEndBoth` and `control.TestAnInstantHoldsWhatItsSlowestExportDoes`.

## The rules at cluster version 6

When not all of the admitted exports can finish, they are served in turn. That is so if several would reach the end of their leases, their `storage_budget_bytes`, or [the nodes' room for history](../docs/sizing.md#the-disk-for-exports). A budget counts once a quarter of it is in use, or a half if its clients confirm their progress.
Those that are nearest to finishing in time go first. Each of the other late ones gets at most a sixteenth of a share, and together a fifth of the pace, besides whatever is spare. They may expire.
An export that would finish at the present pace never gives way, and nor does one with parts whose client confirms none. Any other is taken to want the rest of its file, and one that gave way may expire even if the pace recovers. To make that choice yourself, cancel some as soon as the status page says that they will miss their leases.
