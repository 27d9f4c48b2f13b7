# A retry gets its first outcome before anything judges it

## The problem

Model-run testers found eight ways in which a retry got another answer than its first try, and two of those changed data. Each was a check that ran before the lookup of the outcome, or an outcome that was never written.
The lookup had been added to each path as its need showed: for transactions only after a 400, and only if a table had lost columns.

## The rule

A node may find a reason to refuse a request, but it gives that answer only after the place that keeps outcomes has said that there is none.

## Transactions

A transaction with an id that cannot commit, for whatever reason, goes through the same loop as any other. Its attempt prepares a write that changes nothing at each of its receipts, and is then aborted.

| Option | Outcome |
|---|---|
| Ask each range to record the refusal, as was done for dropped columns | A 404, a 403 or an early 400 would stand for 12 minutes, though the table or the column has come. |
| A new command that only looks for the outcome | It would wait for cluster version 5, so the old way would have to stay beside it. It would also need its own copy of the wait for a held receipt, and would not stop a one-round duplicate that is on its way to a range which has not heard of the change. |
| Prepare and abort | Chosen. A prepare already looks for the outcome, waits for the receipt's holder and brings the range to the present columns. No format changes. |

We first recorded no 400 at all, which is the simpler rule. Reading the fault suite's check showed that it is also weaker: a client that gives up at a 400 for a dropped column could see a held copy commit once the column is added again.
So a refusal is recorded if every operation suited its table at some revision, or a table that it has replaced. An `overflow` or a `condition_failed` that follows from the operations alone is always recorded.

A refused transaction with an id now costs two Raft rounds in each of its tables, and gets 503 while the range of one of its receipts is down. A body that could never be a transaction is still refused at once.
