# One bad bit on each of two nodes ended ranges

**Found by** a model-run test of the operator's tools.

**How it showed.** One bit was flipped on each of two nodes, in different rows. The first node met its bit, and gave up its store. The rebuild read all of the second, which met its own bit and gave up too.
3 to 5 of 12 ranges were lost, though every row had two good copies. A rebuild is the very thing that reads cold blocks, so the second fault was not independent of the first.

**Cause.** A bad block condemned the whole store at once, and with it the node's votes and log, which were sound.

**Fix.** A node with a bad block restarts, and [asks to be given up](../giving-up-a-copy.md). If the cluster cannot spare it within 3 s, it goes on under its old id as a *damaged* member. It votes and logs,
hands every leadership to a sound replica, serves no scan, and is given no replicas. The sound node rebuilds the first victim, and the second is then given up in its turn.

The store's callers cannot unwind from a failed read, and half a command must never be saved. So a goroutine of a damaged node that meets a bad block is held there until the process ends.
Raft and the log run on other goroutines, and never read the store. Commands and clients' reads [are no longer held](bad-block-on-every-replica.md).

With a third bit, both sources of the rebuild are damaged, and neither would take over from the other. So a damaged leader whose snapshot stalls for 15 s hands that range to any voter.

**What was weighed.**

| Design | Why not |
|---|---|
| Stop with the data in place | The ranges, and on three nodes the meta group, need that node's vote to rebuild the first one. Nothing would ever move. |
| Drop only the replica with the bad block | A file holds parts of many ranges, compactions would meet the block again, and both bits may be in one range. |
| Count a damaged node as down | Two damaged nodes would each wait for the other. They count as voters, and only not as sources of a copy. |
| Scan the disks in the background | That narrows the window, and does not close it. |

**A wrong guess.** The first test counted on each node reading its rows into its cache at start. Neither met its block. The test keeps the sound node down instead, so that each of the two has to lead.

**Test.** `TestABadBlockOnEachOfTwoNodesLosesNothing`, `control.TestDamagedNodesRetireOneAtATime` and `replica.TestADamagedLeaderThatCannotSendItsCopyLetsAnotherDamagedVoterTry`.

**Cost.** Ranges that need the damaged node pause for its restart and up to 3 s more. While it waits, it does not compact.

**What is left.** See [a bad block on every replica](bad-block-on-every-replica.md).
