# A returning node ended a night that needed 70% of the limit

**Found by** a model-run test of leases, schedules and disk limits.

**How it showed.** Two partners exported one table, and a node was killed. They finished, and two others exported another table. When the node returned, the second pair got `410 budget` in about half of the tries. With one partner a night, it never happened.

**Cause.** The node replayed the second night's history before the first night's release, so for a moment it had both. The guard allowed for released history, but counted only what each released pin held alone.
For two pins that share their versions that is nothing. It is the mistake of [budget-ends-innocent-exports](budget-ends-innocent-exports.md) again.

**Fix.** History is leaving if no live pin sees its bucket. Reading the code showed a second way to the same end: the size of the files was up to 250 ms older than the ranges' figures, so history that had just been dropped
was in the one, and no longer leaving in the other. The guard looks at the ranges first, and then measures the files afresh.

**What was weighed.** A node could name no pins at all while it catches up. But a node that really is too small would then pass its limit for as long as that takes.

**Test.** `upkeep.TestHistoryThatReleasedPinsShareEndsNoOtherPin`. In the case that showed it, the exports outlived eight returns of eight.

**Cost.** None.

**What is left.** The guard takes released and live history to compress alike. If they differ greatly, its estimate is off by that ratio.
