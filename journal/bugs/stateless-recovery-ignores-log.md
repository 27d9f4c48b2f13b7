# A recovery without a state ignored the log

**Found by** a model's reading of the code.

**How it showed.** A node was killed before a flush, and a range's state and its spare were in bad blocks. `ranges recover` served the rows as they had been flushed, or made an empty range if none had been. It then deleted the log, which had the later writes.

**The cause.** A log cannot be applied without its state, so nothing read it.

**The fix.** The node compares such a log with the stored rows (`ranges/unsaved.go`). A row that a later transaction may have changed is left out, unless another node has stored a version as late. The founder's file gets its versions, the logged ones included.

Applying those writes was rejected. The lost state had the locks and floors by which a transaction of one phase may have been refused.

**The cost.** A row that was served out of date is now absent, until an operator puts it back from the file. So is one whose last logged transaction was refused for a lock, and not sent again.

**The test** is `whole.TestARecoveryWithoutAStateServesNoRowThatItsLogHasChangedAndKeepsThoseWrites`.

## Three gaps in that fix

A model-run tester found these on real nodes. In each, the comparison took the lack of a record for proof.

| Name | How it showed | The cause |
|---|---|---|
| stateless-recovery-drops-prepare | An acknowledged transfer's row was served old, and no file had the write. | A prepare counted only with a logged commit, but a commit is acknowledged before it is logged. |
| stateless-recovery-guesses-refusal | The same, when the transfer's other row was in a bad block. | An unreadable row counted as absent, so an add to it counted as refused. |
| stateless-recovery-revives-deleted-row | A deleted row came back from a replica that lagged. | A deletion that had been flushed was not reported. |

**The fix.** Every logged write now counts, unless the stored row is as late or a record shows that the write was not made. An absent or shadowed row shows nothing. A prepare without a verdict counts as later than any replica's row, and has version 0 in the file.

The first try trusted little but aborts and stored outcomes. `whole.TestStatesThatAreLostInTurnAreRecoveredWithTheirLatestRows` then lost a sound row. A refused prepare gets no abort, so its refusal is now also read from later commands and from sound rows.
That try also took a finding without a timestamp for an abort, although it only says that there is no verdict yet.

**The cost.** A sound row is left out if nothing shows that a prepare of it was refused. The file also gets the logged versions of rows that were later deleted, and does not say that they were.

**The test** is `ranges.TestARowIsUnsavedUnlessEachLoggedWriteIsShownToBeStoredOrRefused`.

## What it does not cover

- A write whose prepare has left every log leaves its row as it was. The plan lists that transaction as [torn](recovery-tears.md).
- A deletion that has left every log does not keep out the row of a replica that lags.
- If some replica still has its state and is certain of a row, that one decides, even if a stateless log goes further.
