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

## More writes than the cluster can commit

**The problem.** Memory was bounded, but goodput was not. `BenchmarkOverload` put three nodes on one core and the clients on two others. The nodes commit 1,600 to 2,400 transactions
a second for 512 closed-loop clients, depending on the host's mood. Offered 6,000, they committed 40 to 370 in time, and up to nine tenths of what they did commit came after its client had left. There were four causes.

| Cause | Change |
|---|---|
| The Go client opened a connection for each transaction that its stream could not carry, and repeated each refused one every second. Its profile showed dialling and garbage collection, while the nodes had idle time. | It has at most a stream's worth under way at a node. The rest wait in order, and one whose deadline is nearer than twice the usual commit is not sent (`cca37a4`). |
| A node refused only while a leader took over 0.5 s, and then refused everyone, so it swung between a flood and a drought. | A window for each leader, steered by the time of Raft rounds, with a queue that serves the oldest first. It replaces the backlog check and takes over the ages of repeats (`cca37a4`, `c615718`). |
| Every refused client came back after a second, and refusals took the CPU. | `Retry-After` spaces the returns at the rate of commits (`cca37a4`). |
| The bench's own queue sent every request just before its deadline. | It drops a request that has spent three quarters of its time there (`fe58fce`). This changes the measuring tool and not the product. |

**The roofline.** A refusal in the client costs the cluster nothing, so the Go client can reach capacity. In one profile, HTTP and parsing took about a third of the CPU at 6,000 plain requests a second.
So plain HTTP can keep about two thirds of capacity there, and nothing at 20,000, where reading the requests needs the whole core.

Commits a second that were answered within 5 s, before `cca37a4` and at `c615718`, each with its own Go client. The runs at 6,000 alternate. The changes were tuned on Zipf keys.

| Offered | Keys, client | Before | After |
|--:|---|---|---|
| 6,000 | Uniform, Go | 167, 140, 268 | 2,214, 1,686, 1,638 |
| 6,000 | Zipf, Go | 374, 48, 111 | 1,624, 1,863, 2,105 |
| 6,000 | Uniform, plain | 202, 53, 86 | 1,142, 1,084, 512 |
| 6,000 | Zipf, plain | 63, 49, 40 | 750, 731, 768 |
| 2,000 | Zipf, Go and plain | 586 and 768 | 1,986 and 1,138 |
| 4,000 | Zipf, Go and plain | 340 and 67 | 1,536 and 1,464 |
| 20,000 | Zipf, Go and plain | 42 and 39, on an earlier commit and a busy client | 1,514 and 432 |
| 9,000 closed-loop clients | Zipf, plain | 297, and the worst wait was 23 s | 1,201, and 20 s |

The median refusal at 6,000 went from 230 to 300 ms down to 60 to 100 ms. Its p99 stays above 2 s, which is how long a transaction may wait before a queue counts as standing.

**What each change gave,** in single runs at 6,000 on Zipf keys:

| Step | Go client | Plain HTTP |
|---|--:|--:|
| The window and its queue alone | 88 | 117 |
| The Go client waits; the benchmark's plain clients are held to 6,000 connections | 2,364 | 421 |
| `Retry-After` by the rate of commits | | 901, 1,308 |
| A window of at most 512, kept short until the refused are back | | 1,913 in a run that we never matched again |

We expected the window to be the cure, and alone it did nothing. We did not measure the other two changes without it.
Once it could grow freely it passed 2,000 with rounds of 0.2 s, because the sharers of a hot key cost each other time at their commits, which we do not time.

**The target for rounds.** A target of 60 ms above the quickest round gave the same goodput as 200 ms (1,142 and 1,215), with a quarter of the latency and a p99 of 0.7 s for refusals.
But in the model, even 200 ms refused 1,703 transactions when a leader merely became 0.3 s slower. A night needs those to commit, so the target is 0.5 s until a queue has overflowed, and 200 ms above the quickest after that.

**Stalls,** at 1,500 a second, which is about three quarters of capacity:

| Fault | Go client | Plain HTTP | Plain HTTP, before |
|---|---|---|---|
| All nodes paused for 1 s | No refusal | 320 refusals at `cca37a4`, and none with the bounded window; none failed | 17,850 refusals, and 28% failed |
| One node killed | No refusal | No refusal | Not run |
| One node hung for 3 s | No refusal | **2,179 and 5,316 refusals; 0.3 and 7% failed** | 8,693 and 12,435; 16 and 28% failed |

The plain clients go on sending to the hung node, so it wakes to a flood on the core that all three share.

**The bench** at 28,000 row writes a second committed 16,942 of 111,321 transactions with its old queue and 44,773 with the new one, both on the new nodes.
At 14,000, which is about capacity, the old code committed 42% in time. The new code committed all in one run with the old queue, and 73 and 80% in two with the new. We did not separate the host's speed from the queue there.

### Hot keys

None of this helps when transactions wait for each other's locks, since rounds then stay quick. The fault suite ran with `--rate 20000`, so that its 500 writers never rest, with five nodes and the clients on one core,
and one kill and one pause. The longest write took 30, 23 and 26 s before, and 35, 24 and 30 s after. The third run of the old code was cut off before its second fault. We did not reproduce the waits of over 90 s on either.
With 600 writers on 36 rows and no faults, old and new both commit 400 to 900 a second. The worst wait in 15 s is 4 s through the Go client, and 12 s for clients that try a random node for 1.5 s at a time.

| Tried | Result |
|---|---|
| A newcomer joins a key's line without trying first, if three are ahead | 671 and 371 a second, against 910 and 418. Removed. |
| A window of 4 | 630 a second against 350 to 410, and a worst wait of 9 s against 12. Left out: a window that shrank on clashes would make other transactions wait behind one hot row. |

## A slow meta leader

**The problem.** The test of a swamped leader failed now and then on a busy machine, and we suspected the new window. Counting its answers showed something else.
In the slow runs, few transactions committed and few were refused for up to 25 s, while the node answered 503 because it had not heard from the meta group.
We then suspected a full link, but the links carried at most half of what they could, and next to nothing during the stalls.

The test's relay gives round trips of 240 to 480 ms. A lease lasts 450 ms from when it was asked for, so the meta leader often had none, and needed a round of its own for each answer.
A node gave a heartbeat or a batch of timestamps 500 ms, dropped the late answer, and asked again. No answer was ever in time, and so no transaction could get a timestamp.

| Option | Verdict |
|---|---|
| Replace the test with 3,500 clients on links of 100 ms | It failed in the same way on starved cores, which showed that the fault was the product's. Not kept. |
| A longer fixed limit, or one that doubles at each timeout | Not built. A node would wait longer for a leader that has hung. |
| **Twice the time of recent answers, late ones too, from 0.5 to 1.5 s** | Chosen. A silent leader gets no more time than before. |

Transactions in 20 s, from one client at each of three idle nodes whose links have a fixed delay, in single runs:

| Round trip | Before: committed, 503 | After |
|--:|---|---|
| 200 ms | 88, 0 | 65, 0 |
| 300 ms | 40, 0 | 51, 0 |
| 400 ms | 14, 8 | 29, 0 |
| 480 ms | 9, 17 | 23, 0 |

The counts also depend on which nodes lead. The test itself is unchanged.

**Left open.** The 3,500 clients still got 503s, and under one commit a second in their first seconds, when the relay shared their starved process. A read that is passed to a leader still has a fixed 500 ms for each try.

### A limit on the wait for locks

The record of that run shows what the 24 to 35 s were. They are the sum of six to ten tries, most of which the suite's client gave up after 1, 2, 3 s and so on. A Raft round took about half a second on that core, so a key that cannot be shared
changed hands only every second or two. One request could still wait 2 s for admission and 10 s for locks, and then got 409 with no `Retry-After`.

A transaction that still waits for locks 3 s after it arrived now gets 429 (`bc436c2`). The first in a line gets a second more, and at least five of its own rounds, because its claims have begun to empty its keys.
We did not use 409, since common HTTP libraries obey `Retry-After` only on 429 and 503. A transaction in doubt is never refused.

`BenchmarkOverload` had five nodes on one core, its clients on another, and 36 rows. Old and new ran side by side three times, on a busy host, and the balances were right in every run.

| Load | Build | Commits a second | Longest answer to one request, s | Longest wait over all tries, s |
|---|---|---|---|---|
| 600 plain clients | Before | 258, 293, 320 | 10.0, 9.1, 9.2 | 13.5, 9.1, 9.2 |
| | After | 300, 282, 507 | 4.4, 4.4, 4.1 | **18.4, 16.9, 15.4** |
| 600 callers of the Go client | Before | 385, 260, 348 | | 7.7, 16.4, 9.0 |
| | After | 526, 272, 481 | | 9.4, 16.0, 9.4 |
| 1,500 a second by plain HTTP, each given up after 5 s | Before | 705, 557, 397 | | |
| | After | 509, 493, 581 | | |

So answers come sooner, and the commits differ by less than the runs do. The price is that the unluckiest plain client waits longer in all, since it is away from its line for a second after each refusal.

We tried the following with a limit of 2 s after admission. The fault suite ran for 50 s on one core, as above.

| Variant | Transactions settled a second | Longest write over all tries, s | Plain requests that took over 5 s | Verdict |
|---|---|---|---|---|
| No limit | 116, 125, 132 | 26, 32, 29 | 114, 201, 99 | |
| The limit | 129, 177, 106 | 27, 19, 28 | 3, 1, 15 | Kept |
| And an attempt waits for younger ones for only three rounds, not about 22 | 129, 113, 124 | 25, 30, 26 | 3, 6, 9 | No gain |
| And all nodes agree on a transaction's age, which it registers at its anchor's leader (`59be709`) | 104, 173, 135 | 30, 21, 26 | 8, 0, 7 | Removed (`d0844e0`). The benchmark's longest wait was also the same, 14 s against 15. |
| The limit, and repeats or all newcomers join a line without trying first | 154 and 135, against 163 | 23 and 25, against 27 | 1 and 2 | No gain, in one run each |
| The limit, and a fixed window of 4, 8 or 16, to shorten the rounds | 58, 115 and 102, against 176 | 36, 17 and 20, against 21 | 0 | Refusals took the CPU, since this client ignores `Retry-After`. |

We had expected a common age to shorten the longest writes. It did not, and we now think that they are simply as long as the line for the key. Only quicker rounds, or fewer clients, would shorten that.
On one seed of three, 714, the build without the limit also had a range that was still under-replicated after 2 minutes, before any fault.

## Every flood

These runs, and those of the next section, are from before [verdicts](verdicts.md).

`TIDEMARK_FLOOD=10s go test ./internal/rigs/e2e -run EveryFlood -v` gave these figures. Three nodes with `--memory-bytes 64MiB`
(a cap of 1,216 MiB) and the clients shared 6 AMD EPYC cores, with the data on a tmpfs. The clients send to one node, and try again after
100 ms. The test checked every answer, and the balances afterwards.

| Flood | Clients | Served a second | With few clients | Peak resident, MiB | Next write afterwards |
|---|---|---|---|---|---|
| Transactions of two adds | 9,000 | 11,200 | 14,000 | 744 | 0.2 s |
| ... with a node paused | 9,000 | 10,900 | | 735 | 0.4 s |
| ... with no majority | 9,000 | 0 | | 781 | 0.8 s |
| Transactions of 10,000 operations | 500 | 91 | | 571 | under 0.1 s |
| Transactions of 16 MiB | 128 | 6.6 | 6.9 | 842 | under 0.1 s |
| ... sent to all three | 128 | 13.5 | | 980 | 0.1 s |
| ... with a node paused | 128 | 7.8 | | 805 | under 0.1 s |
| ... with no majority | 128 | 0 | | 375 | 0.5 s |
| Reads of small rows | 9,000 | 27,700 | 45,900 | 398 | 0.1 s |
| Reads of 1 MiB rows | 4,000 | 870 | | 727 | 0.3 s |
| ... whose answers nobody takes | 4,000 | | | 617 | 0.1 s |
| Headers that never end | 15,000 | | | 933 | 0.2 s |
| Bodies that stall | 4,000 | | | 297 | under 0.1 s |

In longer floods, of 45 s, a node peaked at 868 MiB with small transactions, and at 964 MiB with large ones and a node paused. In these runs the limit on open files
kept a node to 10,000 connections, so expect more memory with the full 16,384.

## Commits under overload

`BenchmarkOverload` in `internal/rigs/e2e` measured how many transactions commit each second under overload. Three nodes shared one AMD EPYC core, with their data on a tmpfs, and could commit 1,600 to 2,400 transactions a second, of 1 to 8 rows.
Each load lasted 10 s, and a commit counted only if it was answered within 5 s. Each cell spans one run with uniform keys and one with Zipf keys, or three of each in the row for 6,000.

| Offered a second | Through the Go client | By plain HTTP | Time to a 429 by plain HTTP: median | p99 |
|--:|---|---|---|---|
| 2,000 | 2,000 | 1,100 to 1,700 | 0.06 s | 2.4 s |
| 4,000 | 1,500 to 2,800 | 1,300 to 1,500 | 0.07 s | 2.3 s |
| 6,000 | 1,600 to 2,200 | 500 to 1,100 | 0.1 s | 2.5 s |
| 20,000 | 1,500 to 1,900 | 400 | 0.4 s | 3.4 s |

## The rules at cluster version 6

A node bounds [its transactions](../docs/overload.md#too-many-writes), and the bytes of the stored rows that they replace. An attempt that needs more gives up its locks, and waits for room.
A transaction of 3 MiB or more first reserves room on every live node that will hold its rows, in the order of their ids.

A node limits its transactions under way at each leader, by the time that the leader's Raft rounds take.
Further transactions wait in a queue, and the oldest goes first. So a burst, a short stall, a failover or a slow host only delays transactions, unless it fills that queue.
A range that is hot or stuck has a limit of its own, so it delays no other. A transaction that waits for a silent range gives up its places at the leaders that go on answering.

An overloaded node sets `Retry-After` from 1 to 3 s, so that clients return no faster than it commits.
