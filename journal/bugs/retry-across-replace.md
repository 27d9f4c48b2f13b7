# A retry across a replacement applied twice if its old range seemed lost

**Found by** a model's reading of the code. A model-run tester then showed it for a range that was not lost at all (pair-retry-applies-twice).

**How it showed.** Payments committed, and `load --replace` replaced their table. One node was down, and a second was given up. Retries then credited 15 to 18 of 40 accounts again, while their old ranges were mending themselves.

**Cause.** For 12 minutes after a replacement, a transaction with an id asks the old range for its outcome. A node passed over a range that it took to be lost, so that a restored table would take writes at once.
That guess was wrong for a pair that had lost one member, for a removed node that was silent for 2 s, and by a range map that lagged behind the catalog. Where it was right, the outcome was gone, and the retry applied twice all the same.

**Fix.** No old range is passed over. While it does not serve, the transaction gets 503, at once if the range is known to be down.

| Option | Why it lost |
|---|---|
| Have the meta leader say which ranges are lost, by the rule with which it purges them | It ends the wrong guesses, and still applies a retry twice after a real loss. |
| Refuse only what is dated before the swap | Each retry has a fresh date, and is then byte for byte a new transaction. |
| Ask the replica that is left | It cannot show that there was no commit. |
| Count the 12 minutes from when the nodes fell silent | A node that the meta leader does not hear may still vote in its ranges. |

**Cost.** If a table is replaced while one of its ranges is lost, transactions with an id that begin in that range's keys are refused for 12 minutes. Reads, and writes without an id, work at once. Recovering the range first avoids the wait.

**Test.** `whole.TestATableThatHasLostARangeAppliesNoRetryTwiceOnceItIsReplaced`. It replaces a test that required such a transaction to commit at once, which no rule can do for new ones alone.
