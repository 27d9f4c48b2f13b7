# Two stuck tables held up a healthy table's exports

Its fix was replaced by [pins that go on aside](slow-table-always-gives-way.md).

**Found by** a model-run test of the fix that lets a stuck pin give way.

**How it showed.** With two tables whose ranges did not answer, and a client asking for an export of each, an export of a healthy table took 13 s. With four it took 25 s, or got 504.

**Cause.** There was one time for which any pin might stall. It doubled whenever one gave way, so that in a slow cluster some pin ends. The stuck tables gave way to each other until that time was longer than a whole attempt.

**A first fix** had the leader remember which tables failed their last attempt, and gave those only the usual time. A table that had only just become stuck still got the doubled time, and so held up the others once, for up to 8 s.
A healthy table also waited 1.5 s for each stuck one that was ahead of it. On real nodes with four stuck tables, it waited 10.3 s at first, and then 4.9 s.

**Fix.** We had asked how long the stalled pin deserves, which cannot be known, since a stuck table looks like a slow one. The question that has an answer is how long the waiting request is likely to need.
The leader keeps that for each table: twice the longest stall of its last attempt. A pin gives way once it has stalled for longer than that, and for at least 1.5 s. Requests whose tables have not stalled then go first.
A quick pin shows that the cluster is not slow, and brings every table's figure down to 1.5 s. This one rule replaced three.

**Test.** `control.TestATableThatGetsStuckBesideOthersGivesWay`, `control.TestTablesThatAreStuckTogetherStillGiveWay` and `control.TestATableThatHasRecoveredWaitsNoLongerThanOthers`.
`control.TestInASlowClusterPinsDoNotGiveWayToEachOtherForEver` holds the other side.

**Cost.** When a whole cluster becomes so slow that no range answers for 1.5 s, each table that is waiting gives way once, where only the first did. A request that has waited for 8 s by then gets 503, and its client asks again.
A healthy table still waits 1.5 s for each table ahead of it that has only just become stuck.
