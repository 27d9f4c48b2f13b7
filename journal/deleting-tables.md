# Deleting a table that transactions are using

## Problem

A transaction over several tables is decided in one of them. A deleted table's replicas used to go at once, decisions and all.
An attempt that was in doubt in another table then had nobody to ask: its rows stayed locked, and that table could never be pinned again.

We found it by reading. `TestDeletingATableLeavesItsTransactionsWholeInOthers` then failed in one run of two, with a pin that timed out.

## Options

| Option | Against |
|---|---|
| Abort whatever had its home in a deleted table | It may have committed, and been applied in a third table. |
| Keep the ranges for a fixed time | A participant can be down for longer. |
| Empty the ranges of decisions, and then delete | A crash in between leaves a table that exists and takes no writes, and a dead range blocks the deletion. |
| **Delete the name, close the ranges, and remove them once they hold no decision** | The disk is freed some seconds later, and not at all while one of the ranges is down. |

A closed range aborts what it could still decide, and prepares nothing. Once every range has said that it holds no decision, the
catalog marks the table purged. From then on, "home in a purged table" proves that an attempt which is still in doubt did not commit.

A range is passed over only if most of its voters are on nodes that have been replaced, or removed and silent for `--dead-after`.
Silence is not enough, since the decision may come back with the node. At first, 2 s of it ruled out a node that was being drained.
A stall of two such nodes could then have torn a transaction.

## Requests that outlast the ranges

An independent check on separate machines found 5 transactions, of 26,000 on a table that was often deleted, that took their whole 10 s and then got `unavailable`.
A closed range answers `table_not_found`, but a request that had been held up until the purge found no range at all, and went on looking for a leader. It kept its place in the admission window meanwhile, and a read did the same for 5 s.
The router now ends any call for a purged table. The answer is `table_not_found`, unless an attempt may have committed. Ending calls as soon as the table is deleted would be wrong, because closed ranges still have decisions to give out.

## Repeats

A repeat's outcome was kept only at its home, and so went with that table. If the table was created again within the ten minutes,
the repeat applied a second time, in tables that had never been deleted too. We first only stated that limit (b684c1b), which was wrong:
it broke a promise about rows that nobody had touched. `TestRepeatsApplyOnceWhileTheirFirstTableIsReplaced` counted 824 adds for 808 transactions.

| Option | Against |
|---|---|
| Closed ranges keep their outcomes, and the new table's transactions ask there first | Empty ranges must be kept and repaired. Each predecessor costs a round, and one that is down stops the new table, though loss is a reason to replace it. The old key may have another encoding. |
| Hand the outcomes to the other tables on deletion | Deletion takes as long as copying 24 minutes of outcomes. |
| Keep them in a table of their own | One more participant. |
| Make the oldest table the home | That one can be deleted too. |
| **Keep a receipt in each of the other tables** | A lookup and a small record for each further table. A failed condition takes a round in each table, and needs them all up. |

Receipts (d2473d2) ride on the prepares and commits that are sent anyway, and deletion is unchanged. A transaction on one table has none.
Two-table puts from 64 clients, on three nodes sharing six cores, ran at 7,300 to 8,000 a second before and 6,900 to 8,100 after,
in four runs of 8 s each. The data fitted in memory, and we did not measure the lookup on a cold disk.

A record alone is not enough: the first copy may still be in doubt in the table that stays, and two adds share a key.
So an attempt holds the receipt until it is decided, and other copies, and failures, wait.
The simulation deletes no table. It gives the copies of a request different homes, which all stay alive.

| Planted bug | Seeds that fail, of 64 |
|---|---|
| No receipts | 43 |
| A prepare ignores the holder | 23 |
| A failure ignores the holder | 4 |
| A failure is recorded only at the home | 25 |
| A restart forgets the holder | 6 |

Our first version passed 1,000 seeds and failed seed 2,976. One copy recorded a failure at the home and got no further. The next was
answered from that record alone, and a third, with another home, committed. Now every failure goes to all the tables, wherever it was found.

Reading this path showed two more faults. A closed range's `table_not_found` was recorded as the outcome, so a repeat would have got it
after the table was back. And a repeat had the first copy's decision forgotten once its own participants knew, which after a replacement
need not be the first copy's. Now only the attempt that made a decision, or its range, has it forgotten.

## When the home is lost

Passing over a lost range made "purged" no proof of an abort. [That bug](bugs/lost-range-tears-other-tables.md) has the fix.

## The rules at cluster version 6

A deleted table's ranges are first closed to new transactions, and then removed. A range that is down delays the removal until it returns, or until its nodes have been replaced, or have been removed and count as dead.
A table's name is used again only once its deletion is no longer [pending](../docs/http.md#pending-deletions), and every node has heard that it is free, or has stopped serving.

A load's hidden table cannot be pinned, and takes its name in one command of the meta group. The table that it replaces is closed as a deleted one is,
but keeps its ranges while it is pinned, and for as long as outcomes are kept. Meanwhile a transaction with an idempotency key first asks there for its outcome, and bars any other try from committing there.
