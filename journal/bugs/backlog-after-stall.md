# After a stall, thousands of writes timed out with unknown outcomes
Fixed in part. Most of those writes are now refused, but the backlog lasts as long as before.

**Found by** the benchmark, in [its model of a stall](../ending-an-overload.md#the-order-of-a-backlog).

**How it showed.** All 16 nodes were stopped for 95% of 5 s, under a load that nearly filled their cores. Nothing was lost or wrong.

**Causes.** A node answers every commit on a stream, even a cancelled one, but the Go client made no use of that.

1. A commit that was still in a node's queue was cancelled only at its deadline, when nobody waited for the refusal.
2. An attempt that was given up during the stall stayed in doubt, although its answer came a little later. If it had committed, it was also sent again.
3. A commit that had been refused came back just before its deadline, and joined the queue again.

**Fix.** The client cancels a commit when a fifth of its time is left, or 2 s if that is less, and goes on waiting. The node refuses one that is queued, and finishes an attempt that has begun.
From then on, a commit that has met a backlog is not sent again, unless it is in doubt anyway. A late answer to an earlier attempt settles the commit, or ends that attempt's doubt. Nothing changed in the nodes or the protocol.

**Measured** with the flags of `e2e.TestTransactionsCommitAfterEveryNodeHasStalled`, on a tmpfs. These are all the runs, in order, each of 147,000 or 171,000 transactions. Every run's answers were right.
The host's other work changed the cores' speed a great deal, as the median write before the stall shows, so compare only rows in which that is alike.

| Client | Median write before the stall | Unknown outcomes | Refused or not sent |
|---|--:|--:|--:|
| Before | 106 ms | 19,555 | 15,627 |
| Before | 117 ms | 19,630 | 28,525 |
| Without the third fix | 107 ms | 31 | 831 |
| Without the third fix | 70 ms | 3,334 | 17,005 |
| The same, with traces | 4,489 ms | 2,976 | 9,631 |
| The same, with traces | 297 ms | 15,061 | 41,147 |
| After, with traces | 35 ms | 0 | 85 |
| Before | 25 ms | 3 | 0 |
| Before | 238 ms | 7,284 | 3,430 |
| After | 115 ms | **2,477** | 9,420 |
| Before | 139 ms | 11,352 | 6,965 |
| After | 81 ms | 173 | 7,048 |

Where over a thousand failed, 41 to 68% of those had unknown outcomes before, and 2 and 21% after. The runs do not show that fewer fail.

**Tests.** `client.TestACommitIsWithdrawnFromItsNodeInTimeToLearnItsOutcome`, `client.TestALateAnswerEndsTheDoubtAboutAnAttemptThatWasGivenUp` and `client.TestACommitThatHasMetABacklogIsNotRepeatedJustBeforeItsDeadline`.

**Cost.** A commit that would have had its turn in the last fifth of its time is refused.

## A backlog that fed itself

After a restart of 16 busy machines, reads failed for up to a minute. Late calls went to their leaders through other nodes, which tripled them and spread the overload. [They now wait for their leaders](../ending-an-overload.md#going-around-a-busy-leader), and about half as many failed in a local model.

## What is left

A plain request cannot be withdrawn, since hanging up loses its answer. So does a stream that the client closes after 5 s of silence, which `client.TestACommitThatAStalledNodeRefusesIsNotLeftInDoubt` shows, and is expected to fail.
An attempt that has begun can also outlast the time that was kept for it.

The backlog still drains only at the spare capacity. On nearly full cores, writes were slow for 10 s and more after the stall. We tried nothing new for that.
`admission.TestWritesHaveCaughtUpFiveSecondsAfterAStall` shows it in the model of admission, and is expected to fail: at four fifths of a leader's capacity, a write that begins 5 s after the stall takes 2.7 s.
The refusals, and [the collapse that can follow](../ending-an-overload.md#a-smaller-model), show only in the test on real nodes. That runs only with `TIDEMARK_LATENCY_TEST=1`.
