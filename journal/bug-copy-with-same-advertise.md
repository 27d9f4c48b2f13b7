# A copy with its original's `ADVERTISE` ran beside it

**Found by** a model-run test of the operator's tools.

**How it showed.** A folder was copied to another machine along with `node.env`, and started. When the stopped originals were started too, both were vouched for, and ran as one node. The other two nodes then took that for lost writes, and stopped the cluster for good.

**Cause.** A twin was known only by having another address. Nothing checked that a member's address led to that very process, as is done for a new node.

**Wrong guess.** We first had the node ask its own address. But such a call never leaves the process, and a node behind a NAT may not be able to make one that does.

**Fix.** A starting node sends a random number with its questions, and each peer sends that back to its advertised address (`node/callback.go`). A copy does not start until the number has come, or an operator has answered for it. Any other folder may be an image, and waits 6 s for it. By then an original that started with it has been seen to run, so the image is found to have gone back.

**What failed.** That wait was 3 s at first, which is just as long as the original waits for a silent node. With one node down, the two started together.
A lone storage node was excused at first, and its export node then answered from both folders. It now needs the call if one of its export nodes answers. If none does, nothing can tell the copy from a backup that is being restored.

**Test.** `TestACopyWithItsOriginalsAdvertiseDoesNotRun`, `TestACopyOfALoneNodeNeedsItsExportNodeToCallItBack` and `TestAnImageDoesNotStartWithItsOriginalWhileANodeIsDown`.

**Cost.** A start can take one more round of questions, which is 100 ms, or 6 s if no peer can dial the node. An image whose address leads elsewhere still runs if its original stays down, and the original is then the one that has gone back.
