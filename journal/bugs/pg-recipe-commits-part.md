# A killed filter made psql commit part of a table

**Found by** a model-run tester.

**How it showed.** With `perl` killed in the whole-copy recipe, PostgreSQL had the first rows, the last one cut short, and the exit code was 0.

**Cause.** The filter was piped into `psql`, which takes its death for the end. The marker of `pull` guards only against the death of `pull`.

**Fix.** The filter writes a file, and `psql` starts once it has succeeded, in the manual and in `pull --help`.

**Test.** `e2e.TestPostgresLoadsTheCSVWithTheSameValues` runs both recipes with a filter that dies.

**Cost.** Room for a second file. Only a table that needs no filter loads without a file.
