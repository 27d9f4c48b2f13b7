# Everyday work in PostgreSQL stalls the follower, and the follower can harm PostgreSQL

**Open.** `follow` should keep up through everyday work, hold no lock that blocks a migration, and leave no slot behind. Model-run testers **found** these in release 0.6. While a follower stalls, and for as long as a slot is left, PostgreSQL keeps its log.

| Bug | How it shows | Cause |
|---|---|---|
| Unrelated DDL stalls it | Beside 1,096 partitions, an unpublished table is truncated 25 times a second. A row had not come after 30 s, and the state stayed `following` (2 of 2). With 100 tables, 50 changes a second did it. | The fingerprint covers every table of the database, and `Describe` loops until it stands still. |
| A row filter skips scheduled snapshots | 50 to 80 rows a second, with documents of 6 kB, enter the filter. 3 to 5 of 10 times get no snapshot, and partners are told that its lease ran out (3 of 3). | Such a row comes without its unchanged TOAST value. The follower reads it as it is now, and gives up the times in between. |
| A new partition restarts a copy | A table gets partitions more often than one copy takes. After 8 whole copies the source had no position (3 of 3). | Any change of shape during a copy begins it again. |
| A long decoding never ends | With `wal_sender_timeout = 10min`, a transaction that takes over 60 s to decode and sends nothing is begun again every minute (2 of 2). | The stream ends after a minute of silence, and the server answers only once in half its timeout. |
| An attachment stops it | Under `FOR ALL TABLES`, a followed table becomes a partition. The follower exits at every start, until it is given `--drop` (3 of 3). | `tablesToDrop` does not see that the table is now part of a published root. |
| An adopted table takes no NULL | `--adopt` keeps a column that is not nullable. At the first NULL the follower exits, and does so at every start (3 of 3). | `hasColumn` does not compare `Nullable`. |
| It deadlocks a migration | A migration of two partitioned tables gets `deadlock detected` (2 of 2 on PostgreSQL 15.18; 18.6 held). | `pg_partition_tree` keeps each partition's lock while it waits for the next, with no `lock_timeout`. |
| It delays a shutdown | While the cluster is down, a fast shutdown of PostgreSQL took 27 s in place of 0.3 s. | The follower keeps its stream alive, and confirms nothing. |
| An adoption orphans the slot | A running source adopts a table. It makes a new slot, and neither drops nor names the old one (2 of 2). | The adoption erases the note that has the slot's name. |
| A release leaves the slot | The follower is stopped as soon as `sources release` has returned (1 of 8, and 2 of 2 where a connection takes 1 s). | The command returns before the follower has dropped the slot. |
| A kill leaks a snapshot's slot | A follower is killed while it waits for a snapshot. With two slots, the next exits with SQLSTATE 53400 (2 of 2). | The server's process does not notice that its client has gone, and that error counts as lasting. |

**Tests.** In `following`, these are marked as expected to fail: `TestAnUnpublishedTableDoesNotChangeTheFingerprint`, which shows the first bug's cause, `TestATableThatBecomesAPartitionDoesNotStopIt`, `TestAnAdoptedTableTakesANull` and `TestAnAdoptionLeavesNoSlotBehindUnsaid`. The others have no test yet.
