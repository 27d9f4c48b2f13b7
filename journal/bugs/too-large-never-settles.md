# A transaction that was too large never settled after a lost answer

**Found by** a model-run test of the [limit on the rows that a transaction replaces](add-to-large-rows.md), which caused it.

**How it showed.** `load` replaced rows of 900 KB with short ones, and one connection dropped. It exited with an unknown outcome, where it would otherwise have halved the batch.

**Cause.** The new 413 is recorded under the idempotency key as the transaction's outcome. But neither the client nor the manual counted it among the answers that settle a doubt.

**What failed.** We let any node's `too_large` settle the call, thinking that it is either the recorded outcome or follows from the request's bytes. It also follows from the table's definition.
A model-run test of that fix committed a transfer, lost the answer, and made one of its tables again with a longer key. The repeat got 413, and in three runs of three the client said that nothing was written.
A wrong answer is worse than an unknown one, so the fix was undone. A case of `client.TestWhatSettlesATransaction` now guards against it.

**Fix.** The coordinator marks a refusal for size once every table has it on record, and only that 413 has the header `Tidemark-Settled`. The Go client takes only that one as the outcome.

**Test.** `client.TestATransactionThatIsTooLargeSettlesAfterALostAnswer`, `txn.TestOnlyARefusalForSizeThatIsOnRecordIsSettled` and `api.TestOnlyARecordedRefusalForSizeSaysThatItSettles`.

**Cost.** One header.
