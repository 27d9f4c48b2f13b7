# A cluster that grew from one node needed its second

**Found by** the model that wrote the fix for [an interrupted rebuild](rebuild-interrupted.md), as what that fix left open.

**How it showed.** A range of one voter got a second, and that node died. The first had never failed, but the range took no more writes. If the second disk was lost, that was for good.

**Cause.** Members changed one at a time, so every range passed through two voters, and stayed there until the third node had its copy. A majority of two is both.

**Fix.** A lone voter keeps its newcomers as learners until two have caught up, and then promotes both by Raft's joint consensus. Between that change's two entries, a quorum is the first voter and either newcomer.
The descriptor marks the newcomers as joining, so the state outlives a restart, a snapshot or a split, and the planner has whoever leads finish it.

Three other things made the second node necessary. A new table had a voter on each node, and now starts on the first while that is the meta group's only voter. A range with one learner counted as under-replicated, which is wrong on two nodes.
And a restart of the first node waits for the second to vouch for it. It still does, since that is its only witness, but not if a new store answers at the second's address.

**What was weighed.**

| Design | Why not |
|---|---|
| Promote two learners one straight after the other | The second promotion needs the first newcomer, so the window is short but remains. |
| Promote both in one plain entry | The old majority and a new one need not overlap. The first voter could commit alone while the other two elect a leader. |
| Give the second node nothing until there is a third | It is simpler, but a cluster of two would have no second copy at all. |
| Keep two voters in a cluster that was founded with two nodes | They survive the loss of neither disk, since nothing promotes a survivor. A voter and a learner survive the loss of one. |

**Test.** `TestAClusterOfOneGrowsWithoutNeedingItsSecondNode`, `placement.TestALoneVoterKeepsItsLearnersUntilTwoCanVote`, and `growth_test.go` in `replica`, which cuts off either newcomer after each change in turn.

**Cost.** In a cluster of two, the first node leads every range, and a write is acknowledged before the second has it. Each member in a descriptor has one more field, and the log has one more type of entry.
