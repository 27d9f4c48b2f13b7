# A recovery served rows that were not current

**Found by** a model-run tester, and then by a test of random histories.

**How it showed.** A transaction across ranges with a condition on row K and an add to row S was refused. Another added 1 to S. K's block went bad before a flush, and after the recovery S lacked the 1.
It does not show if the transaction has an id or begins at K, since K's range is then told of the refusal.

**Causes.** All are a guess that was taken for a fact.

1. The replay let the refused prepare pass, and the add waited behind it. The rebuild dropped every waiting write among the keys that the plan named, and kept their rows.
2. The replay watched the machine from outside, and saw nothing of claims, receipts, floors, or the locks of a saved state.
3. A replica that lagged filled a bad block with whatever it had. It also settled an unsure row once it had the row's prepare, though it might lack the commit.
4. A range that had split off after the bad block had a log on the node, and no replica. That log was ignored, and then deleted.

**The fix.** The range itself now tracks its doubts (`ranges/guess.go`), by one rule: it holds every attempt that a sound replica may hold, and applies nothing that one may have refused.

- A prepare in doubt is held, unless the log shows that it was sent again. Only a verdict applies it. So a transaction of two phases loses no readable row, and its put even restores an unreadable one.
- A transaction of one phase that is in doubt is not applied, and its rows are left out until they are replaced.
- A key's waiting writes come from the same replica as its row. If the row is left out, they are kept unless one is an add.
- A replica that lags gives a row only if the best one's log goes on from its last entry and never names the row again, and it has no waiting write to it. Otherwise its version goes to the file.
- The log of a range that split off counts as a replica of that range.

| Option | Against |
|---|---|
| Mark each key that a guess still locks as unsure | It leaves out rows whose every write has a verdict, and cures only the first cause. |
| Use mending's trace | It passes over a prepare in doubt, and needs a later copy to make its rows again. A recovery has none, and must hand the waiting writes on. |
| Let a commit pass a prepare that is in doubt | That prepare may have committed earlier, with its verdict only in the meta group. |

**What the random histories found** in the first draft: a refused prepare that was sent again to the right half of a split was held twice, and a held prepare kept a pin from being ready, so that a split was refused.
They also showed that a bad block among the outcomes failed the scan for their filter, which ends `ranges rescue`.

**The cost.** More rows are left out, where a lagging replica's version was served before and may have been right. A recovery holds a damaged range's unsaved entries in memory. Each committed write of two phases checks one pointer more.

**Tests.** `upkeep.TestARecoveredRowIsCurrentOrIsLeftOutAndNamed` recovers each history 48 times from real bad blocks, and compares the rows and outcomes with a sound range's. It passed with `-histories 20000`.
`whole.TestARecoveryKeepsACommitThatWaitsBehindARefusedPrepare` and `whole.TestARecoveryKeepsTheLogOfARangeThatSplitOffPastABadBlock` use whole nodes.

A put that was refused for the size of an unreadable row [was still applied](recovery-keeps-heavy-put.md) after this fix.
