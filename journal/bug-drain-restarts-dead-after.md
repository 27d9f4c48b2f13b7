# A drain beside a silent node waited three times for it

Fixed in part.

**Found by** a model-run test of the operator's tools.

**How it showed.** One node of three was paused, three were added, and another was removed. The drain ended after up to three times `--dead-after`.

**Cause.** A drain waits until the silent voter counts as dead, and each new meta leader counts that from zero. The first handover was the draining node's own. The second came when the meta group shrank, and its leader was chosen as the replica to drop.

**Fix.** The meta group never drops its leader as a surplus replica.

**What was weighed.** A new leader could inherit its predecessor's silences. But the same silence lets a removed node's data be given up, and a leader that was cut off hears nobody. So the count still restarts, and the manual says so.

**Test.** `placement.TestTheMetaGroupKeepsItsLeaderAsItShrinks`.

**Cost.** None.

**What is left.** Any other handover still restarts the count. `TestAHandoverOfTheMetaGroupDoesNotPutOffARepair` shows that, and is expected to fail. What is left to try is to pass the silences on in briefings, and use them only for placement.
