# The manual's merges left wrong rows after a kill

**Found by** a model-run tester.

**How it showed.** The DuckDB job was killed after its merge, and before it moved its base. A row that then changed back stayed wrong for good. The PostgreSQL recipe did the same with a stale `--since`.

**Cause.** Nothing tied the starting point of the changes to what the database held.

**Fix.** For DuckDB, `pull` now advances the base itself, in [one plan](../publishing.md) with the changes, and the job applies any changes that it finds before it pulls. For PostgreSQL, the table's comment names its snapshot, is set in the merge's transaction, and gives `--since`. The filter there writes a file, since a pipe from a filter that is killed would commit a part of the changes.

**Test.** `e2e.TestTheRecipesMergeChanges` runs the manual's text, and kills it after the commit.

**Cost.** One more file for PostgreSQL.

**Since then,** [`sync`](../sync-postgresql.md) has replaced the recipes for PostgreSQL, and the tests in `week` have replaced theirs.
