# The operation `update`

**The problem.** To change one cell, a client had to read the row and put it back with `if_version`. That is two round trips, the whole row in three Raft logs, and an exclusive lock, under which a hot key takes one write for each commit.
A follower of PostgreSQL cannot do it at all, since an unchanged long value is not in the change that it receives.

**The choice.** A write to a row has a fixed form: check its version, add, set columns, replace. The coordinator folds a transaction's operations into that form. An add after a set is made to the cell that was set, and an update after a put is made to that row.
The log carries each new cell with its column's place, which no change of columns moves.

| Option | Why not |
|---|---|
| The coordinator reads the row, and puts it | It keeps all the costs, and moves them into the node. |
| An update locks its row exclusively | It is the simplest, but an update of a hot account would drive out the adds that share it. |
| **An update shares its row if it succeeds in every order** | Chosen. That is [the rule for adds](hot-keys.md). |

So an update shares unless the row may be absent, a number that it sets could make an add fail, or the row could pass its limit. Two updates that each fit can pass that limit together.
They share only while the longest row, plus all that is set, would fit even if every byte were escaped, which is about 170 KB. Longer rows take turns.

**A trap.** A lock keeps its bounds as holders come and go, and replicas need not agree on those. That is sound only if kept bounds are never tighter than fresh ones. A row's stored length breaks this, since an add can lengthen a number.
So the bound counts only texts, and allows every other cell its greatest length.

**`op_index`.** A range sees one write for each key, and its failure is recorded for retries. Working out the operation afterwards would need the message to be parsed, and could not tell two adds to one column apart.
So each condition carries its operation's number, and the recorded failure has it. That adds about four bytes to a write.

**The tests** are `ranges.TestUpdatesShareAKeyOnlyWhileEveryOrderSucceeds`, `ranges.TestNoUpdatesTakeARowPastItsLimitTogether` and `TestAnUpdateSetsSomeColumnsAndAFailureNamesItsOperation`. The simulation, the mixed model and the fault suite all send updates.
Its speed has not been measured.
