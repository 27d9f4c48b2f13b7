# Two of three nodes serve nothing after a move is given up

**Found by** a model-run tester.

**How it showed.** One node of three was down. A second was stopped to be moved, the third restarted, and the second was then started on its original folder. Nothing committed until the first returned.

**Cause.** We had guessed that the move left something behind. The nodes' logs show that it does not: the original starts in a second, and its peer takes it.
The second node was stopped before the dead one could be demoted, and both live nodes have restarted since. So neither is confirmed, and two unconfirmed voters of three are no quorum.
That is the case "all of a range's nodes restart, and one stays down" of [the known waits](../confirmed-replicas.md#where-this-is-less-available-than-plain-raft). The two cannot tell it from one in which a disk was put back, and only the dead node has the later writes.

**Fix.** If the first node's process has crashed, as in the tester's case, the second's stop now [has it demoted](waits-for-operator.md). If its whole machine is silent, as in the test below, the wait stays.

**Test.** `whole.TestTwoOfThreeNodesServeOnceAMoveIsGivenUp` keeps its marked check. It now also requires that `status` asks for `nodes vouch`, and that the cluster serves within 10 s of that.

**Cost.** None.
