# Mending served rows that never existed

**Found by** a model-run tester that looked for every use of the totals as a proof, in 3 runs of 3, and in 8 of 12 with earlier drafts of its script.

**How it showed.** The ids 20000 to 29999 went from `open` to `done`. One node stopped, and a later job set another column. All three then restarted, each with half of its newest file damaged.
Within two minutes, point reads and a verified export gave the later job's value with `open`. So 10,000 acknowledged updates were gone. With `paid` in place of `done`, the range stopped, as it should.

**The cause.** A mending [guessed at the versions beneath its bad blocks](mending-stalls.md#a-row-beneath-a-bad-block), and brought them forward through the log. That gives a row the right version whatever it holds, so only the totals checked its values.
The totals are sums of CRCs, and those cancel when 10,000 consecutive ids change in the same way.

**A second way, found by reading.** The sum of versions leaves out the keys. So a row that has since been deleted can stand in for a hidden row of the same transaction, and again only the totals would differ.
In a unit test, the ids 10000 to 19999 passed for 40000 to 49999. We did not try that on real nodes, where the bad blocks would have to hide just those rows.

| Option | Against |
|---|---|
| Delete all guessing | One bad block on each of two nodes, in a row's base on one and in its patch on the other, would stop the range, and a recovery would leave the row out. |
| Prove a guess by the sums of its own view, and then bring it forward | Each earlier view would need its own segments completed. A later view's guess may also be too new for it, and the argument below then fails. |
| Put the keys, or a strong hash, in the sum | It is a new format, and no table that exists would have it. |
| **Take a guess only as it was stored, and only if it is later than the range's last deletion** | Chosen. |

**The fix, and why it is a proof.** Each guess is a version that its key has really had, on a replica that has come no further than the goal. The range has deleted nothing since that version, so the key still has a row.
The number of rows then shows that no key is missing. No guess is later than its row, so equal sums of the mixed timestamps show that each is the current one. The totals can now only refuse a guess.

A row that is made from one replica's base and another's patch has the patch's version, and must have the checksum of that one record. That is the same proof that every patch and every block has, and no sum.
Records that are all certain are still taken to be complete by their number or their length, which a missing one can only lower.

**The cost.** A range now stops, until `ranges recover`, in two cases that it used to mend: no replica can read the last write of a row whose earlier version lies beneath a bad block, or the range has deleted some row since that version. Both take bad blocks on every replica.

**The tests** are `replica.TestAVersionBeneathABadBlockIsNotBroughtForward`, `ranges.TestADeletedRowIsNoProvedGuessAtAHiddenOne` and `whole.TestARowBeneathABadBlockIsNotServedIfItMayHaveBeenDeleted`.
The first and the last replace tests of the same stories that required the guess to be taken.
