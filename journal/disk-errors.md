# When the disk gives errors

## A restart after a failed sync

A node exits when a sync of its log fails, and its supervisor starts it again on the same kernel. Linux keeps the pages that it could not write,
marks them clean, and reports the error once. So the new process reads the records from the page cache, and its own sync succeeds without writing them.

We suspected this from reading `raftlog/recover.go`, and showed it with `internal/rigs/disktest`, a file system that behaves so.
The test fails each of a log's first 40 syncs in turn, restarts, and cuts the power. At `1dd3f3f` the restarted log showed entries that the power cut then
removed, and a failed sync of a seal left a log that could not be opened. A record behind a torn one also came back to life if the sync that erased it failed.

| Option | Against |
|---|---|
| Sync at start, as before | It writes nothing that is marked clean. It is enough after a kill alone, when the pages are still dirty. |
| Drop the file from the page cache before reading it | `POSIX_FADV_DONTNEED` is only advice, and macOS lacks it. |
| Leave a mark when a sync fails, and rebuild the node | The mark may fail too, and a lone node could never start again. |
| Write the last segment again | Up to 64 MiB at each start. |
| **Write again only what no record vouches for** | Nothing that we found. Each record already says how much was durable before it, so this is usually one record. |

The node's other files needed less.

| File | Finding |
|---|---|
| The store's manifest | We expected the same fault, and the test did not show it. Pebble writes a new manifest when it opens, before it deletes any file. The test now holds it to that. |
| The store's tables, and `identity.json` | Each is synced before anything names it, so one whose sync failed is never used. |
| Directories | The rename of `identity.json` was not synced if the process was killed just after it, and a new `--dir` was never synced into its parent. Both are now. |
| The cache | It is emptied at start. |

## A store that cannot flush

Pebble repeats a failed flush or compaction at once, and only logs the error. With `data/store` renamed, a node led its ranges for nine minutes,
said that it was healthy, failed writes with 504, and logged 2.3 GB. Failed imports of replicas were likewise repeated for ever.

| Option | Against |
|---|---|
| Hand over leaderships, fail `/healthz`, and keep trying | The node still counts as a replica, so nothing is repaired. Every part of it would need a half-working state. |
| Set the data aside, and rejoin empty | An outage of shared storage would make every node give up sound data. |
| **Exit, as for a failed write to the log or a failed read** | One passing error in a write costs a restart. |

Peers notice an exit at once, and it is the failure that is tested most. A full disk, or a full quota, is still waited out.
Exiting is not enough for a block that can never be read: the node would rejoin, come to that block, and exit again, too often ever to count as dead.
So a read that fails is tried three more times over a second, with a synced write to the same disk after each failure. If only the reads fail, the node is rebuilt as for a wrong checksum.
A file that is found missing or cut short at start now counts as damage, so the node is rebuilt. Before, it either refused to start, or began with an empty store under its old name.

Apart from that, each place in the code may log 100 warnings or errors, and then one every 5 s. The limit goes by the place and not by the text,
because the messages of libraries have addresses and file names in them.
