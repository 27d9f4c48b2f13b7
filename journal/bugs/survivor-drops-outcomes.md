# A node that had counted through an outage made a repeat apply twice

**Found by** a model-run test of [the fix for ranges whose clocks are ahead](range-clock-ahead-keeps-orphans.md).

**How it showed.** One node was paused under load while the other two lost power for 24 minutes, and one of those came back with a wall clock that had lost that time. Eight adds with idempotency keys committed.
The paused node then resumed. Repeats of those adds, 5 s after the first copies, were all applied again.

**Cause.** The cluster's time had left the outage out. The paused node had counted it, and its leftover commands took the ranges' clocks 24 minutes ahead, so they dropped outcomes that were seconds old.
[Commands keep outcomes after a leap](clock-ahead-forgets-outcomes.md), but we had looked for leaps only in the sender's own clock, and that had made none.

**Fix.** A time also counts as a leap if it is over 8 s beyond the last that the node was told. That holds for the node's commands until it is told again, and for 12 minutes after, since the next meta leader may follow its count.
An answer that was sent before a pause and read after it does not help, because the node compares with the time in the answer. The 8 s are within the margin for which outcomes are kept.

**Test.** `node.TestCommandsKeepOutcomesAfterTheirNodeHasCountedAlone`. On real nodes, none of the eight adds is now applied twice, with outages of 24 and 60 minutes.

**Cost.** A node that has not heard the meta leader for 8 s keeps outcomes up to 12 minutes longer in the ranges that it writes to, as one that restarts does. If that happens more often than every 12 minutes, those outcomes pile up on disk until it stops.
