# The manual's merges applied changes to rows that they did not lead from

**Found by** a model-run tester, in both recipes. They were gaps in [an earlier fix](merge-recipe-rerun.md).

**How it showed.** A PostgreSQL job started while the last one, or a whole load, was still running. It waited for the lock, and merged Monday's changes over a later snapshot.
A DuckDB merge failed one night, and the partner loaded the table afresh. The next job merged the leftover `changes.parquet` over the newer rows. Every job exited with 0, and rows stayed wrong for good.

**Cause.** Neither merge checked, in its own transaction, that the table still held what the changes lead from. Jobs that overlapped also wrote the same `filtered.csv`, while the first might be reading it.

**Fix.** In both recipes the table's comment names what it holds, gives the pull its starting point, and is compared again in the transaction that merges and sets it.
For DuckDB it names a file that is never rewritten. A whole reload drops the comment, and a table without one gets all of its rows. Each job filters into a file of its own, in the recipe for a whole copy too.

**Weighed.** `pull` could refuse to replace a copy whose changes are unapplied. But it cannot see a reload from another file, which is just as wrong.

**What is left.** A job takes its download from a fixed name, so that a stopped one can resume. It would take another job's only if that one's whole pull fitted between two of its commands.

**Tests.** `e2e.TestThePostgresRecipeAppliesChangesOnlyToTheirSnapshot` and `e2e.TestTheDuckDBRecipeAppliesChangesOnlyToTheirCopy` run the manual's text.

**Cost.** Other writers of the PostgreSQL table wait for the merge. The DuckDB recipe needs `jq`, and its first run after a reload fetches the whole table again.

**Since then,** [`sync`](../sync-postgresql.md) has replaced the recipes for PostgreSQL, and the tests in `week` have replaced theirs.
