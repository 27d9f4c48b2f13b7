# A node with a new disk is kept out while both others have a bad block

**Found by** a model-run test of the fix for [bad blocks in several ranges](bad-blocks-stall-rebuild.md).

**How it showed.** One node of three got a new disk after each of the others had found one bad block, in different ranges. Every range had a sound copy, but all three nodes waited for good, and the log advised giving the ranges up. `nodes remove` got 409, and a fourth node healed the cluster in two runs of two.

**Cause.** The cluster gives up an old disk only if some voter of each range has no damage anywhere. Damage is known for a node, and not for a range.

**Fix.** If a range has a majority without the old disk, but only damaged voters, the meta leader has the range's leader read a whole snapshot without that node, [around any bad blocks](next-block-stalls-rebuild.md), and drop it.
The old disk is given up once every such range has passed. These trials run one at a time, in the background, and the refusal says how many are left.

**What was weighed.**

| Design | Why not |
|---|---|
| Let the newcomer join beside its old id | Two members would have one address, which the handshake and the join both rule out. |
| Ask only for a majority | The old disk may be merely unmounted, and have the only readable copy of a row. |
| Have each damaged node report which ranges it can read | That cannot tell whether two bad blocks in one range cover the same rows. |

**Test.** `TestANewDiskIsLetInBesideTwoNodesWithBadBlocks` and `control.TestAMemberIsSparedOnceItsRangesHaveBeenReadFromDamagedVoters`.

**Cost.** In that state the newcomer waits until its ranges have been read once, at the pace of a repair. A new meta leader begins again.
