# A node that was removed on a full disk exited with a failure

**Found by** a model-run test of the fix for [removing a full node](full-node-never-leaves.md).

**How it showed.** The removal ended, but the node logged `the node cannot go on` and exited with 1, so its supervisor started it again. If it knew none of the remaining members, it then ran for good and answered 503.

**Cause.** It recorded its removal in a new identity file, for which there was no room.

**Fix.** If that fails, it creates the empty file `data/removed`, which needs no block.

**Test.** `TestANodeWhoseDiskStaysFullCanBeRemoved`, which had killed the node without looking at its exit.

**Cost.** None.
