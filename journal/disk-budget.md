# A disk budget for exports, in files

## Problem

`storage_budget_bytes` counts one copy of an export's old versions as NDJSON, and no cache. Nothing but a full disk bounded the rest. An operator needs one limit
on real files, which a night that needs 80% of it does not trip.

## Options

| What to count | Why not, or why |
|---|---|
| History as NDJSON, which ranges already report | Files were 0.94 of that for wide rows, and are about half for narrow ones. It also misses what is released and not yet compacted. |
| The files alone | A flush adds a memtable's worth at once, and up to a quarter of the files can be released history. The first would break the limit, and the second would end instants for nothing. |
| The files, with both corrections (`bd16108`) | Chosen. |

The cache gets what is left after the files and all unflushed history, at its size before compression, since guessing high costs only cached pieces.
Refusing or ending an instant needs a true figure. So above 85% the node subtracts what deletions cover, and flushes if over 2.5% of the budget is still in memory.
It also compacts released history for a gain of a sixteenth, in place of a quarter. Instants end at 92%, which leaves room for that sixteenth or for 3 s of quick growth.

One ending may free little, when instants share their versions. So the node names as many as are sure to remove the excess, and the meta leader then waits 3 s.

## Results

With a budget of 12 MB and rows of 1,667 bytes, sampled every 20 ms:

| Night | Peak of history and cache | Ended |
|---|--:|---|
| One slow partner whose history reaches 80% in files, and four quick ones | 85 and 91% | None |
| Two instants, with writes until one ends | 92 to 93% | The older, which freed most |

## A node that returns

We killed a node whose history filled 80% of its budget, ended that instant, filled a second as far, and restarted the node. It replayed all of that at full speed, flushed the second night's history
beside the first's, and reached 164%. A follower now stops applying entries while its history is over 95% of the budget and a sixteenth of that is about to be given back, for at most 10 s.
The same steps peak at 95%. Waiting inside the store's commit would have been simpler, but would have held up leaders too, and with them live writes.

## A limit that was passed

The fault suite, with `--wide` and a budget of 24 MB, had nodes report 26.7 MB. We had blamed history that grew faster than an instant could be ended. Sampling each node every 10 ms under seed 90316 showed three causes.

1. **Both peaks that we traced came with installed replicas.** A snapshot brought its history in whatever the room, while the files of the replica that it replaced were still there.
2. **The figure for deleted history was far too high:** up to 47 MB, in 21 MB of files. Pebble's estimate counts every block that an interval touches, and a release makes hundreds of small deletions.
   Overlapping deletions also counted twice. So the node saw no excess, and ended no instant.
3. **A burst was flushed before an instant could end.** A test that writes 140% of the budget in a few seconds peaked at 132 to 134%.

| Option | |
|---|---|
| End instants sooner, by the rate of growth | A burst that stops at 80% looks just like one that will not stop, so this breaks the other promise. Not built. |
| Shorten the path from the node to the meta leader and back | It raises the rate that the limit withstands, and still depends on a leader being there. Not built. |
| Hold up flushes | The deletions that make room are queued behind them, and full memtables stop live writes. Not built. |
| Let a replica give up an instant by itself | It is the only way with no exception. But the instants that see the next replaced version would end, and not the one that frees most, even while room is on its way. Not built. |
| **Leave history in the replicas' buffers until the files have room** (`04a0c21`) | Chosen. The log has those writes, so nothing is at risk, and no write waits. |

A buffer that does not fit at its raw size has 64 KiB of it compressed as a sample, so that rows which compress well end no instant early. What waits counts as history, so it ends an instant at the same 92%.
The release must then reach the store without the rest of the buffer, which has the surviving instants' new history. That breaks the rule that a batch holds all of a replica's changes up to an index.
So the batch records the release's index, and after a crash the replica is neither scanned nor copied until it has applied that far. A snapshot that does not fit erases the replica that it replaces, and waits up to 10 s.

That rule first made a deadlock, which a model-run review proved with a test and no fault run had shown. Replaying the release needed a leader, and a range that one member had skipped needed this replica's snapshot to elect one.
The release had been applied before the crash, so it is known to be committed, and the replica now replays it by itself (`91ba469`).

| On four busy cores | Before | After |
|---|--:|--:|
| The burst, as a part of 12 MB | 132 to 134% in 2 runs | At most 97% in 6 runs |
| Seed 90316, the first seven or eight faults, of 24 MB | 26.4 MB | 23.6 MB |

A first version reached 28.0 MB under that seed, with five more clusters on the same cores. Freeing took 14 s and more there, so snapshots gave up waiting. We then mended the estimate, put history before rows
in a round, and stopped that work from yielding its core. We did not measure those apart, or repeat so heavy a load. In both builds the suite reports the exports that so small a limit ends, which it does not model,
and both spent about three minutes in the fault that cuts off the export nodes. [The manual](../docs/sizing.md#the-disk-for-exports) lists the cases in which the limit still gives way.

## What the cache keeps

The cache dropped a piece once no active export needed it, even if a named snapshot still did. A partner who began 30 s after the last had ended cost a second scan of the table.
The pieces of a named snapshot now stay until it ends or the room is needed. In `BenchmarkOneInstant` that takes two scans to one, and the second partner's 1.4 s to 0.16 s.
One partner alone gains nothing from a cache, and was as fast with 32 MiB as with 1 GiB.

The log of written keys had two bytes for each row of its range, which with 36-byte keys lasted for 5% of the rows, or 18 minutes in production. It is now bounded by a quarter of the keys
and 1/256 of the rows' bytes. With wide rows that is 17% of them, or 58 minutes, and a patch for our client stops paying at a tenth. The price is up to 0.9 GB on a production node, where it was 0.3.

## Wrong guesses

- **That the limit was passed because history grew quickly.** It was mostly installed replicas. We had built the waiting buffers before a trace showed that.
- **That the figure could ignore the catalog.** A node that has just returned, or is in the middle of a release, has history that is about to go. The first version would have ended
  a live instant for it. This was found by reading, and no test plants it.

## A race in Pebble's estimates

The race detector reports `EstimateDiskUsage` against the compaction picker in Pebble 2.1.7, for example in `TestBucketsThatEndOutOfOrderAreUnlinkedUnread`. What follows is from reading `internal/manifest/annotator.go` there: no wrong figure has been seen.

Each node of a level's tree of files caches its sums in one slice. An append copies that slice under a lock, while another goroutine stores a sum and then its valid flag without the lock.
The copy can lose the update, which costs one recount. Or it can pair the old sum, or zero, with the new flag, and that node then gives a wrong sum until its files change. The value's type never changes and its pointer is one word, so nothing can crash.

These sums only steer. The worst is a compaction at the wrong time, room that is freed late, or a wrong count of history: too low passes the budget, and too high can end an export for it. No read uses them, and the store looks for keys before it deletes an interval that an estimate chose.

A lock of ours cannot keep the picker out. `SSTables` needs no cached sums, but visits every file at each call, and cleanup estimates thousands of intervals. So the call stayed, until [we paid that price](bugs/estimate-race.md).

## Left

The second copy that a compaction holds of its input is not counted, and neither are files that an open scan keeps after a compaction.
With a budget of a few megabytes, one compaction can take in all of the history. No budget above 24 MB has been filled.

## The rules at cluster version 6

History that does not fit waits in memory until an instant has been freed. If much is waiting, transactions wait too, the large ones first, for up to 5 s, and so do replicas that are catching up.
Live writes and repair come before the limit, so it can be passed for a while. The output of a running compaction is not counted, and nor is a replica that is still arriving.
