# One bad block on each replica cost a range its saved state

Narrowed to the case in which [every copy of the state is gone](#what-is-left).

**Found by** the test of whole nodes, in which two nodes often lost the same states.

**How it showed.** The range stayed down until `ranges recover` was run, although its rows were intact. A lone voter needed only one bad block, if its log no longer went back to a state that a peer had.

**Cause.** Each node had one copy of a replica's state, and the states of many replicas share a block. Nothing else has a state's locks, prepared writes, pins and buckets.

**Fix.** From version 5 the store keeps a spare of each record of a state, in another file (`store/spares.go`). The same batch or import writes both, so they are always of the same entry. A start that cannot read a record takes its spare, and needs no peer and no log.
Spares that have a bad block are made again from the states. The meta group's state has them too.

| Design | Why not |
|---|---|
| Keep a state in the log | The rows in the store are of a later entry, and a log cannot be replayed over those. |
| Recover the range without an operator | It can lose a committed write, as below. |
| Have each writer of a state also write its spare | There are eight, and a spare that one of them forgot would be an older state for the newer rows. |

**Cost.** A save writes its state twice, and a flush or a snapshot makes one more file. A replica's first save after `upgrade finish` waits until all states have been copied once.

**Tests.** `replica.TestAStateThatNoPeerHasComesBackFromItsSpare` again requires what an earlier test had been turned from. `store.TestTheSparesAreTheSameAsTheStatesFromVersion5` and `whole.TestRangesWhoseStatesAreInBadBlocksOnEveryNodeNeedNoRecovery`.
`whole.TestNodesThatHaveAllLostStatesStart` now spoils the spares too. It had come to allow a recovery because `status` asked for one. It now allows one only if a client finds a range down, and for no more ranges than the spoilt blocks hold on both nodes.

## What is left

If a state and its spare are both in bad blocks on every replica, and no log goes back to the range's founding, the range still needs `ranges recover`. `whole.TestARangeWhoseRowsAreIntactOutlastsItsSavedState` shows that, and is expected to fail.

No rule can do without the operator in general. A transaction is acknowledged once its writes are durable somewhere, and any design keeps them in a finite number of places until they are applied. Take two histories that differ only in the value of such a write, and destroy those places.
All that can be read is then the same in both, so a range that went on by itself would be wrong in one.

That does not cover a range that had no such write.

That proof forces only the refusal of the row whose value was destroyed. This page once claimed that no row can be served while any commit is unapplied, since the histories may as well differ in the write's key.
A model's review found that claim wrong. It assumes that the key is destroyed too, but the log can still hold the prepare, with its keys and values. Then the readable bytes say which rows are affected, and the others could be served.
The claim holds only if the prepare has also left every log.

So nothing shows that a range must stop if it had no such commit, or if a log has the prepare of each. This [stays open](../forced-losses.md#d-a-lost-state). To apply the rest of the log, a fix would need the entry that the rows are of, which only the state records, and the locks and floors of that moment.
A recovery now at least [keeps those writes in a file](stateless-recovery-ignores-log.md).

## A fix that failed

We had the meta leader begin the recovery unasked where it seemed to lose nothing: no node was gone, no export or snapshot would end, no log could have changed a stored row, and each commit in a log had its prepare there too. The marked test then passed.

We ran that rule on 12,000 endings of random histories of the real machine, whose logs had been cut a few steps before. There it also required the prepare of each verdict that the range had yet to log. It accepted 1,773, and in 65 of those it served a wrong row, with nobody told.
Requiring the prepare of each logged abort and finding as well left 57 of 1,573.

In all 57, the lost state had a commit that was waiting for its turn behind another sharer of its row. Such a commit has been logged, so the meta group may forget it, and once the log is cut only the state knows of it.
[Keeping the log for it](stateless-recovery-ignores-log.md#what-is-left) failed too. A silent loss is worse than a wait for an operator, so the rule was not kept.
This proves nothing about other designs, such as a meta group that keeps each verdict until its writes are applied and flushed.
