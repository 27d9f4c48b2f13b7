# Two recipes loaded rows into columns that no longer fitted

**Found by** a model-run tester. The files that `pull` wrote were right.

**How it showed.** After one column was dropped and another added, the PostgreSQL recipe put credits under `debit`. After a decimal came back with four places in place of two, the DuckDB merge stored 1.26 for 1.2649. Both exited with 0.

**Cause.** `HEADER` skips the names and loads by position, and DuckDB's `MERGE` casts to the table's types.

**Fix.** The manual and `pull --help` have `HEADER MATCH`, and the manual's type for decimals is plain `numeric`, which rounds nothing. The DuckDB merge compares names and types in its transaction.

**Test.** `e2e.TestTheRecipesStopAtOtherColumns`.

**Cost.** The recipe needs PostgreSQL 15.

## A last column of another type

A CSV has no types, so PostgreSQL could not notice a last column that came back under its name with another type, if the old type accepted its text. A time lost all but its date.
Both of the manual's PostgreSQL recipes now keep the table's columns in a file, and stop when those differ. Comparing with PostgreSQL's own types would refuse a partner who has chosen `text` on purpose.
The columns are read after the pull, so a change in between stops a load that would have been right. The one-line example in `pull --help` has no such check.

The test is `e2e.TestThePostgresRecipeStopsAtALastColumnOfAnotherType`, which failed while the bug was open.

**Since then,** [`sync`](../sync-postgresql.md) has replaced the recipes for PostgreSQL, and the tests in `week` have replaced theirs.
