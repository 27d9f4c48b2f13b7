# Data that was set aside left no room for a new log

**Found by** a model-run test of [giving up a copy](../giving-up-a-copy.md).

**How it showed.** A damaged node with 1.5 MB free set its data aside, and then exited at every start with `no space left on device`. The manual says that the folder is deleted early if the rebuild needs its room.

**Cause.** Only a member deleted that folder. To become one, the node needs a new log, whose first segment is allocated whole.

**Fix.** A store that has yet to join, and has less room than eight segments, deletes the folder first. The condition is the same as for a member: the meta leader must say that every range works without the old node.
The node asks that through a peer, and waits with the folder in place while the answer is no. It does the same if not even a new identity fits.

**Test.** `TestDataThatWasSetAsideMakesRoomForANewLog`. The original case also recovers with no free byte at all.

**Cost.** A node that is no member may make one more kind of request, which changes nothing.
