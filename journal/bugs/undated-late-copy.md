# A late copy of a transaction that has no date is applied again

Closed by [a change of the interface](../callers-declare.md), after this was written. It is what is left of [replayed transactions](late-copy-go-client.md) and of [a late commit on a new table](late-commit-hits-new-table.md), which model-run tests found.

**How it shows.** A transaction has an `Idempotency-Key` and no `Tidemark-Sent`. A proxy holds a copy until its outcome has been dropped, or until its tables have been replaced.

**Why no fix is possible.** A node learns a request's age only from the request, or from its own socket, and a proxy hides the second.

- *After the outcome is dropped.* The keys are the client's random text, so telling every old one from a new one takes room for each, for good. Any bounded store forgets some, and must then apply them or refuse new transactions.
- *After the tables are replaced.* The released manual says that the same key and body are then a new transaction. A loader that numbers its batches relies on that when it fills a table again, and its request is the held copy, byte for byte.
  Answering with the old outcome would acknowledge rows that were never written, and refusing for good would stop the loader.

**What we tried.** Asking for the request again [stops a held DELETE](delete-held-in-proxy.md), because one question covers all copies for a name. Here each transaction would have to be asked for again, and the question stored,
so every undated write through a proxy to a replaced table would fail once and wait a second. Asking only for those that the old table knew would need its outcomes to outlive it, which [failed before](../deleting-tables.md#repeats).
Probing the client with `100 Continue` would do as much harm here as it did for deletions.

**Test.** `txn.TestAnUndatedCopyIsNotAppliedAgainAfterDays` and `TestAnUndatedTransactionThatAProxyHeldSparesTheNextTable`, which are expected to fail.
