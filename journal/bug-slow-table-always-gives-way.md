# A slow table's pins keep giving way to a busy one's

Still open.

**Found by** a model-run test of the fix for [stuck tables](bug-two-stuck-tables-hold-pins.md).

**How it shows.** One node of three was on a link of 20 Mbit/s, and a table took transactions of 2 MB, so its pins needed 4 to 8 s. Beside a schedule that pinned another table every second, 1 of 11 of its exports was made, and the rest got 503.
Without the schedule, 13 of 17 were. Nothing is lost or wrong.

**Cause.** The cluster makes one pin at a time. A pin that has stalled for 1.5 s gives way to a table that has been quick, however often it has given way before.

**What was weighed.** A table that has given way for long could get one whole attempt. But a stuck table looks just like a slow one, so that brings back the earlier bug, in which healthy tables wait 8 s for a stuck one. A stuck range is the commoner fault.
Only pins that run side by side would serve both, and the meta group's state has room for one that is not ready. Neither was built.

**Test.** `control.TestASlowTableIsPinnedBesideOneThatIsAlwaysWanted`, which is expected to fail.
