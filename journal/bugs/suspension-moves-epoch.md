# A suspended meta leader logged a wrong epoch, and a later lease paid for it

**Found by** a model-run test of leases under random outages, in which three exports ended 54 to 171 s early. We worked the cause out from its record, and then showed it alone.

**How it showed.** The meta leader's machine was suspended for 200 s while the other nodes were off, and one of those came back with a wrong clock. An export with a lease of 150 s was made afterwards.
That node then restarted with its clock an hour ahead, and was set right. The export got 410 after 13 s, in three runs of three.

**Cause.** The leader brought each node's last time of day up to the present by a clock that stops in a suspension, while the cluster's time counts through one. On waking it logged an [epoch](doubt-never-settled.md#when-no-witness-is-left) that was 200 s too early.
No two clocks agreed after that, so nothing corrected it, and the next doubt was settled as if 200 s had been lost.

**A wrong guess.** It was first taken for [a case in which no run of doubts fits](second-doubt-ends-new-lease.md). But no time had been lost at all.

**Fix.** A reading is brought up to the present by the clock that the cluster's time runs on.

**Test.** `control.TestASuspensionOfTheLeadersMachineDoesNotMoveTheEpoch`. On real nodes, the export above was still served in three runs of three.

**Cost.** None.
