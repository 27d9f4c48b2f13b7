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

A tester's later reading led to one more gap, which was shown only in that test. A second copy of a stored transaction was taken for the one that had written its rows, so the commands between the two counted as refused or stored.
Counting only the first copy in a log still failed if the log was cut between the two. So the place of a transaction of one phase now proves nothing. The cost is that a sound row is left out if only that showed a logged write to have been refused.

## A replica that lagged outranked those without a state

**Found by** a model's reading of the code.

**How it showed.** Two voters lost a range's state, and a third voter or an observer had an older one. The recovery took that one's rows alone, deleted ones included, and named no row as out of date.
The later rows and the logs were then deleted, although they were the only copies of acknowledged writes.

**The cause.** A stateless replica did not say how far it had come, so it ranked last, and was not read.

**The fix.** It now says which entries its logs have, and which range the map gives its keys to. If it has come further than the best replica with a state, it is a source too, and the keys are named.
Each row of that replica is then brought forward (`recovery/ahead.go`). A later stored version takes its place. It is left out, and goes to the file, if the stateless replica lacks it, may have a later version in a bad block, or has logged a later write.
The outcomes come from both, so a retry is not applied again. The locks still come from the replica with a state, and only for the rows that it decides.

Among replicas that have all lost their states, the one whose log goes furthest now comes first. One that ends before that log begins gives no row by itself, since the other may have deleted or changed it.

**What the random histories found** in the first draft, once in 6,000: a prepared put of the replica that lagged brought back a row which the other had since written and deleted.

**The cost.** A row is left out if the replica that lags has a lock on it, and the other has a later version. Before `upgrade finish`, nodes cannot say how far their logs go, so the old ranking holds.

**Tests.** `whole.TestAReplicaThatLagsOutranksNoneThatHasOnlyLostItsState`, `upkeep.TestAStatelessReplicaThatLagsBringsBackNoRowThatAnotherHasChangedOrDeleted`, and `upkeep.TestARowIsCurrentOrIsLeftOutBesideAStatelessReplicaThatIsAhead`, which passed with `-histories 12000`. Its logs begin where no write is prepared, which leaves out the case below.

## What is left

A write that was prepared in the lost state, and whose prepare is in no log, leaves its row as it was. The plan names all of the range's keys, and lists that transaction as [torn](recovery-tears.md).
`upkeep.TestARecoveryNamesARowWhosePreparedWriteIsOnlyInALostState` shows that.

**A fix was built, and failed.** Each save noted the last entry before the oldest prepare that the state still held, and the log was kept from there as it is for a member that lags. We ran it on three replicas with a log of 32 KiB, and wrote 1.6 MB after a prepare.

| Where the writes went | Replicas whose log kept the prepare |
|---|---|
| To another range, without the fix | 0 of 3 |
| To another range | 3 of 3 |
| To the same range | 0 of 3, since a hold gives way once the log cannot be cut |
| To the same range, while one replica was down and then got a snapshot | 0 of 3 |

A hold that never gave way would let one undecided attempt fill the disk, and would still do nothing for a replica whose log begins at a snapshot. So it only made the case rarer, and was not kept.
Leaving out every row whenever a prepare may be missing would serve nothing old, but would empty the range. That was not built. The case has since been [shown to be forced](../forced-losses.md#d-a-lost-state), and is in the fault model.
