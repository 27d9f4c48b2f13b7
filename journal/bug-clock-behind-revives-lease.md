# One wall clock that was behind hid an outage

**Found by** a model-run test of leases, schedules and disk limits.

**How it showed.** All three nodes restarted after an outage that had outlasted a lease, and one had a wall clock that was an hour behind. The export was served again in four tries of six.

**Cause.** The leader settled on the lower of the first two opinions. That guards against a clock that is ahead, and trusts one that is behind. We had described it as the second highest of all.

**Fix.** Two wall clocks count only if they agree within a second. Otherwise the leader waits for another node, for up to 2 s.

If two nodes disagree and the third stays away, nobody can tell which is right. The higher time may end leases for nothing, and the lower may revive them. So the cluster does neither (`meta/doubt.go`). Its time goes by the lower clock,
and each lease that exists is marked with the difference. An export whose lease has run out by the higher clock answers 503. The first absent node to return is a witness: its reckoning is logged before it is told the time,
and the marked leases lose as much as two clocks say they have lost. The marks are in the meta group's state, so they survive failovers.

**What was weighed.** The witness could have moved the cluster's time forward. But that would have cut short the leases granted meanwhile, and forgotten recent transactions' outcomes early. Waiting for the third node before serving anything would have let one wrong clock stop a cluster that has a majority.

**Test.** `control.TestANewLeaderSetsTheClock`, `meta.TestALeaseInDoubtIsNeitherServedNorEndedUntilAWitnessReturns` and `meta.TestAnExportInheritsTheDoubtOfItsSnapshot`. On real nodes, with one away and one clock two hours out, the export answered 503 and new exports worked. When the third returned, it answered 410 if the clock had been behind, and was served if it had been ahead.

**Cost.** New fields in disk format 3. After a restart of all nodes, a cluster whose clocks disagree starts up to 2 s later. If the witness never returns, a doubted export answers 503 until its lease ends by the lower clock.

**What is left.** A cluster of one node has one clock, and believes it. So does a cluster whose nodes are all up, and all disagree: it takes the second highest.
