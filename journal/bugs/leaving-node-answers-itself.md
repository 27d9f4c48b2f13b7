# A node that was elected as it began to stop could crash

**Found by** the first random life that was run [at a pace](../one-beat.md), whose Raft rounds hold more steps.

**How it showed.** A stopping node died with `panic in Raft: message should not be self-addressed`, and so handed over none of its ranges. No data was at risk.

**Cause.** A leaving node tells each of its leaders that it does not want to lead, in the form of an answer to a heartbeat. It chose those ranges by a flag that is set only at the end of a round.
If an earlier step of the same round had won an election, the node took itself for a follower of itself. Without a pace the two steps had to come within microseconds.

**Fix.** It asks Raft who leads.

**Test.** `replica.TestANodeMayLeaveInTheRoundInWhichItIsElected`, and `whole.TestRandomLivesAtAPace`.

**Cost.** None.
