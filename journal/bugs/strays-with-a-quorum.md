# Nodes that joined a splinter could stop the real cluster

The rules below, and their marked test, have since been replaced by [runs and rosters](../identity.md). What is still open is in [witness-unheard](witness-unheard.md).

**Found by** a model-run test of the fix for [one such node](stray-newcomer-stops-real-cluster.md).

**How it showed.** The first node runs on its old copy by mistake, and new nodes join it. It gets its real disk back. When those *strays* were started again they put the real nodes in doubt, and two or more served the copy's rows.
If they had kept running, they could have the real folder rebuilt as one of theirs.

**Cause.** Each side has seen a run of the first node that the other lacks, so marks accuse both alike. The rule blamed whichever folder the first node was running on.

**The rule** (`node/rivals.go`). One history gives out no id twice. So two lists that have different tokens for an id, and agree on no later id, have parted there. Each member has a stamp of when it joined: the Seq of the meta leader's log, which a start raises to the time of day.
The side whose holder of that id joined first *precedes* the other, if at least half of its storage nodes have joined since. The later side was already serving without the other's writes when it grew, so it is the splinter, whichever folder the first node has now.

- A store does not accuse a peer that precedes it, and a starting store ignores what a later rival saw of its log.
- A store puts itself in doubt if such a peer is serving, or is its own first node on a folder that is no copy. It finds that peer at a member's address, or in its `--join`.

The rule makes no new accusation and gives up no data. It applies only where both sides have given out the same id, within one lineage.

| Case | Why it is right |
|---|---|
| [A lone copy](founder-old-copy.md), [with an old export node, or whose id has left](splinter-still-believed.md), and [an old disk](old-disk.md) | No id is in dispute, so nothing changes. |
| A splinter that has [grown](splinter-accuses-sound-node.md), [grown larger](stray-newcomer-stops-real-cluster.md) or [replaced a node](splinter-outlives-sound-node.md) | It grew later, so the sound nodes accuse it as before, and it cannot accuse them. |
| The real cluster has since replaced its nodes | The stamps of members that have left are kept. The earlier releases kept none, which at first let the strays take the real folder. But a higher id without a stamp shows that the lower ones had none either. |
| The first node changes folders several times | The stamps do not change. |
| [A deliberate copy](copy-accuses-original.md), or [a move](founder-copy-after-move.md) | The lineages differ. |
| [A rollback of most nodes](rollback-leftover-node.md) | Under half of the leftover's list joined since, so it precedes nobody. |
| A rollback on purpose to a lone node, which has grown again | A leftover stops the first node, as before. A backup from before the rollback is a copy that does not serve, so it stops nobody. |

**What failed.** Accusing only the first node left the real cluster down too. Accusing only while serving [let a larger splinter serve](stray-newcomer-stops-real-cluster.md).
We also thought of comparing the first node's gaps. But if it goes back to the copy a second time, the copy too has a gap that begins after it had members, and the real nodes would take themselves for strays.

**Test.** `TestNodesThatJoinedAForkSpareTheRealCluster`, the others in `e2e/strays_test.go`, and `node/rivals_test.go`, in which `TestRivalsThatBothGrewUnderAnEarlierReleaseAreToldApart` is expected to fail.

**Cost.** A member takes about 16 bytes more in the catalog. While a storage node is down, each member asks up to five addresses of its `--join` a second, if they are no member's.
After a rollback on purpose to before the cluster doubled, a backup from before that rollback waits, where it used to be rebuilt.

**Limits.** Like a gap, a stamp needs the copy to start with a clock that is not behind the real folder's last start. While the copy's Seq shows such a clock, the sound nodes accuse it as before.
Two sides that both grew under an earlier release have no stamps, and may each put the other in doubt, with their data in place. Strays that can reach no real node are part of [old-disk](old-disk.md).
