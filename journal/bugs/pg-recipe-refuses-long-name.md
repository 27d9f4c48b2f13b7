# The PostgreSQL recipe refuses a column name of over 63 bytes

**Found by** a model-run tester.

**How it showed.** With a name of 64 bytes the recipe stopped with an error, and loaded nothing. So it does with a capital in a name that `CREATE TABLE` was given without quotes.

**Cause.** PostgreSQL cuts names to 63 bytes, and [`HEADER MATCH`](recipes-ignore-columns.md) compares the whole name in the file with the cut one.

**What changed.** At first only the manual, which said to write `HEADER` alone for such a table. Then [`sync`](../sync-postgresql.md) replaced the recipe. It has the server cut each name, and refuses two that become one.

**Test.** `week.TestPostgreSQLTakesLongAndOddNames`.
