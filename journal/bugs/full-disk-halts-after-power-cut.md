# After a power cut, one disk with no free byte stops its ranges

**Found by** a model-run tester. It is open, release 0.4 has it too, and there was no time to try a fix.

**How it shows.** Another program fills one node's disk to the last byte, and the cluster serves on. Then all nodes lose power, and return. Every range with a replica on that node answers 503: ten of ten with three nodes, and six or seven with five.
They serve within seconds of the disk's having room. No write was lost.

**Cause,** from the logs alone. The store cannot write its manifest as it opens, so the node stays down. Its peers have restarted too, and [wait for it](waits-for-operator.md) to show that their disks have not gone back.

**What might fix it.** The node could answer that question from its log, which it can read, before its store is open.

**Test.** `whole.TestTwoNodesServeAfterAPowerCutThoughTheThirdHasNoRoom`, which is expected to fail.
