# A recovery applied a put that had been refused as too heavy

**Found by** a model's reading of the code, during [an earlier fix](recovery-drops-committed-add.md).

**How it showed.** A transaction of one phase is refused if the rows that it replaces pass its allowance, which is 64 KiB at least. Its coordinator usually tries again, and the replay saw that.
If the coordinator instead died or found no room, and one of those rows was in a bad block, `ranges recover` applied the puts and recorded a success.

**The cause.** The replay took an unreadable row to be empty, and the lack of a second try for proof that the first had passed.

**The fix.** Such a transaction is applied only if its old rows are known to fit (`ranges/guessweight.go`). Otherwise it is in doubt like any other, so its rows are left out, named, and kept in the file.
The cells of a row have a fixed bound, apart from their texts. The texts that bad blocks hide in a segment come to no more than its saved CSV total, less that of the rows that can be read.
There is no such bound while a segment's totals are of other columns, or it may still have dropped values. The rule that looked for a second try is deleted.

| Option | Against |
|---|---|
| Doubt every put over an unreadable row | It leaves out each acknowledged write over a bad block, with the other rows of its transaction. |
| Bound the row by the length of its block | Blocks are compressed. |
| Keep the longest row's length in the state | Existing ranges would have to be scanned for it. |

**The cost.** An acknowledged put over a bad block goes to the file, where it used to be served, if its segment hides more text than its allowance. That takes about eight bad blocks in one segment, or one very long row.
It does so too in a table with texts, from a change of its columns until that segment has been converted. A recovery reads each segment in which a put meets a bad block once more.

**Tests.** `upkeep.TestARecoveryAppliesNoPutThatWasRefusedForTheSizeOfAnUnreadableRow`, and `upkeep.TestARecoveredRowIsCurrentThoughNoHeavyPutIsTriedAgain`, which passed with `-histories 1500`. Both failed before.
