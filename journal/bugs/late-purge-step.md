# A purge's abandoned step deleted rows that were written after the command had ended

**Found by** a model-run tester.

**How it showed.** An operator, 40 ms from the cluster, ran `rows delete` for one day. The node that had the step paused. The command took the step again elsewhere and exited with 0, and the day's corrected rows were written. The node woke, and deleted 32 to 224 of them.
It showed in 9 of 15 rounds, and in none of 13 with a link of 5 ms or less.

**Cause.** Nothing bounded the versions that a step could delete. After a failed condition it read the rows again and deleted the new versions, and a condition on the key alone used no version at all. Only the reset of the client's socket stopped it.

**Options.**

| Option | Why not |
|---|---|
| Date each step, as other changes are | A date is not a timestamp, and it leaves 90 s in which a step is still carried out. Programs of release 0.6 send none. |
| The node takes a timestamp as the step begins | A step that waits in a proxy, or in a paused node's socket, gets a fresh one. This is all that a cluster does before version 7, whose older nodes could not read the new cursor. |
| A fresh timestamp in each cursor, and going back for rows that were too new | It deletes rows that were written during the command, as before. But a command that is suspended, or waits hours for a budget, would delete writes made long after it was given. It would also chase a table's growing end. |

**Fix.** The first step deletes nothing, and its cursor has a timestamp, which every later cursor repeats. No version after that is deleted, and every deletion names its version. So each request that deletes was sent after its bound was taken, and no client has to change. The eight tries for a row are gone. The audit line no longer counts rows that another copy of the step had deleted.

**Cost.** One more request for each purge. A matching row that is written during a purge is left and counted as `busy`, so the command exits with 1 where it used to delete that row.

**Tests.** `purge.TestAStepThatIsHeldUpSparesEveryLaterWrite`, `whole.TestNoStepOfAPurgeThatComesAgainDeletesALaterWrite` and `purge.FuzzCursor`.
