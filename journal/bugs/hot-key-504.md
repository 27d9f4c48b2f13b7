# Adds behind an undecided transaction got 504, and piled up

**Closed** since by [verdicts](../verdicts.md), with which no holder depends on another range. `txn.TestAnAddWaitsForNeitherTheCoordinatorNorTheOtherRangesOfAHolder` has replaced the tests that this entry names.

**Found by** a model-run test that followed up leads from earlier tests.

**How it showed.** Two nodes of five crashed during transfers between a table that lost its majority and a hot row of one that did not. Each later add to that row alone got 504 after 10 s, where the manual promises 429 after 3 s.
All had committed, and appeared when a node returned. With 3,000 writers they filled the leader's window, and writes to other rows got 429.

**Cause.** Adds share a key's lock, and are applied in timestamp order. A newcomer could join however long the oldest holder had been undecided. It then committed, but could not have its turn until that holder's anchor answered.

**Fix.** A prepare does not share a key whose oldest holder has been undecided for over a second, plus up to a second more on a cluster whose rounds are slow. It has written nothing, so it can be refused.
It tries again every 100 ms, in case this is a failover, and gets 429 after the usual wait. Once the holder is 5 s old it gets 429 at once, so that it keeps no place at the leader.
The rule reads the range's own clock, and hangs on a new field of the prepare, because an old log has prepares that did join.

Treating the newcomer as exclusive would have been a smaller change. But its node's line would then have drained one transaction a round after each failover.

**Test.** `txn.TestAnAddBehindAStalledHolderIsRefusedAndWritesNothing` and `txn.TestAnOldLogsPrepareStillSharesWithAStalledHolder`. On real nodes, all 600 adds got 429 at once in three runs, and every write to another row got 200.
A fourth run had no undecided transfer at the crash.

**What is left.** A transfer between tables no longer stalls, because [its ranges settle it without the one that is down](lost-range-tears-other-tables.md), and the case above now gives no 504. One within a table still waits for its anchor.
An add that has joined it and committed cannot be answered 200, and we found no way out that is not worse:

| Idea | Why not |
|---|---|
| Decide an add only once the holders before it are decided. | Nothing tells a holder that will stall from one that is a millisecond old. Each sharer would wait for the one before, which is the exclusive lock's 100 writes a second. |
| Apply the add out of turn. | The holder may commit below it. Readers would have seen a version whose value no order of timestamps gives. |
| Answer 200, and hold reads of the row until the add has had its turn. | A hot row in a healthy range could not be read for the whole outage, to spare a few writers an answer that is true. |
| Take the add back if it has not had its turn in 3 s, and answer 429. | Its other ranges may have shown it already. Even in one range, an earlier leader may have previewed it, which no log shows. |
| Have the ranges vote within one table too. | Every transfer would take three Raft rounds in place of two. |

`txn.TestAnAddBehindANewlyStalledHolderGetsADefiniteAnswer` shows it, and is expected to fail.

**Cost.** Adds that arrive in the first second or two of the outage still join, and get 504. That answer is true, since they have committed. During a failover, adds to a hot key wait in line, and those beyond the line's 256 get 429.
