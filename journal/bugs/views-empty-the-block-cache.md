# A node that sent Raft snapshots lost its block cache

**Found by** dumps of every storage node's goroutines, 4 s apart, in a wide night on machines.

**How it showed.** For over a minute one node took 1 to 2.5 s to apply its commands, though its host took under a tenth of its CPU, and it had [workers of its own](../apply-workers.md) for them. Nothing was lost or wrong.
In the mean of 17 dumps, 111 goroutines were waiting for another to finish reading a block, and 495 point reads for a place. Filters were 47% of its CPU for reading blocks, against 5% on the nodes of an earlier night. Its heap was 1.3 GB, where the others had 0.6 to 0.9.

**Cause.** It was sending four or five Raft snapshots at once, slowly, since those give way to live traffic. Each has a view of the store, and a view keeps the memtables that there were when it was opened.
Pebble takes every memtable out of its block cache's size, and the cache had room for three. With four it holds nothing, so each lookup reads a whole filter and an index for each level, and lookups in one file take turns at that.

It fed itself. Snapshots are sent when a neighbour is slow, which is when the sender leads most. The slower it is, the lower their pace, and the longer they keep their memtables.
The node was also sending snapshots in [the short night's stretch](../even-leaders.md), and in most of the next night's. We had weighed only their CPU, which is a tenth of the node's, and had dismissed them.
[A third memtable](larger-than-memory.md#causes) had emptied the cache before, and that fix made room for just three.

**Fix.** The cache is made larger than its share, and the excess stays reserved. Each second the store gives back what the old memtables have taken.

| Option that lost | Why |
|---|---|
| A Pebble snapshot in place of an open iterator | It keeps no memtable, but does not protect its rows from an excision. |
| Fewer Raft snapshots at once | Two are enough to empty the cache during a flush, and repairs need more. |

**Test.** In `store.TestViewsThatStayOpenTakeNoRoomFromBlocks`, six views left the cache no bytes at all. It now keeps its usual size.

**What is left.** The old memtables still take their memory, up to 64 MiB each. A cache of under 16 MiB for each processor is given back only up to that size, since a larger one would get shards that are too small for a filter.
