# Two waits for an operator that safety did not need

**Found by** a model-run tester, and a model's reading of the code. In both, all three nodes had restarted and were up, one disk had gone back, and everything answered 503.

| Case | Cause | Fix |
|---|---|---|
| One node's log file was cut short | That counted as damage, so the node did not vote, and the other two could not confirm each other. | The node records that it has gone back, fills the file up, and starts as any with a short log does. It is doubted, so two such logs stop a range. A lone voter still stops with its file as it was. |
| An old image, both of whose peers had been replaced since | It took new members only from a node that served, and none could without it. | It takes them from a running storage node too, if none of its own is a member any more. |

**Cost.** A cut file gains some zeros before the cluster has spared its node. In a cluster that serves, the node is rebuilt as before.

**Tests.** `whole.TestALogThatIsCutShortInAFullRestartNeedsNoOperator` and `whole.TestAnOldImageWhosePeersWereAllReplacedNeedsNoOperator`.

## What is left

[The other cases](../confirmed-replicas.md#where-this-is-less-available-than-plain-raft) stand.

- After a crash beside a dead voter, [the proof](old-disk.md) applies.
- A clean restart beside one is not covered by it. The node could leave its last Seq with a running voter, and take its confirmations back from there. That was not built.
- An empty or otherwise damaged disk still does not vote. If another had been rolled back, it might hold the only copy of a write.
- In a cluster of five whose meta group already serves, a node with a cut log asks to be rebuilt. A range whose other two voters have just restarted then still needs a vouch.
