# A retry was judged by its tables' new columns

**Found by** a model-run tester.

**How it showed.** A transaction put a decimal and added to it. The column was dropped and added with more places, and the retry got `overflow`, which says that nothing was written. A row that the new columns made too long gave 413 in the same way.
Our test also showed the reverse: a first try got `overflow`, the column changed, and the retry committed.

**Cause.** The node looked for an earlier outcome only after a 400. A failure that followed from the operations alone was returned before any range was asked, and was not recorded.

**Fix.** [Every refusal first asks for the outcome](../first-outcomes.md#transactions), and such a failure is recorded. That page has the options and the cost.

**Tests.** `TestATransactionsRetryGetsItsFirstOutcomeWhateverItsTablesAreNow`, and those in `cluster/txn/refused_test.go`.
