# Two wrong assumptions about Pebble and Raft

**Found by** a model-run review of what the code assumes of its libraries.

## An excise was taken to be durable

The store skipped its flush after an ingest if Pebble reported no file that overlapped a memtable. But Pebble also queues an ingest behind a memtable that overlaps only the excised span, and does not count that.
In a small program, a power cut then lost the ingest 20 times in 20, and never in the control. The store's callers flush first, so it needed a write between the two, and nobody has seen it in a cluster.

**The rule** is that the store flushes after every excise. Working out the overlap ourselves would save a flush on a path that runs only in repairs and on a full disk, and would rest on Pebble's internals again.
`store.TestAnImportThatExcisesAnUnflushedRecordOutlastsAPowerCut` fails without it.

## A busy leader was taken for none

Raft has one error for every proposal that it drops, and we turned that into "not the leader". A sound leader also drops proposals while it has 32 MiB of uncommitted entries.
Senders then asked each other replica in turn, and in the end the client was told that the range was unavailable.

**The rule** is that a drop by a leader that is a member, and is not handing over, means busy. Those are the only other reasons in Raft's `stepLeader`. A transaction's first command is then refused with 429.
A decision or a pin's command tries again, since giving it up would only leave locks behind. The status on the wire is the one that large commands already had, so no format changes.
`replica.TestALeaderAtItsLimitOfUncommittedEntriesIsBusyAndStillLeads` is the test.

**A model-run tester** sent 72 MB in 90 transactions to a leader whose followers were paused. The 44 that got 429 left no rows, and none got 503. The node's limits on requests refused them before Raft's was reached, so neither that limit nor the flush was tried on real nodes.
