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
| A new partition was filled, and then truncated, or detached, emptied and attached | Its rows stayed | A write to it means a fresh copy if it has since been rewritten, or attached by a younger transaction. The rows of the attaching transaction itself are read from PostgreSQL. |
| An `integer` column became `oid`, with no rewrite | -1 for 4294967295 | It counts as another type. |
| The server's disk was put back, slot and all, and its log passed the position again | Lost transactions stayed, and new ones were skipped | See below. |

One more stopped the follower for good: text in a `WIN1252` or `SQL_ASCII` database that has no form in UTF-8. The server fails the stream at that row even once it is mended, and names no table. Now every table is copied afresh, which names the table or gets past the row.

**A server that was put back** has the same identifier and timeline, and its slot is behind the source, as after any crash. Two signs now stop the follower.

- The slot is behind a `restart_lsn` that it had five seconds before an earlier look. PostgreSQL saves the slot whenever that moves, so no crash does this.
- After a restart of the server, the log between the slot and the position has a published transaction that committed after the position's time.

**What was weighed.** A fresh copy for each new label, or for each partition that is made and filled in one transaction, would be simpler, but both are routine, and tables are large.
Storing the last transaction's position with each commit would prove a server's history exactly, but needs another field in the cluster's protocol.

**Tests.** `unseen_test.go` in `rigs/following`.

**Cost.** A partition that was made and filled with 200,000 rows in one transaction took 8.9 s to follow, against 4.3 s before, in one run each on a crowded machine. The note is saved each time the slot's `restart_lsn` moves, which is about every 15 s under load.

## What is left

- A disk that is put back to a copy from so shortly before the follower last ran that the slot had not been seen to move, if no published table is then written until the log has passed the position. That is about half a minute, or as long as a transaction stayed open.
- A partition that the follower has never seen, which is written by one transaction, and then detached, changed and attached by another that had begun to write earlier.

`sources verify` finds both, and dropping the slot and passing `--recopy` mends them.
