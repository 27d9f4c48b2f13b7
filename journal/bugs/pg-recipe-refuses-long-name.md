# The PostgreSQL recipe refuses a column name of over 63 bytes

**Found by** a model-run tester.

**How it showed.** With a name of 64 bytes the recipe stopped with an error, and loaded nothing. So it does with a capital in a name that `CREATE TABLE` was given without quotes.

**Cause.** PostgreSQL cuts names to 63 bytes, and [`HEADER MATCH`](recipes-ignore-columns.md) compares the whole name in the file with the cut one.

**What changed.** Only the manual, which now says so, and to write `HEADER` alone for such a table. That loaded the tester's table in one run by hand. The recipe's file of columns still stops a load after they change.

**Test.** The bug is open, and `e2e.TestThePostgresRecipeLoadsAColumnWithALongName` is expected to fail.
