# The follower missed changes that lay between two of its looks

**Found by** a model that had not written the follower. It read the code for what the catalog's fingerprint and the stream both leave out, and ran 42 kinds of change against PostgreSQL 15,
each with the follower running and with it killed, comparing exports with PostgreSQL's own JSON. Ten left wrong rows in both ways, and so did a restored server.

**How it showed.** The source was `following` and whole, and its exports verified, with these rows.

| In PostgreSQL | In the cluster | Fix |
|---|---|---|
| An enum got a label, rows used it, and it was renamed. Or a new column's enum was | The old label | Up to the look that first saw a label, rows that have it are read from PostgreSQL. In a key it means a fresh copy. |
| A label was renamed, used, and renamed back | The passing label | A label's shape has the transaction that last wrote it. |
| A label of a range's enum was renamed | The old label | Ranges are looked into, as arrays are. |
| Under `REPLICA IDENTITY FULL`, the primary key was dropped or deferred for a while, and two rows shared a key | Rows lost | The shape has the key's constraint, which `REINDEX CONCURRENTLY` keeps. Another means a fresh copy. |
| A partition had another replica identity while a key changed | The row under both keys | A partition's description is checked, as its root's was. |
| A new partition was filled, and then truncated, or detached, emptied and attached | Its rows stayed | After a write to it, the table's rows are [read from PostgreSQL](#new-partitions). |
| An `integer` column became `oid`, with no rewrite | -1 for 4294967295 | It counts as another type. |
| The server's disk was put back, slot and all, and its log passed the position again | Lost transactions stayed, and new ones were skipped | [A mark in the log.](#a-server-that-was-put-back) |

One more stopped the follower for good: text in a `WIN1252` or `SQL_ASCII` database that has no form in UTF-8. The server fails the stream at that row even once it is mended, and names no table. Now every table is copied afresh, which names the table or gets past the row.

Most of these cases have since given way to [one rule](follow-guesses.md).

The first fixes left four cases open. A second model, which had written none of the code, ended three of them and found five more, of which four lasted. All are below.

## A server that was put back

It has the same identifier and timeline, and its slot is behind the source, as after any crash. The first fix looked for two signs: a slot behind a `restart_lsn` that it had had, and a published transaction before the position with a time after it.
Neither shows if the copy is under half a minute old and only other tables have been written since. Both also left out the writes of a split, which go beyond the position.

**The rule: the log must prove that it is the one that was followed.** Before the cluster gets anything up to a position, the follower commits a logical message with a random text after it. A follower that connects anew reads the slot until it finds such a mark, and stops if the log ends first.
The text is drawn again after each proof, so not even a return to the first disk passes. No clock takes part. No proof is needed if the slot is confirmed that far, or if the last session's connection is still alive.

| Option | Why it lost |
|---|---|
| Store the last transaction's place and time with each position | It needs another field in the cluster's protocol. |
| Store that in the note, for each batch | The note has every table's shape, and would go through the meta group's log 50 times a second. |
| Prove it only if `pg_postmaster_start_time` has changed | A machine that is restored with its memory keeps that. |
| Accept any transaction from before the session began | It ends the search early, but trusts the server's clock, which such a machine also puts back. |
| Read the raw log for the checkpoint that ends a recovery | Hosted servers allow no physical replication. |

It costs PostgreSQL one small synced commit, and so one transaction id, for each batch. An idle server gets a mark only when something else has moved its log.
A follower that is killed far behind has its mark at the far end, and PostgreSQL then reads its log to there once more, without sending rows.
A standby that is promoted with the followed transactions but without the mark that came just after them is taken for a server that was put back, and needs `--recopy`. That was chosen over trusting the timeline's history, which says nothing of a disk that was put back before the promotion.

## A spell as an unlogged table

A publication of all tables or of a schema lets a table be unlogged for a while. The follower took a new file to be explained once the stream had a `TRUNCATE` by the transaction that last wrote the table's row of `pg_class`.
A scheduled snapshot before that could lack rows. Worse, **`TRUNCATE`, `SET UNLOGGED`, a load and `SET LOGGED` in one transaction left the copy empty for good,** and that is a common way to load.

**The rule: a new file means a fresh copy, unless the table has the same TOAST table.** `ALTER TABLE` swaps TOAST tables by their links whenever it rewrites (`ATRewriteTables` in `tablecmds.c`), so `reltoastrelid` changes.
`VACUUM FULL` and `CLUSTER` swap them by content (`copy_table_data` in `cluster.c`), and `TRUNCATE` only gives them new files. Releases 15 and 18 were seen to do so.
The wait for an explanation is deleted, and `VACUUM FULL` no longer costs most tables a copy. A table with only short columns has no TOAST table, so each `TRUNCATE` now copies it, and loses the scheduled times that the follower had yet to reach. Naming it in the publication avoids that.

## New partitions

A new partition's rows are read from PostgreSQL, and the stream is then applied over them. That is exact only if the stream has the last word on each key that it touches.

| In PostgreSQL | In the cluster | Fix |
|---|---|---|
| **Rows were moved out of the default partition into a table, which was then attached.** That is the usual way to add a partition for rows that exist | The stream's deletions came after the read, so the rows were lost for good | Up to the look that saw a partition with rows, a key that the stream removes is read from PostgreSQL. |
| The root was truncated while it had no partitions, and then got one with rows | Those were lost | It means a fresh copy. |
| A new partition was written, and then detached, changed and attached by a transaction with an older id | Its old rows stayed | Ids do not give the order of commits. Its writes are believed only if the transaction that made it also attached it. Otherwise the table's changed rows are read, up to that look, which also replaces a fresh copy. |
| A partition came and went while the table was being copied | Its rows stayed | Every read names the known partitions by `tableoid`. |
| A partition brought rows, and was truncated or vacuumed empty before the look | A scheduled snapshot lacked them | A partition counts as blank only if it has its first file, and has never been vacuumed or analyzed. |

**What was weighed.** A fresh copy for each new label, or for each partition that is made and filled in one transaction, would be simpler, but both are routine, and tables are large.
A partition that was made and filled with 200,000 rows in one transaction took 8.9 s to follow, against 4.3 s before, in one run each on a crowded machine.

**Tests.** `unseen_test.go` in `rigs/following`.

## What no rule can see

A table is filled, attached as a partition, and dropped or detached, all between two looks, and nobody writes to it meanwhile. The positions in between lack its rows, and later ones are right. Looks are at most a quarter of a second apart while the follower runs.

Take two histories. In one, a table is made, filled, attached and dropped. In the other it is never attached. `pgoutput` sends nothing for either, and they leave the same catalog, since attaching changes no row of a parent that has had a partition before.
Yet the parent's rows differ for a while. So a follower that reads only `pgoutput` and the catalog's rows must either be wrong in the first, or give no position between two looks in the second.
PostgreSQL's own subscribers never get the rows that a partition brings.

The heading holds only for those two inputs. A model-run tester showed that there are others, and that this page was wrong to say that a position cannot be made to fall on a look. None of these is built.

| Option | What it gives | Why it lost |
|---|---|---|
| Refuse partitioned tables that are published through their root | It is exact | It refuses daily work. |
| Read the log with `pg_walinspect` | The commits that invalidate the root's relcache numbered 2 with the attachment and 0 without, on 15 and 18 | It needs that extension, and its privileges. |
| Watch the counter of insertions into `pg_inherits` | It differs too, 2 against 0 | It lags. |
| Hold `ACCESS SHARE` on the root from a look to a position | That blocks `DROP` and both forms of `DETACH`, so the position falls on the look | It briefly blocks migrations, and helps neither a backlog nor a scheduled time. |
| An event trigger | It tells the two apart | It needs a superuser, and objects in the user's database. |

A table that is only detached leaves a changed row in `pg_class`, but so does any grant on any table. Giving up the overdue snapshots for each of those would narrow the case and not end it.
`TestAPartitionThatBringsRowsAndLosesThemUnseen` is marked for it.
