# A copy with its original's `ADVERTISE` ran beside it

**Found by** a model-run test of the operator's tools.

**How it showed.** A folder was copied to another machine along with `node.env`, and started. When the stopped originals were started too, both were vouched for, and ran as one node. The other two nodes then took that for lost writes, and stopped the cluster for good.

**Cause.** A twin was known only by having another address. Nothing checked that a member's address led to that very process, as is done for a new node.

**Wrong guess.** We first had the node ask its own address. But such a call never leaves the process, and a node behind a NAT may not be able to make one that does.

**Fix.** A starting node sends a random number with its questions, and each peer sends that back to its advertised address (`node/peers/callback.go`). The node does not start until the number has come, or an operator has answered for its folder. That holds for every folder, since an image looks like its original.

**What failed.** A folder that was not known for a copy at first waited only 3 s, and then 6 s. Any such limit only moves the moment at which an image and its original start together.
A lone storage node was excused at first, and its export node then answered from both folders. A copy of one now needs the call once one of its export nodes has answered. Nothing else can tell a lone node's twin from a backup that is being restored, which is part of [old-disk](old-disk.md).

**Test.** `TestACopyWithItsOriginalsAdvertiseDoesNotRun`, `TestACopyOfALoneNodeNeedsItsExportNodeToCallItBack` and `TestAnImageDoesNotStartWithItsOriginalWhileANodeIsDown`.

**Cost.** A start can take one more round of questions, which is 100 ms. A node that can dial its peers, but that none of those can dial, does not start until that is mended, or it is given `copy-is-current`. It used to serve over the connections that it had dialled. So with one node of three dead, one firewall rule or a name that does not resolve can now keep the cluster down after a restart.
