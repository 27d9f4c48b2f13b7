# A recovered meta group gave an unfinished load the live table's name

**Found by** a model-run tester, on real nodes. No release has this recovery.

**How it showed.** A `load --replace` or `restore --replace` had stored some of its parts when the meta group was lost. After `ranges recover --secret-file` those parts were the table.
The live table was set aside as "an unfinished load", and lost its grants and schedules.

**The cause.** A range that had been told the time was taken to have had a name. But each part was sent an empty command to make it elect a leader, and every command was stamped with the time.
The model had the same wrong belief as the code, and no test of whole nodes recovered during a load.

**The fix.** That command carries no time. Release 0.4 did stamp its parts, so a load that the catalog lists as unfinished takes its name only if it has been written, pinned or altered.
The plan no longer says that a table which is set aside is unfinished.

**The cost.** A load that had finished, unknown to every running node, is set aside unless it was used. Its rows are kept.

**Tests.** `whole.TestARecoveredMetaGroupGivesNoUnfinishedLoadItsName` and `recovery.TestOnlyAWriteIsGivenAsASignThatALoadHasFinished`. In the model, a table that serves was given a write as well as a time.
A second reader found that this left idle tables out. The model now runs both ways, and lets an idle one whose load the catalog lists be set aside only if the plan says so.

## A gap in that fix

It first took a write to one table of a restore for proof that all had finished. A model-run tester showed that this is wrong: a restore's id stands for its backup, and a second run with `--tables` finishes only some of the first run's loads.
Five tables that were never restored then served the backup's rows. That rule is deleted, so each load needs its own evidence. The test is `recovery.TestNoLoadGetsItsNameForAnotherOfTheSameBackup`.

## Telling the ranges

Without that rule, a restore that had finished unseen was split. In the tester's run two of 12 tables were restored, two served their replaced rows, and eight had no name.
The replicas looked the same after both histories, since nothing told a part that its load had finished. Telling each table only its own fate would not do, since a table's last replica may have missed that too.

Now the meta leader sends every range of the finished tables one list of them all, before it answers (`control/naming.go`). The range keeps it in its state, so any one replica shows that the whole restore has finished.
The list has only tables that have their names, so a second run with `--tables` says nothing of the first run's other loads. On four real nodes all 12 tables then got their names, whether or not a catalog listed their loads.

**The cost.** Finishing a load takes one more command for each range, and waits up to 2 s for those. The test is `recovery.TestOneReplicaShowsThatAllOfARestoreHasFinished`, and `control.TestTheRangesOfAFinishedLoadAreToldSoBeforeItsClient` covers the telling.

## What was left

A restore that no running node's catalog shows is still split if no replica that is left was told. That is so before `upgrade finish`, if the meta leader dies between finishing and telling and no client asks again, or if only replicas that missed the list are left.
The list also leaves out a table whose columns changed during the restore, which would otherwise come back without that change. A table that no catalog lists and that has no replica left cannot be named at all.
Then only the tables that were used since get their names. The others are set aside and listed in the plan, and the tables that they had replaced keep their names unless they were closed.
The recovery now [asks the operator](meta-recovery-splits-restore.md), and the telling and its tests are deleted.
