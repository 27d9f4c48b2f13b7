# Replicas on a ring

## Problem

Messages share a packet only if they go to the same peer. With ranges placed freely, a node's Raft traffic went to all 15
others of the reference cluster, and to about 29 of 64. Six of a commit's ten hops are Raft's, and each
[waited for a packet](live-path.md) that the node could afford only every 3 ms.

## Options

| Placement | Raft peers | Against |
|---|---|---|
| Free, preferring old peers above twelve | 15 of 16, 29 of 64 | No link is busy enough to deserve more packets. |
| Closed trios | 2 | Needs a multiple of three nodes, and no load can leave its trio. |
| Trios with one node leading everything | 1 or 2, and a third as many coordinators | That node would serve three times the clients, which are the costliest packets. |
| **A node and its two neighbours on a ring, led from the middle** | 2, or up to 4 once leaders have moved | See below. |

The ring takes any number of nodes, and a change disturbs it only locally. Its order is a hash of the address, so a node with a new
disk takes its old place. A range goes to its set in one move of up to three copies: a planner that saw one copy at a time would
find the half-moved range nearest to where it came from. Neighbouring ranges are dealt round the ring by the golden ratio.

Alone it bought little: 9% fewer packets and 4% of the median. It is what makes it affordable to hurry Raft's links, which bought 17%.

## What it costs

- A dead node's replicas are copied from its two neighbours, not from twelve peers, so a rebuild takes up to six times as long.
  But only 4 nodes, not 29, can then take a range's majority with them, so the exposure is about the same.
- A repair goes to the emptiest node, wherever that is, and ranges regroup once all are safe. In the planner's test,
  losing a node of 24 replicas took 53 copies.
- Its two neighbours also take over what it led, and pass load on only a step at a time.
- Nodes are even to within three replicas of each table, not one.

## Wrong guess

*Any set that is two ranges above the emptiest may give one up.* Sets that had just been filled then gave ranges away again,
and spreading a new table took up to a third more copies. Now only a set above the mean gives.

## The rules at cluster version 6

Each range is placed on three neighbours in a ring of the storage nodes, so that a node has few Raft peers. Where there are [zones](../docs/operations.md#zones) or 20 nodes, a short list of trios takes the ring's place, and a node has about eight peers.
The meta leader first demotes silent voters and replaces missing replicas. Then it balances each table to within a twentieth, more slowly while partners download, and hands leaderships from busy nodes to quieter ones. From 12 storage nodes on, the meta leader and the leader of a very hot range lead nothing else, though the former [stands in](even-leaders.md) for an overloaded neighbour.
A node deletes a replica only once a majority of the remaining members say that they know it has left.
