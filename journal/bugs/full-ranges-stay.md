# Ranges went on refusing writes beside empty nodes

**Found by** a model-run test of the fix for [full clusters](full-cluster-not-relieved.md), in which some ranges still refused writes 50 s after empty nodes had joined.

**How it showed.** Other files kept three disks full, and two empty nodes were added. They took their share of the replicas, and the ranges that were left on two full nodes refused writes for good.

**A wrong guess.** Disks that were filled with rows had room within 8 s in six runs of six. So did those that were filled once with another file, since each node gives up its old log.

**Cause.** A full node gave replicas away only until the counts were even. That assumes that its replicas are what fills it, and that they are of one size.

**Fix.** A range that has no majority of nodes with room moves a replica to any node that can take one, whatever the counts, and ahead of other moves.
A node that takes no writes is also handed no leadership. Those handovers always failed, after 1.4 s in which the range could make no other move.

**Test.** `TestAddedNodesTakeOverTheRangesOfDisksThatStayFull` and `placement.TestARangeThatRefusesWritesGetsAMajorityWithRoom`.

**Cost.** The other nodes may fill up to their reserves with such replicas, and the ring moves those back once there is room. A move beside a full voter that has fallen behind waits 5 s.
