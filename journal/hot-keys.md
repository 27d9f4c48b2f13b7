# Hot accounts

## Problem

Under Zipf 0.99 one account takes about 1,900 writes a second. A lock held across a two-phase commit lasts
about 10 ms on a real network, which allows 100.

## Decision

Writes that succeed in any order share a key. They are applied
in timestamp order. A prepare is answered with a floor for its timestamp, and promises one itself. So a committed write
waits only for sharers that were prepared before its commit reached the log, and could still come below it. An add that could overflow in some order does not share.

Applying sharers in arrival order would have been simpler, but a pin between two of their timestamps would then see a
sum that never existed.

Writes that cannot share follow wait-die. A refused one leaves a claim for 200 ms that keeps younger ones out,
or a stream of adds would starve an `if_version` for ever.

## Puts among adds

At first adds shared only with adds, and puts and deletes with each other. Each put to a hot account then drained it, and [on a slow cluster that collapsed](slow-commits.md).
But a prepared put's row is known, so it is only one more value that the adds may start from. Writes now share unless a column that is added to could be missing or null,
or the numbers of one sign in it have a sum that does not fit (`ffe0c40`). That sum is looser than the exact bounds, and lets a put be taken in without looking at the other holders.

Five nodes on 12 cores, 500,000 rows, 10,000 row writes and 4,000 reads a second, Zipf 0.99. Write p99 in ms, in three alternating runs on an unsteady host:

| Transactions | `361a558` | `67effd6` |
|---|---|---|
| 10% put the accounts that others add to | 260, 143, 90 | 29, 52, 24 |
| None do | 90, 49, 41 | 32, 46, 26 |

**The rule for sharing is part of the log's format,** which we had not seen. Refused prepares are in the log too, so a build that grants them replays it differently, and can lose a write.
No release had the old rule. A golden log now holds the answers still.

## What failed

A commit used to be answered only once it was applied. With a node killed under Zipf load, one run in three had
transactions hang for 10 s. Two of them each waited, in one range, for the other's commit. Both commits had been lost
with the node, and each coordinator would resend only after its other answers were in.

We had reasoned about this cycle for the decision, and missed that any resend closes it again. So a coordinator waits
only 200 ms in that way. After that it tells every participant first, and only then waits.

**Settling an orphan could lose a write.** A range that gave up on an attempt aborted it at its home first. But if the
home's own prepare was still on its way, that abort found nothing, the prepare landed afterwards, and the attempt committed
without the aborted half. The [simulation](simulation.md) found it; homes now keep a veto (`68ff154`).

**A lock's cost grew with its holders.** Each step looked at all of them, so once commits slowed, the holders multiplied and kept them slow. That showed only
at 7,000 writes a second on one key, on [64 machines](scale.md#on-64-machines). Holders are now kept in order, with running bounds for overflow (`c035a95`).

| Holders (`BenchmarkHotKey`) | 10 | 1,000 | 10,000 |
|---|--:|--:|--:|
| Before, µs for an add | 3.7 | 18 | 151 |
| After | 4.5 | 6.1 | 15 |

**Retrying through the log collapsed.** With 400 clients on 32 rows, every loser polled its range every few milliseconds,
and so did copies whose clients had timed out. Commits fell from 750 to about 60 a second, with no error to show it.
Longer pauses would have left the key idle under its claim. So each node now queues its losers by key and only the
oldest tries, and a copy stops when its client hangs up. The same load then ran at 870 a second.

## The rules at cluster version 6

A committed write does not wait to hear from the other holders. Its range asks the meta leader, which knows of each that it has committed, or that it can only commit later.
So neither a slow coordinator nor another range that is down holds up a hot key.

Each node queues the transactions that must try again, by key, and one that a client retries keeps its place. A coordinator's time limits grow with the time that its Raft rounds take, so that a slow cluster does not make more work for itself.
