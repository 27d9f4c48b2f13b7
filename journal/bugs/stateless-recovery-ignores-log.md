# A recovery without a state ignored the log

**Found by** a model's reading of the code.

**How it showed.** A node was killed before a flush, and a range's state and its spare were in bad blocks. `ranges recover` served the rows as they had been flushed, or made an empty range if none had been. It then deleted the log, which had the later writes.

**The cause.** A log cannot be applied without its state, so nothing read it.

**The fix.** The node compares such a log with the stored rows (`ranges/unsaved.go`). A row that a later transaction may have changed is left out, unless another node has stored a version as late. The founder's file gets its versions, the logged ones included.

Applying those writes was rejected. The lost state had the locks and floors by which a transaction of one phase may have been refused.

**The cost.** A row that was served out of date is now absent, until an operator puts it back from the file. So is one whose last logged transaction was refused for a lock, and not sent again.

**What it does not cover.** A write whose prepare has left the log, or whose commit never reached it, leaves its row as it was. The plan lists that transaction as [torn](recovery-tears.md).

**The test** is `whole.TestARecoveryWithoutAStateServesNoRowThatItsLogHasChangedAndKeepsThoseWrites`.
