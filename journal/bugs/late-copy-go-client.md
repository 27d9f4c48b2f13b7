# A paused load balancer replayed finished transactions

**Found by** a model-run test that followed up leads.

**How it showed.** One of two HAProxys was paused for 24 minutes, and every `Commit` went through the other. When it resumed, 180 of 240 rows changed. Adds were doubled, and old puts overwrote acknowledged rows. Plain HTTP with an `Idempotency-Key` did the same.

**Cause.** The outcomes had been dropped, and nothing in a request said how old it was. We had written that transactions need no guard against late copies because they have idempotency keys.

**Fix.** The Go client dates each attempt, in a header or in its frame on a stream, and a copy that is over 90 s old is refused. Outcomes of requests that have no date are kept for a day, or for a range's latest 250,000. [At most once](../at-most-once.md) has the reasons.

**Test.** `txn.TestALateDuplicateIsNotAppliedAgain`, `txn.TestALateCopyThatHasNoDateGetsTheFirstOutcome`, `ranges.TestAnUndatedOutcomeIsKeptForADayAndThenDropped` and `ranges.TestABusyRangeKeepsItsLatestUndatedOutcomes`. Both cases that showed the bug held in runs of 25 minutes.

**What is left.** An undated copy that is held for longer than its outcome is kept [is applied again](undated-late-copy.md).

**Cost.** Two headers. Undated outcomes take more disk, and a range that has them makes up to four more lookups for each transaction with a key.
