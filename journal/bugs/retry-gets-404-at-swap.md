# A retry that met a replacement got 404

**Found by** a model-run tester.

**How it showed.** A transaction named a column that had been dropped since. If its retry met a load's swap, it got `table_not_found`, though the table existed throughout.

**Cause.** The search for the earlier outcome ran after the loop that tries a request again on the current tables.

**Fix.** It runs [inside that loop](../first-outcomes.md#transactions). This costs nothing.

**Test.** `api.TestARefusedRetryThatMeetsASwapAsksEveryTableThatMayHaveItsOutcome`.
