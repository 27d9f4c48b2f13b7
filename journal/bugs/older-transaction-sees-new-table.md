# An older transaction saw a new table beside the earlier rows of the others

It was reported with [the design](../sync-postgresql.md), and a model-run tester confirmed it.

**How it shows.** A `REPEATABLE READ` transaction reads `accounts`. A `sync` then changes that table and creates `entries`. The transaction goes on to read tonight's entries beside last night's accounts.
In the same way it sees nulls in an added column of a table that it had not touched. Those are wrong if the column came by a wider grant, or took the name of a dropped one.

**Cause.** PostgreSQL shows every transaction the newest catalog, whatever its snapshot.

**Fix.** **A new table or column gets its name only once no snapshot from before its rows is left.** The night's one transaction builds and proves everything under the real names, and ends by renaming what is new to `_tidemark_new_N_NAME`.
`sync` then waits, and renames them back. The catalog is the only record, so the next run finishes what a kill or a deadline has left. A schema's first night needs none of this, since all of its rows are frozen.

The wait writes one row, and repeats `VACUUM (FREEZE)` of that table until its `relfrozenxid` has passed the row. A look at `pg_stat_activity`, as `CREATE INDEX CONCURRENTLY` takes, would miss the readers of a standby.
With a standby of PostgreSQL 15 and an old transaction on it, once each: under `hot_standby_feedback` the sync waited its 12 s, and the reader was told that the table did not exist. Without that, the standby ended the reader before it replayed the renaming.

| Option | Outcome |
|---|---|
| Fill the new table without `FREEZE` | That transaction sees it empty, which is as wrong. |
| Create it empty beforehand, and wait for older snapshots | The same, for every snapshot between the two commits. |
| Lock all of the job's tables against readers | A first query takes its snapshot before it waits for its lock. All readers would wait, and some would still be wrong. |
| Wait for older snapshots before the commit | New ones begin until the commit. |
| Lock all tables, and fill them all again with `TRUNCATE` and `FREEZE` | It is sound in one transaction, but rewrites every table for one column, shuts readers out meanwhile, and is refused beside the partner's foreign keys. |
| A row policy that raises an error for an older snapshot | Superusers pass it by, and it makes `pg_dump` fail for other users. |
| A function that raises that error while a query is planned, from an empty index | It would have to be declared immutable, and `COPY table TO` has no plan. |
| Views over one set of tables for each shape | The partner could no longer add indexes, columns and foreign keys. |
| **Commit under working names, wait for older snapshots, and then rename** | Chosen, and the only one that was built. It was at first rejected for its costs. |

**Costs.** All rows still change in one transaction, but the new names come later: by one `VACUUM` of one row on an idle server, and by as long as the oldest transaction otherwise. That may be a writer in another database.
Meanwhile `SELECT *` shows the working name, a column that was dropped and added again cannot be named, `--then` is held back, and so is the next night. After 10 s `sync` says which sessions it waits for. Only the owner of `_tidemark_sync` can add a table or a column.

**Tests.** `week.TestAnOlderTransactionSeesOneInstantWhenATableOrColumnIsAdded` replaces the marked one, and adds a column, `COPY`, a kill and a deadline.
Two tests that keep an old transaction open across a new column now end it before they expect `sync` to. The week's reader also reads what has a working name, and requires the same rows of it.
