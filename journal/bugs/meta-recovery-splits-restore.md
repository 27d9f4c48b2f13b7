# A meta recovery asks the operator whether a load had finished

**The rule.** A recovery of the meta group never guesses a name.

**The problem.** A restore takes its names by one entry of the meta group's log. If no survivor had that entry, the recovery named the tables that had been used since, and set the others aside. In one run two of 12 tables were restored, two served their replaced rows, and eight had no name.
[Three fixes](meta-recovery-publishes-unfinished-load.md) each read more from the replicas, and each left a case. The survivor's disk can be the same whether or not the restore finished, so no reading can be right in both.

**The design.** The plan lists each load that the latest catalog shows as under way, and each table that only replicas have, since they cannot tell a creation from a load (`meta/refound_loads.go`).
It is refused until the operator has called each finished or unfinished. The answers are part of the plan's name, and `--yes` gives none. The cluster is down meanwhile, so nothing needs a fence.
A wrong answer loses no rows: an unfinished load, and a table whose name a finished one takes, are both kept under new names.

| Option | Why not |
|---|---|
| Tell every range that its restore has finished, as 0.5 did | The leader may die before it tells, or the survivor may miss it. It cost each load one command for each range, and a wait of up to 2 s. It is deleted. |
| Take one used table for proof of its whole restore | A second run with `--tables` finishes only some of the first run's loads. So an answer may name a restore or single tables. |
| Name the used tables, and ask only about the rest | It saves little, and a plan that is half guessed is harder to check. The plan gives use as a sign instead. |
| Let the later of two finished loads have the name | Loads need not finish in the order in which they began. The plan refuses both. |

**A wrong first try.** A finished load takes the changes of columns that it missed, which its replicas may not have heard of. We first read those from the founder's log.
The model of forked logs failed at once: that log had begun a load and dropped a column, neither had committed, and the others had given the same id to a new table, which lost the column. Only committed catalogs and the replaced table's replicas now count.

**The cost.** One more run of the command, if a load was under way. The ranges still apply the command of 0.5, for old logs.

**What it does not cover.** A table that no catalog lists and that has no replica left leaves nothing to ask about. A load that no catalog lists has only the changes of columns that its own replicas have heard of. Both are among the lost changes of which the plan warns.

**Tests.** `recovery.TestARestoreThatOnlyReplicasShowHasAllOfItsTablesOrNone`, `recovery.TestAFinishedLoadLacksTheColumnsThatWereDroppedMeanwhile`, `whole.TestALoadThatFinishedUnseenGetsItsNameOnTheOperatorsWord` and `e2e.TestNoRecoveryOfTheMetaGroupGoesOnWithoutAWordOnEachLoad`.
The two exhaustive models now have an operator who answers truly, and the exception that they made for idle tables is gone.

**A model-run tester** lost two of three real nodes with one replacement finished and one under way. The recovery was refused without an answer, and with half of one, a misspelt one or a contradiction. It then kept the replaced rows. The survivor had none of the finished load's rows, so that table came back empty.
