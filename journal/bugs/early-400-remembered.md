# A 400 for a column that was yet to come was remembered

**Found by** a model-run tester.

**How it showed.** Within 12 minutes of `load --replace`, a transaction named a column that the table had never had. Its retries still got 400 after the column was added.

**Cause.** A refusal is recorded if the transaction once suited its table. The node took the columns of a replaced table to be unknown, and so took everything to have suited them.

**Fix.** The catalog has the replaced tables' columns, and the node [tries those](../first-outcomes.md#transactions). That costs a refused transaction one more parse for each.

**Tests.** `TestATransactionIsRefusedForGoodOnlyIfItCameTooLateForItsColumns` and `input.TestOnlyAnOperationThatOnceSuitedItsTableIsOutdated`.
