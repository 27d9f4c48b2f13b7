# Sync into PostgreSQL

**Problem.** The manual's recipes took 16 to 18 lines of shell for each table, and were a steady source of wrong data: they [appended](bugs/pg-recipe-appends.md), [committed a part](bugs/pg-recipe-commits-part.md), [ignored columns](bugs/recipes-ignore-columns.md) and [applied changes to other rows](bugs/changes-applied-to-other-rows.md).
After a merge, nothing showed that the table equalled the ledger.

**Design.** Read each table out as the base, download against it, compare the two files, and then, in one transaction, write the rows that differ and read every table back. It commits only if each has the export's count, length and checksum.
That proof is the only thing that correctness rests on. The base, the comparison and the lock against other syncs may all be wrong, and then cost only time.

| Choice | Taken | Not taken, and why |
|---|---|---|
| Where the checksum is computed | In `sync`, from a binary `COPY`, by the code that writes exports | In SQL. A trial reproduced it for a million rows in 2 s, but `crc32` needs PostgreSQL 18, and each type's text would be written a second time. |
| The format of `COPY` | Binary | Text depends on `DateStyle`, `TimeZone`, `extra_float_digits` and `bytea_output`, and cannot say the year 0000. |
| The base | PostgreSQL's rows, in a file for one run | Last night's file would save a read, but takes the disk all day, and would not show altered rows. A pipe from `COPY` would hold a snapshot for the whole download. |
| Replacing all rows | `DELETE` | After `TRUNCATE`, a rewrite or a swap of tables, an older snapshot sees no rows. A swap also loses views and grants. |
| A new table | `COPY FREEZE` | Without it, a snapshot from before the table sees it empty. With it, that snapshot sees the new rows, which on a first night are one whole instant. |
| Altered rows | Compared like any others | Deleting all would pass through a partner's `ON DELETE CASCADE`. It is left for rows that Tidemark could not have, such as NaN, and is refused where a foreign key cascades. |
| `json` | `json` | `jsonb` reorders members and rewrites numbers, so it cannot give the checksum. |
| Text keys | The database's collation, and `ORDER BY ... COLLATE "C"` for the base | A column in `"C"` would change what the partner's own `ORDER BY` and `upper` do. |
| Whose table it is | A `regclass` in `_tidemark_tables` | A name would claim a table that someone made later. An OID does not outlast a dump, and a comment is the partner's. |
| Long names | Cut by the server | A hash would keep two apart, but queries could not use the real name. |

**What PostgreSQL does not allow.** Its catalog has no snapshots. So a new table or column [has a working name](bugs/older-transaction-sees-new-table.md) until older snapshots have ended.
`ADD COLUMN` also keeps readers out until the commit. The lock is asked for with a limit that starts at 0.5 s and doubles, since new readers queue behind a lock that waits. The lock against writers is taken first and without a limit, because autovacuum gives way only after `deadlock_timeout`.

**Column identity.** An export does not name its columns' places. But columns are added only at the end, so one that is out of order or has another type is new. A last column that is dropped and added again with its type looks the same, and only gets its new values.

**A killed sync's backend** keeps its advisory lock until it notices. `client_connection_check_interval` makes that 0.2 s, and the next run waits 3 s for the lock. A run that has lost its own connection ends its earlier backend.

## Times

One node, PostgreSQL 15 and `sync` shared four cores of a busy machine, with their files in memory, `shared_buffers` of 1 GB and no link between them. So these count work, and show nothing of a slow link or disk.

**The worst gap** was a night that changes one column of every row. For 500,000 accounts of 590 bytes it took 18.5 s, where `pull`, `DELETE` and `COPY` took 10.1 s. These are single runs:

| Step | At first | Now | What changed |
|---|--:|--:|---|
| Reading the base | 1.1 s | 1.0 s | |
| Downloading and comparing, as the rest of the time | 8.4 | 3.4 | Two lines were parsed to find their keys. Now their columns are compared as text, and parsed only if a key differs. |
| `COPY` into the scratch table | 1.8 | 0.3 | It has only the key, and the columns that differ in some row. |
| `UPDATE` | 6.0 | 5.0 | The same |
| The proof | 1.1 | 1.1 | |

Then the two builds ran in turn, three times each, on another table, of ledger entries with eight columns. These are the ranges, in seconds:

| Night | 10,000 rows | 1,000,000 rows | Before that change | Bytes on the link |
|---|--:|--:|--:|--:|
| `pull` as CSV | 0.21 to 0.22 | 1.6 to 2.4 | | |
| Then `COPY FREEZE` of that file, and its primary key | 0.11 to 0.12 | 6.0 to 6.5 | | |
| **`sync`, first night** | 0.33 to 0.37 | **5.6 to 6.5** | 5.5 to 5.9 | 45.9 MB |
| `sync`, no row changed | 0.25 to 0.27 | 3.8 to 3.9 | 3.7 to 4.0 | 0.2 MB |
| `sync`, 1% of the rows changed | 0.43 to 1.13 | 6.0 to 6.1 | 6.1 to 6.3 | 1.9 MB |
| **`sync`, one cell of every row changed** | 0.51 to 1.27 | **16.3 to 16.5** | 24.2 to 25.0 | 2.6 MB |
| `DELETE` and `COPY` of all rows, after `pull` | 0.16 to 0.18 | 11.2 to 11.8 | | |

A first night, with its proof, takes about what `COPY` alone does, since binary values need no parsing by the server. The small table's later nights are slower than loading it whole, and vary threefold. That was not looked into.

**What stands in the way.** When every row changes, `sync` still takes about 1.2 times as long as `pull`, `DELETE` and `COPY`, which prove nothing and take 17 times the bytes. Nearly half of it is PostgreSQL's `UPDATE`, on one core, which writes a whole new version of each row.
One transaction is one backend, and only prepared transactions, which are off by default, could share it out. The two reads of the table take a fifth. A lower `fillfactor`, for updates that leave the index alone, was not tried.

**A second look** used a million devices with a text key and a JSON column, of which every row changed, on three crowded cores. Two runs of each took 25.1 and 19.2 s before it, 18.5 and 15.7 s after, and 12.4 and 11.3 s for `pull`, `DELETE` and `COPY`. In the first run of each build the node was still busy.

- `sync` validated each JSON value in both reads, although PostgreSQL had, and the checksum shows any other form. That was 30% of its CPU on a table of orders. Without that, and with whole pieces on this quick link, its CPU fell from 10.9 s to 7.2 s.
- Of the 15.7 s, the `UPDATE` took 9.2, and the two reads 3.7. `DELETE` and `COPY` took 10.7 s, so `sync` loses by about what its base and its proof cost.
- **A wrong guess.** The `UPDATE`'s hash join spills into eight batches. With an integer key, a merge join with 64 MB took 8.0 s where that took 10.5. But with the text key and the default memory it took 9.2 s against 8.4, so it was taken out again (`git log -S enable_hashjoin`). The two later runs above still had it.
