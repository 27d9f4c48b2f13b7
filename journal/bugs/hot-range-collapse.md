# A few slow transactions collapsed a hot range

**Found by** a night on 64 machines, in which 47% of transactions committed, and then by a model-run reproduction on one machine. The large run has no profile, so that it had this cause is reasoned.

**How it showed.** One account took 3,500 transfers a second, on ten nodes that shared three cores. For 14 s, two nodes that led nothing were paused in turn, and coordinated 16 more transfers a second to that account.

| Median of the hot transfers, one run each | Before the pauses | During them | 24 s after them | Failed |
|---|--:|--:|--:|--:|
| `3d4643c` | 20 ms | 1.8 to 6.7 s, rising | 6.4 s | 9.9% |
| With the fix alone | 41 ms | 0.4 s, steady | 34 ms | 0 |

The cores were shared with other work, which may explain the first column. With 4,500 a second on six quiet cores, both began at 10 ms. The old build then rose to 1.6 s and recovered, and the new one stayed at 0.3 s.

**Cause.** A commit waits for every sharer that could come before it, so one slow sharer makes thousands wait. The leader polled all of its waiters after each preview and each applied batch, under the mutex that applying needs.
That took 35 to 44% of its CPU. More waiters made it slower, which made more waiters, so it stayed slow after the cause had gone.

**Fix.** A waiter sleeps until one of its attempt's writes has had its turn, or the previews are dropped. The log is unchanged.
The replica and the simulation now share one list of waiters, and the simulation fails if a sleeping waiter's reply is there. With the wake-up at a new term left out, it failed at the third seed.

**Tried in the reproduction, with no gain alone:** giving up a transaction's place in admission at its decision (4.5 s), and a longer wait for the turn (2.2 s).

**What is left.** Every commit still waits for the slowest sharer, which is the 0.4 s above.

**Test.** `ranges.TestCommitsThatWaitForASlowSharerCostNothingUntilTheirTurn` counts polls: two for each of 300 waiters, where there were about 45,000.
