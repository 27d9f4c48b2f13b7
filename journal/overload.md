# Overload

**The problem.** A node counted calls (8,192) and body bytes (256 MiB), and a test showed that it refused some of a flood.
Nobody had looked at memory or goodput. `TestEveryFlood` did, on three nodes with `--memory-bytes 64MiB`, for 6 s each:

| Flood | Before: peak, goodput | After |
|---|---|---|
| 16 MiB transactions at one node | 2.7 GiB, 0.8/s where two clients get 11/s | 0.8 GiB, 6.6/s where two get 6.9/s |
| The same at all three | 4.6 GiB, none | 1.0 GiB, 13.5/s |
| 10,000 operations each | 3.3 GiB, 10/s | 0.6 GiB, 91/s |
| Reads of 1 MiB rows | 4.8 GiB on the *serving* node; half of the answers 503 | 0.7 GiB; no 503 |
| Such rows, never taken | 6.0 GiB | 0.6 GiB |
| Headers that never end | 1.4 GiB | 0.9 GiB |

The cores were shared with other tests, so compare goodput within a cell. Floods of small calls were bounded already.

**What was tried, in order** (`10776ea`):

1. *A weight for transactions that run.* Bytes alone miss long ones: 10,000 operations fit in half a megabyte. With 1 KiB
   for each operation and 32 MiB in all, memory fell to 0.5 GiB, but large ones stayed at 0.7/s.
2. *Whole bodies.* Charging bodies as they arrived let 128 clients each hold a part and none the whole, while the node read and
   threw away 5 GB/s of refused ones. Now a body past 128 KiB waits for all of its room. The price: six uploads of 16 MiB that
   stall hold that room for up to a minute. They need a writer's key, and short bodies do not notice.
3. *Slots for peers' reads.* Each had a goroutine, holding copies of its row while it waited for the link. 64 slots
   took the peak to 1.2 GiB. Many answers were still 503, presumably because rows filled the links that heartbeats share.
4. *A weight for reads*, at the node that is asked. A row's size is known only afterwards, so it is guessed from the
   table's last rows. A count for each node would have let one leaderless range take every place.
5. *A soft limit for the collector.* A follower that caught up still reached 1.3 GiB. A fixed limit would have
   the collector spin in a node that rightly holds more, so it follows the live heap.

**Left open.** A small operation on a wide row weighs little but rewrites the row, so thousands of adds to
1 MiB rows in one transaction hold those rows at once. Admission is at the coordinator: a range that many nodes flood
is guarded only by Raft's 32 MiB of uncommitted entries.

## Exports and refusals

A swamped leader's 429s keep latency level, so the governor saw little harm while a half of all attempts were refused. Exports went on at 30 MB/s from each of 64 nodes.
We made a refusal count as distress, which takes sending down to 1 MB/s (`b9ec126`). In the next night, which was not overloaded, sending fell to 10 to 20 MB/s a node.
A few dozen refusals a second had come from links that stall for a moment, and we took those for the cause. Refusals now count only after half a second (`742dce4`).
Sending was still only 20 to 25 MB/s, so [commit latency](scale.md#on-64-machines) had been most of it. A sustained overload has been tried only in the governor's model.
