# Admitted exports expire when the cluster's pace falls
Still open in part. A first fix was undone. With [the second](#the-second-fix) they no longer all expire together, but some must.
Budgets [now count as deadlines too](../serving-in-turn.md), fewer downloads go first, and exports with parts count once they confirm one. The second fix is described here as it was before that.

**Found by** a one-off run, when [admission](../admission.md) was built. The pace fell by 60% as other jobs loaded the machine, and two of three admitted exports expired.

**Cause.** Admission is a forecast from the last 10 s, with 30% of slack. A lease is a firm bound, so nothing can lengthen it later. Downloads also share the cluster equally, so those that began together fail together.

**What was tried.** We ran the forecast's own model with as many equal downloads as it admits, which was eight, and then lowered the capacity. We compared equal shares with serving only as many as can still finish.

| Pace, against that at admission | Finish with equal shares | Finish if the rest give way |
|--:|--:|--:|
| 70% | 8 | 8 |
| 60% | 0 | 7 |
| 50% | 0 | 6 |
| 40% | 0 | 4 |

So giving way would save most of a night, but no order of service saves all of it: the bytes no longer fit in the leases. More slack only moves the threshold, and refuses exports that would have finished.

**The fix that was undone.** While the cluster was saturated, the meta leader named the exports that should *yield*, and a download of one got a write every 8 s.
An export yielded only if another gained by that, and if it would expire even at the best rate that the leader had seen, or at 1.5 times the present one.

On one node at its least pace, 12 downloads by curl all expired before the change. With it, 12 of 24 finished in one run, and 2 of 36 by `pull` in another.

**What failed.**

| Attempt | What went wrong |
|---|---|
| A pause for each MiB, and one for each piece | `pull` has many pieces under way, so at a low pace it lost no speed. |
| Yielding as soon as the present rate dooms an export | This saved 5 of 8 at half the pace in the model, where the fix saves 2. But on three real nodes the partners were all waiting for the same rendering. Those that were spared gained nothing, the measured rate fell, and soon 15 of 16 were yielding. A dip that passed could thus have cost a night that would have succeeded. |
| The same, but stopping whenever the total rate fell by a quarter | In the model of such a dip, 1 of 8 finished where equal shares finish all. |

We did not try a lower weight in the governor, since it would not slow the rendering that is done for a download.

Nothing was gained if all waited for the same rendering: 24 of 24 still expired on three starved nodes.

**Why it was undone.** A model-run test of the fix ran `pull` beside 16 plain downloads at a steady pace. With a lease of 90 s it had finished in 70 and 80 s. With the fix it was judged hopeless and expired, twice of two, and nobody gained.
The forecast gives every export the mean rate of text, but compressed bytes went eight times faster. The model in our tests gave all bytes one cost, and so missed that. Ending an export that would have finished is worse than the old bug.

**Why no order of service is safe.** We then asked for a rule that can never cost an export that equal shares would finish. There is none, even if each export's cost for a byte is known.
Take two downloads on a saturated cluster, and let the first have the earlier deadline. Under equal shares the first would expire with some bytes to go. To save it, a rule must send it those bytes out of the second's share, so at that deadline the second is behind by as much.
The pace after that is not known, since it follows the live traffic. For some pace, equal shares finish the second just in time, and then it expires under the rule. Favouring the second instead loses the first if the pace recovers before its deadline.

The one exception is downloads with the same deadline and the same cost, which lose nothing by going one after another. Real ones differ in both, and they wait for the same renderings, which serving them in turn would repeat.
So any fix has to choose which exports to put at risk. At first we kept equal shares, and left that choice to the operator.

**One cause of a falling pace is gone.** Other jobs on the machine [used to take nearly all of the work's time](starved-suite.md), far beyond their fair share. That may be what the first run met, but we did not repeat it.

**Hot keys.** The same report had writes of hot keys that waited 41 s, past the Go client's 30 s. That was on [starved cores](../overload.md#hot-keys), and was not looked at again.

**Test.** `forecast.TestAdmittedDownloadsFinishThoughThePaceFalls`, which is expected to fail.

## What no rule can save

Three promises bind here: an instant is held no longer than its lease, live traffic comes first, and an export is admitted at once or refused. The pace that is left for exports depends on later live traffic, on other programs and on faults, of which the cluster knows nothing at admission.

**No rule of admission is enough.** Suppose that a rule admits an export of B bytes with a lease of L after some history. Let the pace then fall below B/L, and stay there.
The history up to the admission is the same, so the export is still admitted, and fewer than B bytes can be sent before it must end. So a rule under which no admitted export expires admits only what the least possible pace delivers.
That pace is zero, since a partner's link or a range's majority can be down for the whole lease. Even without a fault, the governor's floor is a limit on what exports may take, and no promise that busy cores and disks give it.

**No order of service is safe either.** Let two downloads share the pace, with deadlines D1 < D2, and let equal shares leave the first one short at D1. A rule that saves it has sent the second x > 0 bytes fewer by then.
Let the pace after D1 deliver exactly what equal shares would have left of the second. Equal shares then finish it, and under the rule it is x short. The rule cannot tell this future from a better one, since they agree up to D1.
If the deadlines are equal, take the first moment at which the rule has left one of two unequal downloads behind its equal share. If that is the shorter one, a pace that just finishes it under equal shares now needs the rule to favour it in turn, and the pace can stop before it has.
If the rule only ever favours the one with less work left, it does lose nothing. But it must then know each one's remaining work, which depends on caches, formats and partners that pause. Guessing that is what made the fix above end an export that would have finished.

So the first claim holds without condition: some admitted exports can expire under any rule. The second says only that saving more of them puts others at risk.

## The second fix

Losing a whole night is worse than that risk, so we tried again, without the first fix's two mistakes.

- **Each download is judged by its own rate,** over 10 s in which none yields. So one whose bytes are cheap is not taken for late. Only those that would expire at 1.1 times that rate can be made to yield, and only if another of them is saved by it. Those that are nearest to finishing in time are saved.
- **Yielding is a weight, and not a pause.** A download that yields has a sixteenth of another's share at the governor, and its pieces have the last rank. It takes whatever the others cannot use, so little is lost if all wait for the same rendering, or if the dip passes.

The meta leader names those downloads in its briefings. A verdict lasts from 20 s to an eighth of the leases that it puts at risk, and then all are measured again. A new leader begins with none.

| Pace, against that at admission | Of 8, finish | At best | Of 39, finish | At best |
|--:|--:|--:|--:|--:|
| 60% | 6 | 7 | 32 | 34 |
| 50% | 5 | 6 | 25 | 28 |
| 40% | 4 | 4 | 19 | 22 |
| 30% | 2 | 3 | 13 | 17 |

Those are from a model, in which none finishes with equal shares. In 1,000 nights at a steady pace, with mixed leases, links and costs of a byte, none expired that equal shares finished.
Our first version lost one there. We then counted the downloads that end during a measurement, and added the factor of 1.1.

Real nodes shared one core with a busy loop and live reads. Each copy had 100 MB and a lease of 120 s, and each figure is one run. One or two runs of `pull` beside the downloads always finished, though on three nodes they took 44 s, against 23 before.

| Downloads by curl that finished | Before | After |
|---|--:|--:|
| 24, from one node | 3 | 17 |
| 40, from one node | 0 | 7 |
| 56, from three nodes with cold caches | 0 | 6 |

With such short leases, a third of the time goes to measuring.

**Cost.** If the pace recovers, a download that has yielded can expire where equal shares would have finished it: if its lease ends before the others', or its link is too slow to catch up. A client that wants only part of a text file is judged by all of it, and so may yield though it would have finished.
With a small cache, those that fall behind need their pieces rendered again.

**What is left.** Those whose bytes no longer fit still expire. Nothing is saved when an export node's link is what is full, since the weight acts only on paced work, buffers and cores.
Exports with parts are left out, and so can still expire together: a shard or a reader of some columns takes only a fraction of its file, and the cluster cannot tell how much.
We built nothing for those two cases. The meta leader cannot tell a node's full link from its partners', and in both cases a wrong guess would end an export that would have finished, which is why the first fix was undone.
`control.TestOneOfTwoLateDownloadsIsSavedThoughTheyHavePartsOrShareAFullLink` shows both, and is expected to fail.

**Tests.** `forecast.TestAdmittedDownloadsDoNotAllExpireWhenThePaceFalls`, `forecast.TestADipThatPassesCostsNoDownloadOfANight`, `forecast.TestAtASteadyPaceNoDownloadExpiresThatEqualSharesWouldFinish`, `control.TestOnlyALateDownloadThatWaitsForTheClusterYields` and `export.TestADownloadThatIsUnderWayBeginsAndCeasesToYield`.
