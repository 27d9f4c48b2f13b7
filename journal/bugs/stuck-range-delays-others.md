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

## The second fix

With three or more slow tables, one that stuck could still be waited for after it had been passed, for up to 1.5 s longer than it took while it was only slow. Among eight tables of which one stuck, the longest wait was 14.2 s, and in a test a table that needs 3 s was pinned after 10.3 s.

**Cause.** Every rule above decides who waits for whom, once the instants are in the wrong order. Each pin had the same lead, so they lay in the order in which they began, and a quick table's cut had to pass a slower one's instant, or wait for it.

**Fix.** Instants are now given out by earliest deadline. A pin's lead puts it among the others in the order in which their tables are expected to answer, at 32 windows of timestamps for each second.
A lower pin has then normally answered first, so nobody waits for one for more than 1.5 s, and the exception for pins that have been passed is gone. No command of the meta group changed.

These are ten random sets for each count, over a minute each, with the same needs as above. The figures are the median and the longest wait beyond a table's own need, in seconds. Where times vary, each pin takes from 60 to 100% of that need.

| Rule | 2 steady | 8 steady | 2, one sticks | 8, one sticks | 8 whose times vary | Pins of 8 steady |
|---|---|---|---|---|---|--:|
| The first fix | 0.1, 7.8 | 1.7, 9.5 | 0.1, 5.8 | 1.6, 9.5 | 1.4, 14.7 | 830 |
| By deadline, but 32 windows more than that from the ceiling | 0.1, 1.0 | 0.1, 7.2 | 0.1, 1.6 | 0.1, 7.4 | 0.4, 14.1 | 1,233 |
| By deadline, reckoned from the other pins; 8 s more once passed | 0.1, 0.2 | 0.1, 0.3 | 0.1, 1.6 | 0.1, 6.0 | 0.5, 12.9 | 1,292 |
| The same, and one that is early waits until it was expected | 0.1, 0.2 | 0.1, 0.3 | 0.1, 1.6 | 0.1, 6.0 | 0.2, 14.1 | 1,292 |
| **By deadline, from the other pins; 8.75 s more once passed** | 0.1, 0.2 | 0.1, 0.3 | 0.1, 1.6 | 0.1, 1.6 | 0.7, 14.0 | 1,292 |

In the second row each cut moved the scale on by a second, so later pins came to lie above earlier ones that they should have preceded. In the third, a stuck pin was passed just before it would have been given up. It then began again far ahead, and abandoning it passed all the others.

**Cost.** Two slow tables that are always wanted use 33 windows a second, where they used 19. Eight use 35, as before. A slow table that answers much sooner than the last time can still make others begin again, which is the column of times that vary.
All of this was measured with a real meta group and made-up ranges.

**Tests.** `control.TestATableThatSticksAfterItWasPassedHoldsUpOthersOnlyBriefly` and `control.TestOneOfManySlowTablesThatSticksHoldsUpNoOtherForLong`.
