# Purging rows

## The problem

A table with a retention period had no way to drop its old rows, but a program that scans and deletes. Such a program pulls every row over the network, and has no pace.
Under a pin it moves all that it deletes into history, which can end exports. And the disk stayed full until later writes set off compactions.

## Where it runs

| Design | Verdict |
|---|---|
| In the command, over scans and transactions | It needs nothing new in the nodes, but sees neither the governor nor the budgets, and leaves no audit line. The Go client's idempotency keys would keep each emptied range for up to 24 minutes. Not built. |
| A deletion of a span of keys, in a range's log | It is the quickest, but serves only conditions on the key, and a pin needs each row in history anyway. Not built. |
| A job in the meta group | It would outlive its command, but needs a record, a lease and a way to cancel it. Not built. |
| **Steps of a second on a storage node** | A step keeps only a key, so any node takes the next, and a retry does no harm. |

A row is deleted at the version that was read. After a conflict the step reads the rows again, and goes on by halves. A condition on the key alone needs no version, so a hot row cannot starve it.

**Budgets.** Before each step on a pinned table, the node asks for the cluster's usage, and takes a quarter of the room that is left below half of the tightest budget. The usage lags by up to 2 s, so a step that has used much of its allowance then waits that long.
The other half is left to live writes. A snapshot that is kept for a week can thus hold a purge up for a week, and the command says what it waits for.

## The pace

Three nodes, the clients and another small cluster shared four cores, so these figures are rough. The table had 1.5 million rows and 610 MB, and took 1,000 skewed reads and 100 writes a second.

| Rows in a transaction | Rows a second | Read p99 during a purge, ms | Without one, before and after |
|--:|--:|---|---|
| 256 | 8,000 to 15,000 | 3.4, 3.2, 2.5 | 1.0 to 2.9, median 2.0 |
| 32, and thrice the cost for the governor | 3,900 to 8,200 | 2.9, 2.0, 1.8, 2.8, 1.8 | 0.9 to 3.4, median 1.6 |

The medians' ratio fell from 1.6 to 1.2, against a promise of 1.5. But the quiet runs differ among themselves by more than that, and three of the last five purges were over 1.5 times the run just before them. So this does not prove the promise.
Only the governor of the node that takes the step sets the pace. It does not hear of slow reads on other nodes that hold the rows.

## The disk

The store's reclaimer already compacted after range deletions. It now takes an interval in which one commit has deleted a quarter of the rows for such a deletion, with that share of its bytes as the gain. After a restart it finds those in the files' properties.
Deleting 70% of that table, evenly among its keys, left 616 MB on each node for as long as it was watched, which was 25 s. Now it leaves 184 MB within 10 s.

Waiting for the ranges to be retired would have missed such a purge, and any range that keeps an idempotency record. Judging whole files would have missed a purge whose flush also holds one write to another table.
Deletions that are sparser than a quarter are left to ordinary compactions, even if several purges add up to more.
