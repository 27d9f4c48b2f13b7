# A restore erased columns that its backup lacked

**Found by** reading the manual's caveats against [the rule for loads](load-destroys-unnamed.md), which destroy nothing that their user has not named.

**How it showed.** A column was added after a backup, and filled. `restore --replace` then made it null in every row, exited with 0, and said nothing. A grant with `is null` on that column would then match all rows.

**Cause.** Columns are matched by name, and a node takes a row that lacks a nullable one.

**Fix.** As in a load, the restore is refused if the table has rows, unless it has `--null-missing`. It looks twice. The first look comes before it begins, so that a refusal leaves no hidden tables and ends no other restore's.
The second uses the definitions of its hidden tables, and comes once the cluster watches for writes, so a row or a column that arrives between the two is not lost.

A check in the meta group would also cover programs that call `BeginRestore` themselves. It was not built: that group sees neither whether a table has rows nor what such a program's rows will hold.

**Tests.** `whole.TestARestoreErasesNoColumnUnasked`, and the mixed model test, which now expects the refusal. No test puts a change between the two looks.

**Cost.** One list of the tables, and two scans for one row in each table that has such a column. A column that is null throughout needs the flag too.
