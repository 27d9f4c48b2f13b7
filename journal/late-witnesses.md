# Any witness counts, however late, and a rollback on purpose takes a vouch

## The problem

Release 0.4 heard only storage nodes of the node's own roster, and only until the node had caught up. An export node, or a node that joined after the images, sees the same after a rollback that was meant as after a mistake.
So that release ignored them, served without the writes, and had the export node delete the last copy.

## The rule

**What any node has seen counts, and only an operator's vouch lets the cluster go on without it.**

| Witness | Before the cluster has gone on | Afterwards |
|---|---|---|
| Of two voters of a range | Both are [doubted](two-old-disks.md), and the range waits. Export nodes have a second to answer. | It refutes a waiver, and no node serves. |
| Of a lone voter | The voter saves the finding, and waits. | The same, since the voter asks whoever calls it. If the cluster has grown since, the witness refutes a waiver. |

A late witness poses two questions: whether the disks went back together or in turn, which loses nothing, and how to keep it from the new history until it has compared.
The [waiver](bugs/witness-overwrites.md) that a vouch makes already answered the second. So **a node that is about to count beside another restarted voter makes a waiver too.**
That has its own gaps, those that the other had yet to make up for, and the members that it has not heard. Such a member is admitted once it has found that it has no mark in both.

A waiver is *presumed*, *refuted* or *vouched*, and its standing only moves in that order, so nodes merge them in any order. A witness refutes it and waits. A node that has a refuted one serves nothing, and tells the others.
A vouch settles every waiver that the running nodes have, even one that is only presumed. So an operator who has rolled back on purpose can answer ahead for a witness that is away. That witness then rejoins empty, and keeps its data.

A lone voter makes a waiver at every start, which all later members take. It names the voter's token, since the two histories may have given every other id to two stores. So of [two grown histories](identity.md#what-no-rule-can-tell), the one that lacks the other's writes stops, unless it was vouched for.
A serving node asks the strangers that call it, and a vouch waits 1.5 s from the start for such callers.

The whole cluster stops, and not one range, because transactions span ranges, and replicas may have moved since.

The model calls the product's code. It has two restarted voters, a third node and a witness that saw neither, either or both, with questions and vouches in any order. It finds a fault if the waiver lacks the other voter's gaps,
if it awaits nobody, or if it begins as vouched. The random lives have the episode `old-disks-shown`, in which any majority or all of the disks go back under load, and are then given their latest contents again.

## Options that lost

| Option | Against |
|---|---|
| Go on, and only keep the witness's data | The cluster would know that its answers are wrong, and give them. |
| Restart both nodes, so that they are doubted again | The first is confirmed by the second before that has restarted. |
| Stop whenever a witness has marks in two nodes' gaps | Two disks that went back in turn, or that share no range, would stop a healthy cluster. |
| Each node keeps a record for the witness to read, and nobody refuses the witness | One that was only paused fetches from the third voter first, and applies the new history to its own. |
| Wait for export nodes as for storage nodes | A slow one would hold up writes after every power cut. |

## What it costs

- After a rollback on purpose, an operator must vouch if any node that saw more is left. Its export nodes rejoin under new ids, and keep their old data until that is deleted.
- If an export node is silent, a restarted node is doubted for a second longer. That delays only a range in which two voters have restarted.
- Such a restart saves `identity.json` once more. If a member is down, each node that restarted tells every other, and that member is refused once when it returns.
- An export node that missed several single rollbacks may rejoin empty without need.

## Mistakes on the way

- A node that was left over told itself of the waiver that it had refuted, and stopped for it. So the members of a real cluster could have stopped each other for an old one's sake. A node now takes no waiver that its own marks disprove.
- In a cluster of two, the export node left on the word of the second node, before the voter had asked it.
- A meta leader that had stopped answered `status` from its own view, in which every node was down for no reason.

## What is left

We require that a cluster serve after a power cut beside a dead export node. That is a requirement of the product, and no law. Given it, a cluster serves from old disks until a witness is heard, by the [proof](two-old-disks.md#what-no-rule-can-tell) for silent witnesses. These are choices of ours, and not forced:

- An export node has one second to answer. A longer wait would hear more of them in time.
- A witness that was removed, given up or too damaged to start was not heard. It [now is](bugs/witness-unheard.md).
- A vouch does not answer for the second node of two. The voter refuses for as long as that runs on its later folder.
- Waivers need cluster version 5. Before that, only a witness that answers in time stops a range, and a late export node just keeps its data.
- A vouch goes to whatever runs with a member's token. So one that is meant for the real cluster also answers for an old founder that runs at that moment.
- A waiver keeps a storage node out only once the meta leader has called that node down. If it returns in the few seconds before that, the tables wait, but a meta group of five may have gone on.

Seven tests that roll a cluster back on purpose now vouch, where it used to heal unattended. That is the cost of this rule. Two other models found them as strict as before.
