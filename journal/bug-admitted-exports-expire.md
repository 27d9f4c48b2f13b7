# Admitted exports expire when the cluster's pace falls
Still open.

**Found by** a run by hand, when [admission](admission.md) was built. The pace fell by 60% as other jobs loaded the machine, and two of three admitted exports expired.

**Cause.** Admission is a forecast from the last 10 s, with 30% of slack. A lease is a firm bound, so nothing can lengthen it later. Downloads also share the cluster equally, so those that began together fail together.

**What was tried.** We ran the forecast's own model with as many equal downloads as it admits, which was eight, and then lowered the capacity. We compared equal shares with serving only as many as can still finish.

| Pace, against that at admission | Finish with equal shares | Finish if the rest give way |
|--:|--:|--:|
| 70% | 8 | 8 |
| 60% | 0 | 7 |
| 50% | 0 | 6 |
| 40% | 0 | 4 |

So giving way would save most of a night, but no order of service saves all of it: the bytes no longer fit in the leases. More slack only moves the threshold, and refuses exports that would have finished.

**Why giving way was not built.** The leader would choose its victims from 10 s of figures, and a dip that passes would then starve exports that were never in danger. Ending them breaks the promise that an export does not end early.
Answering them 429 ends `pull` after `--retry-for`, and ends a plain curl at once. The sound way is a lower priority for the newest exports in every node's pace and link, which is a change to the governor that needs whole nights to judge.
Until then an operator can do it by hand: the status page marks the exports that will miss their leases, and cancelling some saves the others.

**Hot keys.** The same report had writes of hot keys that waited 41 s, past the Go client's 30 s. That was on [starved cores](overload.md#hot-keys), and was not looked at again.

**Test.** `control.TestAdmittedDownloadsFinishThoughThePaceFalls`, which is expected to fail.
