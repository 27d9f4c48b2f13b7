# A small doubt about the clock switched the idle limit off

**Found by** a model-run test of the fix for [a wrong clock that revived leases](clock-behind-revives-lease.md), which caused it.

**How it showed.** Two nodes restarted with clocks 10 s apart, and the third was dead. Exports were served as usual, but none could end as idle.

**Cause.** An export whose lease may have run out answers 503, and so must not count as idle. The leader excused every export with any doubt, though its lease had hours left by either clock.

**Fix.** An export is excused only once its lease is over by the later clock.

**Test.** `control.TestADoubtStopsTheIdleTimeOnlyWhileTheExportIsRefused`.

**Cost.** None.
