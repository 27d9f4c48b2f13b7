# A bad block on every node of a range stopped its exports

Fixed in part.

**Found by** the author of the fix for [a bad bit on each of two nodes](bug-two-flipped-bits.md), as what that fix left open.

**How it showed.** Each of three nodes had a flipped bit in one range, in different rows. No download ended, and no node was rebuilt.

**Cause.** A damaged node serves no scan, and none was given up, since any of them might have had the only readable copy of something.

**Fix.** A range can now be [copied from several damaged voters](bug-next-block-stalls-rebuild.md), and a node is given up once [a trial](bug-empty-node-kept-out.md) has shown that for each of its ranges.
So the three are rebuilt in turn, and the download ends about 6 s after they start.

**What was weighed.** Letting damaged nodes serve the scans that they can would not do, since one piece can have a bad block on every node.

**Test.** `TestABadBlockOnEachOfThreeNodesStopsNoExport`.

**Cost.** A damaged node can be given up while the other two are damaged too. Its data stays set aside until the rebuild has ended.

**Two damaged logs** cannot be mended. An acknowledged write may have been in only those two, and a node that has lost part of its log cannot say what it lost. The manual lists that with the loss of two disks.

**What is left.** A write needs the row that it replaces. If that is in a bad block, the replica is held in the middle of the command, and can keep no view. A range whose other copies are lost,
or have a bad block in the same range, is then never rebuilt. `TestAWriteToBadBlocksDoesNotEndARangeThatHasNoSoundCopy` shows that, and is expected to fail.
By reading, the same holds for [a lone voter](bug-voter-bad-block.md), which cannot apply the promotion of its learner while it is held.

The held replica could ask a peer for the row. But it needs the row as of its own entry, which a peer that is ahead has overwritten. A peer that is behind has it only if nothing wrote the row in between,
and the one record of that is the bad block. What is left to try is to have the leader refuse, before it logs them, the writes whose rows a damaged voter cannot read.
