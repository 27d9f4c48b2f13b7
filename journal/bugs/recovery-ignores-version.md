# Messages of version 5 were sent at version 4

**Found by** a model's reading of the code. No harm was seen, since release 0.4 skips the fields and refuses the frame.

**The cause.** The two checks of [versions](../../docs/versions.md) cover only commands. A recovery's answers and its report had their new fields at any version, and the survivor of a pair asked for a longer log with a new kind of frame.

**The fix.** All three wait for version 5. At version 4 a page cannot say that a row is in doubt, so a node withholds such a row from a founder on another node, whatever its release.

**What stays.** Three requests set a field of Raft's that 0.4 ignores: an observer's for marks, a mending's to read past bad blocks, and a wake-up's term. Only a node that has asked gets the new answer.
Holding those back would leave an upgraded node at version 4 less able to mend than 0.4, whose question for that is gone. The page on versions now allows that form.

**The cost.** Until `upgrade finish`, [a pair that loses a member in a joint change](pair-lost-in-joint-change.md) waits as in 0.4, and a recovery leaves out more rows of a bad block.

**Tests.** `recovery.TestAnAnswerAtVersion4HasNoLaterFieldAndNoRowThatIsInDoubt` and `replica.TestASurvivorAsksForALongerLogOnlyFromVersion5`.
On real processes, a cluster of 0.4 with a bad block on each node was recovered with one, two and all three nodes upgraded, once each.
