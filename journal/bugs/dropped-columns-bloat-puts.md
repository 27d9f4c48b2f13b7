# Puts to a table with many dropped columns got 503 for ever

**Found by** a model-run tester.

**How it showed.** After 1,599 uuid columns were dropped, 10,000 short puts got 503 after 10 s at every try, and a node took twice its memory limit.

**Cause.** A stored row has a filler for each dropped column, so a body of 0.5 MB became 256 MB. The node's gate went by the body, and the reservation on other nodes by the row without fillers.
The command was then too large for any log. That refusal looked like any command that no leader had taken, so the coordinator built it again until its deadline.

**Fix.** `Op.StoredBytes` is the one measure of a put. The gate, the reservation and the first allowance all go by it, and a transaction whose puts pass 32 MiB gets 413 while it is parsed.
One that weighs far more than its body suggested gives up its room and its rows, and waits for the right room. Asking for the rest while it kept its share could have had two wait for each other.
A command that no replica can take has an error of its own, which ends the transaction with 413.

**Cost.** Puts of 32 to 58 MiB as stored could commit before, and must now be divided. A transaction that is weighed again is parsed twice.

**Tests.** `api.TestPutsCountAsTheyAreStored` and `txn.TestACommandThatNoReplicaCanTakeIsNotTriedUntilTheDeadline`.
