# While a zone was down, another held most of the meta group

**Found by** a model's reading of the code. A model-run tester found the second form.

## How it showed

With one of three zones down, the meta group shrank to three voters, two of them in one zone. If that zone's disks were then lost, the cluster needed a backup, even after the first zone had returned.
And with zones of three, two and one nodes, a dead node in the second left four voters for good, two of them in one zone.

## The cause

Each silent voter was demoted without a look at the zones of those that stayed. And the group's size counted the places of dead nodes.

## The fix

Where there are three zones or more, the planner chooses the meta group's voters as a whole, and takes the first of these that the nodes allow.

| Voters | If one zone's disks are then lost |
|---|---|
| Five, with at most two in a zone | It goes on. |
| One in each of three or four zones | It goes on. |
| Two in each of two zones, and a silent one in a third | It goes on once that one returns, after a vouch if it has restarted. |
| One in each of two zones | The other has every entry, and goes on after a `give-up`. |

The four live voters of the third row are a quorum even if all have restarted, and any one of them may fail.

**A mistake.** The silent one was at first taken only from the voters. A model-run tester rebooted one node beside a lost zone, which left a pair for as long as the zone was down.
A demoted member now gets its vote back although it is silent, once four others work.

| Option that lost | Against |
|---|---|
| Demote nobody | With three of five up, any restart needs an operator. |
| Always a pair beside a lost zone | Any failure of either node stops the cluster, though most clusters have two nodes in each zone. |
| Four voters in two zones, of which either two may go on | It needs a new rule for quorums, and gains only the loss of two zones for good. |

## What it costs

If a zone is down, and one of the other two has only one live node, the meta group is a pair. The cluster then stops while either of the two does, until it returns or is given up. Three voters outlasted that.
It is also a pair if it has no member left in the zone that is down, as when release 0.4 had removed those before an upgrade.
A change from one row to another takes several steps, and for the moment between two of them a zone can hold two voters of four.

## Tests

`placement.TestNoOrderOfFailuresLeavesTheMetaGroupToOneZone` tries every set of failures on every group that six layouts can reach.
`whole.TestAClusterOutlastsTheDisksOfOneZoneThatAreLostWhileAnotherIsDown` failed in 7 of its 12 cases before.
