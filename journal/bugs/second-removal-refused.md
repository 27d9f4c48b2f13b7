# The manual's steps for two lost disks failed on four nodes

**Found by** a model-run test of [giving up a copy](../giving-up-a-copy.md).

**How it showed.** The manual said to remove both old ids, and then to start empty nodes. On four nodes, the second removal was refused with `add a node before removing this one`, and the second empty node waited.

**Cause.** A removal must leave three nodes that stay. The steps hold only from five nodes up.

**Fix.** The manual replaces the two nodes one after the other, since the first replacement makes the second removal possible. The check stays as it is: it runs in the state machine, so an old log must meet the same refusal.

**Test.** `control.TestTwoLostDisksOfFourAreGivenUpOneAfterTheOther` follows the steps, and shows the refusal of the old order. The steps were also run on four processes.

**Cost.** None.
