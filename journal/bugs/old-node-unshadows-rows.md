# A node of another release made a recovery serve older versions

**Found by** a model-run tester.

**How it showed.** The same block was bad on three nodes, of which one still ran 0.4. The recovery served 35 deleted rows and 7 older versions from beneath it.

**The cause.** Release 0.4 marks no row as shadowed, and the merge took that silence as proof that the row was current.

**The first fix was too narrow.** A page said that its rows had been checked, and only such a page cleared a mark. But a founder that ran 0.4 merged as 0.4 does, and a row that only such a node had was taken as it was.
Answers were also trimmed to what version 4 could say.

**The rule.** A recovery's question and its answer each name their node's release, and either end refuses the other unless the two are the same. The trimming is gone.

| Option | Why not |
|---|---|
| The meta leader compares the releases in its heartbeats | An old leader compares nothing, and a node can go back between the plan and the merge. |
| Refuse until `upgrade finish` | That is refused while a node is down, which is when a recovery is needed. |
| Teach the merge each earlier release's gaps | That was the first fix. Every release would add a case. |

An old asker would take an empty answer for a node that has nothing, so it gets an error. The price is an upgrade in the middle of a disaster. A recovery that has begun waits while the releases differ, and goes on once they agree.

**A message.** When `ranges recover --secret-file` reached a node of 0.4, it said only that there was nothing at `/v1/recovery`. The client of 0.5 names that node, and says to upgrade it. Later clients do without that advice.

**The tests** are `whole.TestARecoveryWaitsUntilEveryRunningNodeHasTheSameRelease` and `recovery.TestAMergeServesOnlyWhatAReplicaThatHasComeFarEnoughDoesNotDoubt`.

**A model-run tester** left only an export node at 0.5. The meta group's recovery was refused through either node and either command, and ran once that node was upgraded.
