# A bad block just after a range stops its rebuild

Still open.

**Found by** a model-run test of the fix for [bad blocks in several ranges](bug-bad-blocks-stall-rebuild.md).

**How it showed.** One node had a flipped bit in the first range, and another in the first row of the second. The third got a new disk. The two passed the first range back and forth every 15 s, and it was never rebuilt.

**Cause.** A snapshot's scan reads the next block of each file to learn that the range has ended. So the node with a sound copy is held too.

**What is left to try.** The scan could learn from a file's index that the next block lies outside the range, and not read it.

**Test.** `e2e.TestABadBlockJustAfterARangeDoesNotStopItsRebuild`, which is expected to fail.
