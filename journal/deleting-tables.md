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

A repeat's outcome is kept at its home, and so goes with that table. If the table is created again within the ten minutes,
the repeat is a new transaction. Keeping outcomes by table name would need a second place to ask on every repeat, so we state the limit instead.
