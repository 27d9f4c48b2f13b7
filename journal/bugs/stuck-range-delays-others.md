# A table that was slow and then stuck delayed another's pin by 8 s

**Found by** a model's reading of [the fix for slow tables](slow-table-always-gives-way.md#a-stuck-range-still-delayed-others), which left it as a cost.

**How it showed.** With a real meta group and made-up ranges, one table needed 2 s to be armed, and then stopped answering. An export of another table, which had been slow but now answered at once, took 8.06 s. Nothing is lost or wrong. We did not show it on real nodes.

**Cause.** A pin that is armed aside waits for the lower ones, since its cut would pass them. It waited for a whole attempt if their tables had answered the last time, however long those had needed then.

**Fix.** It now waits 1.5 s, which is what a table that has just become stuck costs any other. The pin that is passed begins again with a long lead, which puts it above the others.
So that it is not passed for ever, such a pin is waited for until its table has had as long as it needed the last time, and 1.5 s more. A table that fails to answer by then is not waited for again until it has been pinned.
A lower pin that has been armed, and only waits itself, is never passed for that. Before cluster version 5, pins wait as they did.

We compared the rules on 25 random sets of tables for each count. Each table needed 1.7 to 7.5 s and was always wanted, and none was stuck. The figures are the median and the longest wait beyond a table's own need, in seconds.

| Rule | 2 tables | 5 tables | 8 tables | Requests refused | Longest wait of the other, if one of 2 sticks |
|---|---|---|---|--:|--:|
| Before | 0.1, 4.9 | 2.0, 8.2 | 2.1, 5.9 | 0 | 6.5 |
| Always 1.5 s | 0.1, 8.4 | 2.4, 15.2 | 3.0, 16.4 | 17 | 1.6 |
| Always the table's last need, and 1.5 s | 0.1, 4.9 | 2.0, 5.6 | 2.2, 5.9 | 0 | 6.0 |
| **1.5 s, but the last need too once it has been passed** | 0.1, 8.4 | 1.4, 10.8 | 1.6, 10.8 | 0 | 1.6 |

**Tests.** `control.TestATableThatWasSlowAndThenSticksHoldsUpOthersOnlyBriefly`, and for the other side `control.TestManySlowTablesOfUnlikeSpeedsAreAllPinned`.

**Cost.** Where slow tables of unlike speeds are wanted together, the slowest begin again more often, as the table shows. They then use about twice as many windows of timestamps.

## What is left

With three or more slow tables, one that sticks can still be waited for after it has been passed, for up to 1.5 s longer than it took while it was only slow. Among eight tables of which one stuck, the longest wait was 14.2 s, against 6.7 before.
The two other new rules in the table each did worse in another column, and nothing more was tried.
`control.TestATableThatSticksAfterItWasPassedHoldsUpOthersOnlyBriefly` is expected to fail: a table that needs 3 s is pinned after 10.3 s.
