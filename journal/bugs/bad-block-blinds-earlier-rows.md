# A bad block at the start of a file hid all the rows before it

**Found by** a model-run test of the store under damage.

**How it showed.** Each node of a pair had one flipped bit, in different rows, and both had stopped cleanly. A write stalled the first, and it was never mended, though the second could look up every row that it had lost.

**Cause.** Pebble reads the first block of every file in a scan's way before it yields a key. So the second node could scan nothing from the start of the range, and there the first had its own bad block.

**Fix.** A scan for a copy that meets a bad block goes on from one file's first key to the next (`View.ScanAsFarAsItCan`).

**A wrong guess.** That alone passed in process and still failed on real nodes. The bad block hid 2,500 rows, the mend tried the peer again after each, and Pebble searches a bad block for a flipped bit at every read. The steps now double.

**Test.** `replica.TestABadBlockAtTheStartOfAFileHidesNoEarlierRow`.

**Cost.** None on a sound node.
