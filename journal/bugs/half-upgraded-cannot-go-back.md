# Half of a cluster raised its folders while the other half served

**Found by** a model-run test of the operator's tools.

**How it showed.** Two of four nodes got the new binary. They raised their folders and answered 503, while the old two went on serving. The old binary then refused the raised folders. No write was lost.

**Cause.** Half of the storage nodes are enough for a restart, because two of four may be the meta group's majority. A folder was raised as soon as its node could start.

**Fix.** A folder of an earlier format needs more than half, as the manual says.

**Cost.** If half of a cluster's members are dead for good, they must be removed before the upgrade. The folders are not raised meanwhile, so the old release can still do that.

**What was weighed.** In a cluster of more than five, a majority of the nodes may lack a majority of the meta group, and then waits for the rest to be upgraded. A node cannot know that group's members before it has applied its log. The manual now says so.

**Test.** `TestUpgradeOfHalfTheNodesCanBeTakenBack`.
