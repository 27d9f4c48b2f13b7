# When the cluster may give up a copy

## Problem

A node used to decide by itself that its data was worthless, and a join decided that its predecessor's was. Each decision was right for one fault. Two of them, on nodes that share a range,
ended that range, although every row still had two good copies. Five bugs had this cause: `unmounted-disks`, `same-advertise`, `two-flipped-bits`, `lone-node-sets-aside`, and the worst form of `missing-log-served`.

## Decision

Only the meta leader marks a member as lost, and a node renames its data only after that (`control/members.go`, `node/damage/retire.go`). The leader first calls the roll: it asks every node for a heartbeat,
and counts only those that arrive afterwards. Each range of the member must keep a majority of such voters, of which one has an undamaged store, unless the range has been [read whole from the damaged ones](bugs/empty-node-kept-out.md). One lock covers the check and the command.

A refused node keeps its data where it is, logs the nodes that it waits for, and asks again every second. It waits and does not exit, so that it goes on by itself under any supervisor.
The one way past the check is `nodes remove`, and that counts only once the node has been silent for `--dead-after`, as it does for purging a table.

| Option | Against |
|---|---|
| Ask "can you spare me?", set the data aside, and then join | Two damaged nodes that still vote are both told yes. The question has to be the command. |
| Count a node as working if it was heard in the last 2 s | Nodes that lose power together pass for up just when it matters. |
| Let the newcomer in, and let the old store take its place back if it returns | The purger acts on a loss at once, and drops decisions. A loss that can be undone would tear transactions. |
| Check inside the state machine | Who is up is not replicated, and an old log must replay as it did. |

## Cost

Replacing a disk takes one more round of heartbeats. While a second node of one of its ranges is down, the replacement waits; it used to go ahead, and end that range. Giving up a range that is really lost takes
`nodes remove` and a minute, where starting empty nodes was enough. The meta group's log has one more command, and one more flag on `Forget`.

## A stop at the same moment

A test of three damaged nodes once ended with seven ranges down, and nothing lost. One node was given up while a second was handing over its leaderships, since that one still answered the roll call.
It exited before the first had been demoted, and so could never be [confirmed](confirmed-replicas.md). No operator can foresee a give-up, so a plain restart must not need a vouch.

A node now says in its heartbeats that it is stopping, and no roll call counts it. That leaves a stop which comes just after the give-up, so a node also spends what is left of its 3 s for handing over
on waiting until its ranges have no voter on a lost node. `whole.TestAStopJustAsADamagedNodeIsGivenUpNeedsNoOperator` failed 5 runs of 6 before, and none of 32 after.

## What is left

- A crash between a give-up and its demotions needs a vouch, and so does a stop if the demotions take over 3 s. Eight runs of eight waited so, and were whole after the vouch. This is [a price of the quorum rule](confirmed-replicas.md#where-this-is-less-available-than-plain-raft), as when any disk dies just before another node restarts.
- A store that was given up cannot come back. If one node boots without its disk, and another loses its own before the repair ends, the first disk does not help.
- The check reads the range map, which lags a change of members by up to half a second.
