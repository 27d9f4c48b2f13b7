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

## Admins' changes

A node already marked a command as doubted when it sent it to a second meta leader, and a refusal was then recorded too. A request with an `Idempotency-Key` is doubted from the start, since its client may send it again.
`Machine.MustRecord` is the one test of whether an answer needs a record. The state machine uses it for what it finds, and the leader logs any answer of its own that passes it.

| Question | Chosen | Rejected |
|---|---|---|
| Is every request's outcome recorded? | Only if it has an id. | A change with only `If-Match` takes its id from the tag, so one `in_use` would stand until the object changed. |
| Is every answer an outcome? | Not 401, `conflict`, 429 or 503, which did not judge the request. | The doubted path used to record a `conflict`, which tells the client to send the request again with a new date. That retry could never succeed. |
| Can a cluster at version 4 have the fix? | No. | Setting the mark needs no new format, but version 4 would then record each `conflict`. |

## Exports

An export's id follows from its request, with the product's defaults in place of those that the key would shorten. For a key whose limit is 8 hours or more, that is the id of version 4.
For any other the node also looks under the other version's id, so a repeat finds its export across an upgrade. A hash of the body would have lost every earlier export, and `pull` encodes its saved request anew.

A node that would refuse a request with an id first sends a claim that has the ids and no table. Every release answers that with the earlier exports or with a refusal, so it needed no new message.

A refusal is not recorded. Released clients wait for a snapshot by repeating one id until the 404 ends, and a partner must not be able to fill the meta group with requests that are refused.

## The rules at cluster version 6

A transaction's receipt is under the first operation's key, or else the lowest key that the transaction writes there. An attempt holds its receipts from its prepare until it is decided. A failed condition is recorded in every table before it is answered.
A transaction that its node must refuse, as for a missing column or table, first prepares at its receipts in the tables that are left, and so finds any earlier outcome.
