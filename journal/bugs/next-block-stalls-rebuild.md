# A bad block just after a range stops its rebuild

**Found by** a model-run test of the fix for [bad blocks in several ranges](bad-blocks-stall-rebuild.md).

**How it showed.** One node had a flipped bit in the first range, and another in the first row of the second. The third got a new disk. The two passed the first range back and forth every 15 s, and it was never rebuilt.

**Cause.** A snapshot's scan reads the next block of each file to learn that the range has ended. So the node with a sound copy is held too.

**A wrong guess.** The plan was to learn from a file's index that the next block lies outside the range. An index has only a bound on each block's last key, so it cannot say where the next one begins.
The deeper cause was that a snapshot had to come from one node.

**Fix.** On a store that is known to be damaged, a snapshot's scan returns the error of a bad block, and is no longer held there. The leader then logs an empty command, at which every member saves and keeps a view.
Those views have the same records, so the leader reads each megabyte from the first voter that can get past the last key. That also rebuilds a range with bad blocks on both of its remaining nodes.
If no voter can read some key, the snapshot is broken off, and tried again after 15 s.

**Test.** `replica.TestARangeIsRebuiltFromTwoVotersThatEachHaveBadBlocks` flips real bits, and writes meanwhile. `replica.TestARowThatOnlyOneVoterCanReadNeedsThatVoter` shows that no copy has a hole.

**Cost.** The log has one more kind of entry, and peers two more questions. The part of a range before its first bad block is sent twice. A view that the leader fails to drop holds the store's files for 10 minutes.
