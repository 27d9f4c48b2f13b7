# A node's indexes grow whatever its memory limit

**Found by** a model's reading of the manual. It is open. A real node with the least limit passes it at about 1.5 million segments, which stand for 3 to 6 TB of rows.

**How it shows.** A range keeps the totals of all its segments in memory, at about 150 bytes for every few megabytes of rows. Every node also has the whole range map.

**Cause.** The limit bounds a node's replicas and instants, each at a fixed size. It does not bound the rows, and a range that may not split goes on growing.

**Three attempts that failed.** All were prototypes, and none was kept.

*Coarser segments.* A range with over 256 segments doubled their size and merged the small ones. That keeps the stored format, and the marked test then found no fault. With 4,722 segments' worth of rows, the index had 232 segments in 19 KB.
But a segment is also a piece of an export, and the largest was 40 times the usual size. At the real size that is 160 MiB, where a client refuses a piece over 64 MiB and rendering takes many times a piece's length. It also does nothing for many ranges of ordinary size.

*A row cache that gives way.* One process had a full row cache and the node's setting of the collector, and was given segments until it passed its limit. At seven eighths of the limit, it gave most of the cache back to the system.

| Limit | Row cache | Segments at which it was passed | With the cache giving way |
|---|--:|--:|--:|
| 512 MiB | 72 MiB | 4.3 million | 4.9 million |
| 2 GiB | 288 MiB | 17.5 million | 20.3 million |

That puts the moment off by a seventh, at the cost of the cache, and bounds nothing. The process served no requests, so a real node passes its limit far sooner in both columns.

*A full index counts as a full disk.* In the commit "Try rules that would make three limits firm", a node whose segments take an eighth of its limit reports no free disk, and the disk guard does the rest.
One real node with `--memory-limit 512MiB` had segments of 256 bytes, so that each row made one, and took inserts of 1,000 rows at a time. It held no instant. Each column is one run.

| Segments | Peak resident MiB | With the rule |
|--:|--:|--:|
| 0.45 million | About 350 | 363, and no more writes |
| 1.0 million | 388 | |
| 1.3 million | 442 | |
| 1.56 million | **513** | |

The rule keeps that node within its limit, but stops its writes at under a third of what it can hold, and says that its disk is full. A later threshold would still stop live traffic for a limit that is by default only half of the machine's memory.
It also counts only the segments. The range map and the exports' lists of pieces would still grow, so the limit would not be firm.

**What was only weighed.**

| Option | Against |
|---|---|
| Keep the segments in the store, and cache them | They are part of each range's saved state, so this changes that format, and every write's path. |

**Test.** `ranges.TestARangesIndexKeepsToTheMemoryThatAReplicaIsAllowed`, which uses tiny segments, and is marked as expected to fail.
