# A node that was paused for 24 minutes applied finished transactions again

**Found by** a model-run check of clients' records.

**How it showed.** The Go client finished its commits at other nodes. When the paused node resumed, it ran the copies in its admission queue, and 232 of about 11,000 adds were doubled.

**Cause.** A transaction's time limit began only after admission, and ranges drop outcomes after 12 to 24 minutes.

**Fix.** A transaction expires 90 s after [it was sent](../at-most-once.md), which is checked as each attempt begins, and a range refuses an attempt that is over 20 s old. So it does not matter where the pause falls.
If the client gave no date, the node takes the time at which the request reached its machine, which Linux tells from the socket. A stream that has been silent for 2 minutes is closed even if frames were read before the pause.

**Test.** `txn.TestALateDuplicateIsNotAppliedAgain`, `ranges.TestAnAttemptThatWasHeldUpDoesNotCommit` and `api.TestATransactionExpiresByItsDate`. The case that showed the bug held in the one run of 25 minutes that we made, which says little, since it had shown in only half of its runs.

**Cost.** A few bytes in each command, as part of format 3, and one system call for each plain request that has no date.
