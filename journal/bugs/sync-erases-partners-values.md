# Sync erased a partner's own values in PostgreSQL

**Found by** a model-run tester, who gave a table a column and a unique index of its own, and then had two rows exchange their indexed values.

**How it showed.** The manual says that added columns stay. The column did, but all of its values were back at their default, an identity column was numbered anew, and `sync` exited with 0.
In a second trial it deleted the rows of an archive that inherited from the table, and which no `sync` had made. In a third, it deleted rows that referred to a partition of the table with `ON DELETE CASCADE`.

**Cause.** When changes do not apply, `sync` deletes all rows and copies the export in. That also follows a write to the table during the download, or a new primary key. Only cascading foreign keys to the table itself were guarded, and the proof reads only the export's columns.
And a statement on a table reaches those that inherit from it, so the archive's rows passed for an alteration.

**Fix.** Before all rows are deleted, the key and the partner's columns go to a temporary table, and rows are inserted with those values. Refusing instead would have stopped a sound job on any night with such an exchange.
Under another primary key the rows cannot be matched, so that needs `--adopt`. So does a table that has heirs. `ONLY` would have spared their rows, but readers of the table would then see more than was proved. The guard for foreign keys now covers partitions and heirs.

**Test.** `week.TestPostgreSQLKeepsWhatIsThePartnersWhenAllRowsAreReplaced`.

**Cost.** On such a night, a table with columns of the partner's is written to a temporary table first. That was not timed. Other nights are as they were.
