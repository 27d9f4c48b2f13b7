# A payment was made twice when another process repeated it

**Found by** a model-run tester. The manual admitted it.

**How it showed.** A process paid 100 with `CommitWithKey` and was killed. Another repeated the call with the stored key 12.6 minutes later, as the Go guide advised, and the balance was 200. It showed 3 times of 3. A repeat after 9 minutes held.

**Cause.** Ranges keep outcomes for 12 to 24 minutes. Each try was dated, but nothing told a second process, or a node, when the first had been.

**Options.** Keeping outcomes for good costs 13 billion records a day at 150,000 writes a second, and no range could retire. Keeping them for a day only moves the bug. Refusing every id that comes without its first date would stop all programs of release 0.6.
A node could judge the time in a key, but a client whose clock is wrong could then commit nothing. We had [rejected a time in the key](settling-commit-applied-twice.md), since it refuses a key that was stored long before its first use. But no process can tell that from a repeat, and a refusal is the lesser harm.

**Fix.** `NewIdempotencyKey` ends its key with the time of day. `CommitWithKey` sends no key that is over ten minutes from its own clock, and returns `ErrTooLate`. `Commit` is not bound by this, since no other process has its key.
Over HTTP a transaction takes `Tidemark-First-Sent`. A retry that is sent over ten minutes after that is only looked up, and gets 412 if no outcome is found.

**Cost.** Keys are 14 bytes longer. A program that stores keys long before it first uses them must make them later.

**What is left.** An id of the caller's own making, with no first date, is still safe for only ten minutes: a node has nothing by which to tell its late retry from a new transaction. A process whose clock is minutes behind the key's maker's misjudges its age by that much.

**Tests.** `client.TestAnotherProcessDoesNotRepeatACommitThatMayBeForgotten` and `api.TestALateRetryOfATransactionIsOnlyLookedUp`.
`whole.TestALateRetryWithoutAFirstDateAppliesOnce` shows what is left, and is marked as expected to fail.
