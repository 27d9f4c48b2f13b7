# An older transaction sees a new table beside the earlier rows of the others

**This is open.** It was reported with [the design](../sync-postgresql.md), and a model-run tester confirmed it.

**How it shows.** A `REPEATABLE READ` transaction reads `accounts`. A `sync` then changes that table and creates `entries`. The transaction goes on to read tonight's entries beside last night's accounts.
In the same way it sees nulls in an added column of a table that it had not touched. Those are wrong if the column came by a wider grant, or took the name of a dropped one.

**Cause.** PostgreSQL shows every transaction the newest catalog, whatever its snapshot.

| Option | Why not |
|---|---|
| Fill the new table without `FREEZE` | That transaction sees it empty, which is as wrong. |
| Lock all of the job's tables against readers | It stops this case, but a first query takes its snapshot before it waits for its lock. All readers would wait, and some would still be wrong. |
| Wait for older snapshots before the commit | New ones begin until the commit. |
| Commit under hidden names, wait for older snapshots, and then rename | This is sound. But the tables no longer change in one transaction, and any long transaction in the database, such as a dump, keeps the new table away for as long. |
| A row policy that raises an error for an older snapshot | Superusers pass it by, and it makes `pg_dump` fail for other users. |
| Views over one set of tables for each shape | The partner could no longer add indexes, columns and foreign keys. |

These were reasoned from PostgreSQL's behaviour, and none was built. A reader that begins with `LOCK` is safe, since that takes no snapshot, and fails for a table that does not exist yet.

**Test.** `week.TestAnOlderTransactionSeesOneInstantWhenATableIsAdded`, which is marked.
