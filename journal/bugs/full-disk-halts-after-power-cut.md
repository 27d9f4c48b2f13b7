# After a power cut, one disk with no free byte stopped its ranges

**Found by** a model-run tester. Releases 0.4 and 0.5 have it.

**How it showed.** Another program filled one node's disk to the last byte, and the cluster served on. Then all nodes lost power, and returned. Every range with a replica on that node answered 503: ten of ten with three nodes, and six or seven with five.
They served within seconds of the disk's having room. No write was lost.

**Cause.** The store cannot write its manifest as it opens, so the node stays down. Its peers have restarted too, and [wait for it](waits-for-operator.md) to show that their disks have not gone back.
[The ballast](quota-stops-cluster.md) was no help. It has no name, so it dies with the process, and the node has long since given it up by then.

**Fix.** Each node has a file named `reserve`, which it deletes only to start. A start tries to take as much room as the file has, and deletes it if that fails. So a quota counts too, which the free space does not show.
The running node makes the file again, but takes at most half of the room, so that it can catch up. A second power cut then finds a smaller reserve.

Freeing 1 or 8 MiB just before the start had all ranges serving in 2 s, in 3 runs with 10 MB of rows. A start may also need a segment of the log, and a larger store has a larger manifest.
So the file begins at 1 MiB, doubles as the store and the log grow, and stops at a segment and 16 MiB, which is 80 MiB, or at a 128th of a small disk.

With the fix, three real nodes, one on a full disk of 400 MB, served all ten ranges 1 s after their start, in one run.

| Option that lost | Against |
|---|---|
| A fixed 64 MiB | It is too little for a segment and a manifest, and every small node and test would pay for it. |
| Give the ballast a name, and have nothing else | The ballast is spent when the disk fills, which is just when the reserve must be kept. Images and copies of a folder would carry up to 256 MiB more. The two share one loop and one way of taking room. |
| Answer the peers from the log alone | A node must save its new run before it may confirm anyone, which takes room too. |

**What is left.** A program that takes the freed room within the moment of the start wins it. The node then waits for room, and `nodes vouch` ends its peers' wait, which took 1 s in 2 runs.

**Tests.** `whole.TestTwoNodesServeAfterAPowerCutThoughTheThirdHasNoRoom`, with two power cuts, on a full disk and at a quota. Its first form refused every new file, whatever the node had freed, which no disk does. It now has a disk that counts bytes.
Also `e2e.TestANodeStartsOnAFullDiskFromItsReserve` and `upkeep.TestTheReserveIsDeletedOnlyForWantOfRoom`.

**A model-run tester** filled the 200 MB disk of a node that 0.5 had made, and killed all three nodes, six times. The cluster served within seconds each time. Six seconds after the disk was freed, the reserve had only grown back to 122 kB, since it rests between tries.
