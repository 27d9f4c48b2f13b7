# Cleanup after instants that end out of order
Still open for histories of many gigabytes. With up to 1.9 GB it was measured, and took under 60 s, so nothing was changed.

**Found by** a review of the promises against the measurements. Cleanup with 40 instants that end in random order had not been measured, and one earlier run had taken 83 s.

**Why it could be slow.** With more than eight instants, versions lie in the order of the newest instant that sees them. Instants that end in another order leave holes in files, which must be rewritten.

**What was measured.** `BenchmarkCleanupOutOfOrder`, on one node with 24 ranges, rows of 1,667 bytes and a trickle of live writes. Each case ran once, on a machine with a load average of 170 to 390 on 32 cores.
The time is until history's files last shrank, within a minute of the instants' end.

| Table, and writes for each row between instants | Instants that end | Files before, MB | After | Needed | Seconds |
|---|--:|--:|--:|--:|--:|
| 800 MB, 0.05 | 1 | 1,476 | 1,476 | 1,474 | |
| | 10 | 1,476 | 1,476 | 1,455 | |
| | 10 | 1,484 | 1,350 | 1,283 | 3.0 |
| | the last 19 | 1,350 | 0 | 0 | 8.7 |
| 80 MB, 1 | 1 | 1,902 | 1,892 | 1,872 | 40.4 |
| | 10 | 1,892 | 1,581 | 1,545 | 24.3 |
| | 10 | 1,581 | 1,089 | 1,078 | 26.0 |
| | the last 19 | 1,089 | 0 | 0 | 2.6 |

What stays above the need is in stretches of which under a quarter is released, and the store leaves those alone. The 40 s fit the 30 s for which a small release gathers under traffic.

A first try at the second case failed while it was writing, before any instant ended: flushes fell behind, and one commit waited for over 30 s. The second try did not repeat that, and the cause was not found.
Flushes yield their core every 200 µs, which on so crowded a machine may have left them almost none.

**What remains.** A release in the middle costs a rewrite of what lies around it, so its time grows with the history. At the rate of these runs, 13 to 19 MB released a second, about 1 GB released at once
on one node would pass 60 s. A quiet machine should be quicker, but none was measured. Only files that each hold a single bucket would avoid the rewrite, and that is a new layout of the store.
