# Two recipes loaded rows into columns that no longer fitted

**Found by** a model-run tester. The files that `pull` wrote were right.

**How it showed.** After one column was dropped and another added, the PostgreSQL recipe put credits under `debit`. After a decimal came back with four places in place of two, the DuckDB merge stored 1.26 for 1.2649. Both exited with 0.

**Cause.** `HEADER` skips the names and loads by position, and DuckDB's `MERGE` casts to the table's types.

**Fix.** The manual and `pull --help` have `HEADER MATCH`, and the manual's type for decimals is plain `numeric`, which rounds nothing. The DuckDB merge compares names and types in its transaction.

**Test.** `e2e.TestTheRecipesStopAtOtherColumns`.

**Cost.** The recipe needs PostgreSQL 15.

## What is left

A CSV has no types, so PostgreSQL cannot notice a last column that comes back under its name with another type, if the old type accepts its text. The manual says so.
No fix was tried. `e2e.TestThePostgresRecipeStopsAtALastColumnOfAnotherType` is expected to fail.
