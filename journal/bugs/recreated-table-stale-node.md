# A paused node served the table that a new one had replaced

**Found by** a model-run test of the core.

**How it showed.** A node was paused for under a second while one client deleted a table, and another made it again and wrote a row. The node then read the old table's row in 13 of 50 rounds, and acknowledged a write into the old table in 3.

**Cause.** The meta leader waited for every node to hear of a deletion or a creation, but only before it *answered*. The new table took writes as soon as it was applied.

**Fix.** The leader waits before it *proposes* the creation, until every node has the catalog in which the name became free, or has stopped serving. A deletion could slip in between that wait and the proposal.
So the command says which version was waited for, and the state machine sends it back if the name was freed later.

We chose this over closing the old ranges first and having them refuse reads. A range that is down cannot be closed, and a lost range is a common reason to replace a table.

**Test.** `TestAPausedNodeDoesNotServeTheTableThatANewOneHasReplaced` and `meta.TestATablesNameIsNotUsedAgainUntilEveryNodeKnowsThatItIsFree`.

**What is left.** Until the DELETE is answered, one node may say that the table is gone while another still serves it. The wait counts on the paused node's clock going on.

**Cost.** While a node is silent, a table that was just deleted takes up to 4 s to come back. The creation's answer took that long already.
