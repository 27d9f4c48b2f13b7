# A late node whose clock was behind cleared the doubt about a lease

**Found by** a model-run test of [the fix for clocks that are behind](clock-behind-revives-lease.md).

**How it showed.** A lease ran out while all nodes were off. A storage node with a right clock started first, and answered 503. An export node whose clock was an hour behind followed, and then both served the export.
The same happened with three nodes that were all an hour behind, if the third started late.

**Cause.** Any witness settled a doubt, and one that was behind the cluster's time was taken to say that no time had been lost. That assumed that a second clock stood for the cluster's time, which is not so when that time is just the last one in the log.

**Fix.** A witness that is over a minute behind the cluster's time is known to be wrong, and settles nothing. A doubt also records whether only one clock has shown the outage. A witness that says less than that clock is then remembered, and the next witness decides.

We found two more ways while reading the code. Two clocks that were behind the log outvoted a right one, and now leave a doubt. A witness was judged by its first report, which may have waited while the node searched for the leader, and is now heard twice.

**Test.** `meta.TestAWitnessWhoseClockIsBehindRevivesNoLease`, `control.TestADoubtSaysWhetherASecondClockHasShownTheOutage`, and a new row of `control.TestANewLeaderSetsTheClock`.

**Cost.** In both cases above the export answers 503, and not 410, until [the clocks are set right](doubt-never-settled.md#when-no-witness-is-left). The catalog keeps the whole doubt, and not just its witnesses.
