# A drain beside a silent node waited three times for it

**Found by** a model-run test of the operator's tools.

**How it showed.** One node of three was paused, three were added, and another was removed. The drain ended after up to three times `--dead-after`.

**Cause.** A drain waits until the silent voter counts as dead, and each new meta leader counted that from zero. The first handover was the draining node's own. The second came when the meta group shrank, and its leader was chosen as the replica to drop.

**Fix.** The meta group never drops its leader as a surplus replica. That came first, and left every other handover as it was.
Now each briefing also says how long each node that is down has been silent. A node that becomes the leader within 10 s of its last briefing goes on from those counts, until it hears the node. The time between the two is not counted, since nobody may have been listening.

**What was weighed.** We had held back because the same silence lets a removed node's data be given up, and lets a deleted table's range go without its answer. Those still go by what the present leader has itself failed to hear, so they come no sooner than before. Only placement uses the inherited count.
We had also feared a leader that is cut off, and hears nobody. But that one cannot confirm its term, so it gives no briefing.
Logging the silences would carry them over a restart of the whole cluster too. That is not wanted, since every node should then have its full time to start.

**Test.** `TestAHandoverOfTheMetaGroupDoesNotPutOffARepair`, `control.TestANewLeaderGoesOnCountingASilence`, `control.TestAnInheritedSilenceGivesUpNoData` and `placement.TestTheMetaGroupKeepsItsLeaderAsItShrinks`.

**Cost.** A briefing has about 12 more bytes for each node that is down.
