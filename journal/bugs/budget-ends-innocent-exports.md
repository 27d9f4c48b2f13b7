# Two stalled partners got every other partner's export ended

**Found by** a model-run test of leases, schedules and disk limits.

**How it showed.** Two partners took instants of one table, seconds apart, and stalled. Ten others exported another table, and held 5 KB each. When history passed 92% of `--export-disk-bytes`, all twelve got `410 budget`.
With one stalled partner the ten went on.

**Cause.** A node ranked pins by the bytes that no other pin sees, and named them all if no prefix of that list was enough. Instants that are close together share nearly all of their versions, so the two that held
everything counted for nothing, and came last. Our tests had spaced their instants out. The disk guard used the same list, and at its fourth level ended every pin that held a byte.

**Fix.** A node that is short of room divides its history into *shares*, each with the exact set of live pins that need it (`upkeep/evict.go`). It begins by supposing that all pins end, and spares one after another
while the rest still free enough. It tries first the pin with the least claim, where a share is split equally among its pins. No pin in the result could be spared.

The disk guard asks the same search for its shortfall at level 3. At level 4 it asks for everything but a 256th of the reserve, which is too little to move a node by a level. The last pins go when writes are refused.

**What was weighed.**

| Design | Why not |
|---|---|
| End the best run of neighbouring pins | A partner between two stalled ones has often released the ranges that matter, and would be ended with them. |
| End the pin that holds most, and look again | With forty that share a little more than one other pin holds alone, that ends forty where one would do. |
| Try each share's pins as a candidate set | Shares grow with the square of the pins, so this grows with the fourth power. |
| Keep the shares in each range's report | A busy range reports several times a second, and they are needed only when a disk is short. |

**Test.** `upkeep.TestOnlyThePinsThatHoldTheExcessEnd`, `upkeep.TestThePinsThatEndFreeEnoughAndNoneCouldBeSpared` and `control.TestTheDiskGuardFreesWhatHelps`. In the case that showed it, none of the ten is ended.

**Cost.** A node that is over its limit locks each of its ranges briefly, twice a second. Level 3 may end several instants at once, where it ended one.

**What is left.** The set is minimal, but not always the smallest: finding that is a hard problem. An instant counts as one, however many exports it has.
