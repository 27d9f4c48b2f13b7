# A retry could not learn its outcome once one of its tables was deleted

**Found by** a model-run tester.

**How it showed.** A transaction wrote to two tables, and one was deleted. The retry got 404, and 400 once the table was created with other columns. The other table had the outcome all along.

**Cause.** The node needed the keys of all operations before it would ask any table.

**Fix.** It [asks](../first-outcomes.md#transactions) the tables that are left, and passes over one that is missing, has another primary key, or is no longer open to the API key.
A table that the key has lost is not asked, since a failed condition's message shows that table's values.

**Tests.** `TestATransactionsRetryGetsItsFirstOutcomeWhateverItsTablesAreNow` and `input.TestARefusedBodyGivesTheKeysThatCanStillBeRead`. `TestARepeatOutlivesTheTableThatDecidedIt` had expected the 404, and now expects it only of a new transaction.
