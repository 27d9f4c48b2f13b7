# Disk comes back late, and many instants or ranges cost too much

**Open.** Pinning and releasing should cost no more than linearly in ranges and instants, and cleanup should take under 60 s.

| Bug | Found by | How it shows | Cause |
|---|---|---|---|
| A purge frees no disk | A model-run tester, 5 of 5 | A minute after `rows delete` has removed half of 150 MB in rows of 800 KB, the store has not shrunk. With an export open and rows of 20 or 50 KB, most of the disk stayed in 4 runs of 7. | A replica's save is looked at only if it deletes at least 16 rows, whatever their bytes, and saves are never added up. |
| Cleanup is late after a lost zone | [Our nights on machines](../saturated-tier.md) | It took 62 and 69 s. | We infer that the history was on observers that lagged. |
| Ending instants is quadratic | A model-run tester, once | With 140 instants on two cores, writes got 504 and a read 503. With 200 on six cores, the slowest call took 1.7 s. | Each ending rewrites every range's whole list of buckets. |
| Many ranges are slow | The same, once each | A pin took 3 s at 10,000 ranges, and 15 s at 30,000. Successive 10,000 splits took 8, 47 and 72 s. A transaction of 10 MB over 5,000 ranges took its coordinator to 709 MiB of 512, and over 7,000 it got 503 or 504. | These have not been traced. |

[Slices that stall](small-slice-stalls.md) have their own entry.

**Tests.** `store.TestRowsThatArePurgedAFewAtATimeLeaveAnIdleDisk` is marked as expected to fail. The others have no test yet.
