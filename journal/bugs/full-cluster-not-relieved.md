# Nodes that were added to a full cluster got no replicas

**Found by** a model-run test of the operator's tools.

**How it showed.** Three disks were filled with rows, and one to three empty nodes were added, as the manual advises. After 90 s they had no table's replicas, and writes and exports were still refused.

**Cause.** A range moved only to three neighbours in the ring of which none was full. With three full nodes, there are seldom three such neighbours.

**Fix.** A full node gives a replica straight to the emptiest node with room, if that has over three fewer, of the table or in all. Nodes on an even ring differ by up to three, so those are left alone.
Once the disks have room, the ring takes over again. In the original case, two added nodes had their share, and all disks had room, within 7 s.

**What was weighed.** Letting a set have full nodes that already hold the range keeps to the ring, but in a large cluster it relieves only the newcomers' neighbours.

**Test.** `placement.TestAddedNodesRelieveFullOnes` and `placement.TestAFullNodeWithItsUsualShareKeepsIt`.

**Cost.** Such a range may be copied a second time, to get back onto the ring. The planner counts replicas and not bytes, so a node that is full only because its disk is smaller is relieved only [once its ranges refuse writes](full-ranges-stay.md).
