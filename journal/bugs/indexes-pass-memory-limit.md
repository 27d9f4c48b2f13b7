# A node's indexes grow whatever its memory limit

**Found by** a model's reading of the manual. It is open, and no real node has been seen to pass its limit for this.

**How it shows.** A range keeps the totals of all its segments in memory, at about 150 bytes for every few megabytes of rows. Every node also has the whole range map.

**Cause.** The limit bounds a node's replicas and instants, each at a fixed size. It does not bound the rows, and a range that may not split goes on growing.

**What was weighed.** Neither of these was built.

| Option | Against |
|---|---|
| Refuse writes once the indexes have their share | It would stop live traffic on a node that has disk, and most often memory, to spare. |
| Keep the segments in the store, and cache them | They are part of each range's saved state, so this changes that format, and every write's path. |

**Test.** `ranges.TestARangesIndexKeepsToTheMemoryThatAReplicaIsAllowed`, which uses tiny segments, and is marked as expected to fail.
