# A backup's rounds kept empty ranges from being retired

**What happened.** With `backup --continuous --every 1s`, the ranges that a purge had emptied stayed for minutes in 4 of 10 runs of `backups.TestAPurgeRetiresItsRangesBetweenRounds`. It was first seen in the second of five runs beside a busy loop.

**Cause.** No range is frozen while a pin of its table is under way. The meta leader looked once a second, and the backup pinned once a second, so if one look fell within a pin, so did all the next.

**Fix.** The leader's pause is random, from 0.5 to 1.5 s. All of 12 runs then retired their ranges, in 11 to 20 s, of which 10 are the wait for a range to stay empty.
