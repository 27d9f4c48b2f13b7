# A late copy of a commit was applied to the next table of that name

**Found by** a model-run test of the fixes for [late copies](../at-most-once.md).

**How it showed.** One of two HAProxies was paused for 15 s, and every commit succeeded through the other. The table was deleted, created again and loaded. When the proxy resumed, it overwrote 41 of the new table's 60 rows.

**Cause.** A transaction's date was used only to refuse copies over 90 s old. Younger ones relied on the record of their outcome, which had gone with the old table's ranges.

**Fix.** A table that takes over a name has its time of creation in the catalog. A transaction that was sent before then gets 409 `conflict`. The time of the deletion would not do: a copy that was sent between the two, while another was answered with 404, is late too.

An undated copy is given a second of slack for its node's clock, and a table can be replaced sooner than that. So such a copy is also refused if its node did not know the new table when the copy came.
That needs no clock, because a creation is answered only once every node that serves has heard of it.

**Tests.** `api.TestAnUndatedTransactionSparesATableThatReplacedItsOwnAMomentLater`, `api.TestALateTransactionSparesTheTableThatReplacedItsOwn` and `meta.TestOnlyATableThatTakesOverANameIsDated`.

**What is left.** A copy with no date counts as sent when it reached the node's machine, so one that a proxy held [is still applied](undated-late-copy.md).

**Cost.** A new field in the catalog. A client's copy of the clock lags, so its first commit just after such a creation may be refused once. The Go client sends it again.
A client that dates its first commit by the creation's own answer was refused once in 315 of 354 tries, because `Tidemark-Time` was read before the creation. The answer to every admin's change now reads it afterwards, which `TestARequestThatIsDatedByAChangesAnswerIsNotLate` checks.
