# The recipe for PostgreSQL only appended

**The rule.** The manual's recipes are right on their second night.

**How it showed.** The second night left 19 rows for 9, deleted ones included, and exited with 0. With a primary key it failed instead. The recipe's test emptied the table between its runs.

| Option | Result |
|---|---|
| `TRUNCATE` before `COPY` | It ignores snapshots, so a reader's older transaction would see the table empty. It also blocks every reader during the load. |
| Load a new table, and rename it | The older transaction sees that one empty too, and views and grants stay with the old table. |
| `DELETE` before `COPY`, in one transaction | **Chosen.** A reader sees one night or the other, and a failed load leaves the last. The price is dead rows until the next vacuum. |

A lock that admits readers comes first. Without it, of two runs at once, the second would not delete the rows that the first had inserted. The three statements are one `-c`, so they are one transaction whatever `psql`'s settings are.

The page also advised piping `pull -o -` into `psql`. It now advises `--exec`, since a short input would replace the table.

**Test.** `e2e.TestThePostgresRecipeReplacesTheRowsOnItsSecondNight`, which has such an older reader, and a night that fails.

**A model-run tester** only read the recipe, and did not run it.

**Since then,** [`sync`](../sync-postgresql.md) has replaced the recipes for PostgreSQL, and the tests in `week` have replaced theirs.
