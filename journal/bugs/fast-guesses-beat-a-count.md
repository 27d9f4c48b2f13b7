# Two wrong wall clocks outvoted a node that had kept running

**Found by** a model-run review of the tests for [the cluster's clock](clock-behind-revives-lease.md).

**How it showed.** Only in a unit test. Two nodes restarted with wall clocks that were a year ahead, as they would be with one bad time server. The cluster's time jumped by a year, which ends every lease, although the third node had counted through the outage.

**Cause.** The leader settled on the first two guesses that agreed, and took the highest opinion that it could believe.

**Fix.** A count goes before any guess. If guesses make the outage longer than a minute, the leader waits up to 2 s for the absent nodes. A shorter outage is not drawn out, since that error is small.

**Test.** `control.TestANewLeaderSetsTheClock`.

**Cost.** After a long outage with a node missing, the cluster starts 2 s later. A count can be short, if a hypervisor hid a pause from that node. So a lone count against higher guesses ends no lease, but [leaves a doubt](clock-behind-revives-lease.md#one-node-two-nodes-and-a-frozen-one).
