# The retry of a commit got 400 if it met a second replacement

**Found by** a model-run tester.

**How it showed.** A transaction committed, a column that it wrote was dropped, and the table was replaced. A retry during a further replacement got 400.

**Cause.** The retry took its table from one view, and that table's predecessors from a later one, where a table that has itself been replaced has none. The path for refusals also lacked the check that the tables are still current.

**Fix.** The predecessors come from the view in which the table was found. Refusals no longer have [a path of their own](../first-outcomes.md#transactions). This costs nothing.

**Test.** `api.TestARefusedRetryThatMeetsASwapAsksEveryTableThatMayHaveItsOutcome`.
