# The only replica with the last writes was expelled

**Found by** [a model-run record under faults](../last-record.md), on four storage nodes.

**How it showed.** One range stayed down although every node had been up for ten minutes. `status` offered a vouch, which would have gone on without that range's writes.

**Cause.** One voter had been cut off and demoted, and the range had just been split off its parent. Then one of the pair died, while the other was put back to an image from before the split.
A heartbeat lists the replicas that are not confirmed, and the meta leader took all others for confirmed. The old disk had no replica of that range to list, so it passed for a sound survivor, and its partner was expelled.
When the partner returned, the two could not count together, since a disk that has gone back may have forgotten a later partner. No write was lost, as replicas judge their own confirmation.

**Fix.** The survivor must list its replica as confirmed. Heartbeats already had such a list for pending deletions, and now fill it for pairs too. Nodes of release 0.5 do not, so the rule acts from cluster version 6.

| Option | Why it lost |
|---|---|
| Expel nobody for a node whose disk has gone back | Its ranges would wait for a dead partner long after it had caught up. And the dead partner may be the only one that can show the rollback. |
| List as unconfirmed whatever the map says that a node should have | A node's map may lag just after its start. |

**Test.** `whole.TestNoPartnerIsExpelledForAnOldDiskThatLacksTheRange` failed three times of three before the fix. A second model read the fix.

**What is left.** A survivor that is put back between its last heartbeat and its new partner's arrival still leaves the range [waiting for an operator](../confirmed-replicas.md#a-survivor-that-restarts). Status still counts a missing replica as confirmed, until its range has been without a leader for some seconds.
