# A folder from before its node joined came back under the node's id

**Found by** a model-run test of the operator's tools.

**How it showed.** A machine was imaged while its node waited for `init`. Later C was down for a write that A and B acknowledged. A stopped, B was put back to its image, and C returned.
B started with its old id and an empty log, and voted for C. The acknowledged rows answered 404 in three runs of three, although two other nodes had seen B's log.
Clones of such an image needed no fault. Three of them made a cluster of one node, and two that were added to a cluster both became node 4.

**Cause.** A store drew its token when its folder was made, and the cluster gives a known token its id again. That was meant for a store that had crashed before saving its id. A store with no id was never vouched for.

**Fix.** A store with no id draws a new token at each start. An image is then a new disk at an old address, which is let in only if the cluster can spare the old one.
If its log is not empty, only its identity has gone back, and it counts as damaged.

**What was weighed.** A new token only for a folder that is known to be a copy would miss an image of the whole disk.

**Cost.** A start with no id has two more syncs. A node that crashes between being given its id and saving it uses up that id.

**Test.** `TestAFolderFromBeforeItsNodeJoinedGetsANewID`.
