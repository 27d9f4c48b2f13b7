# A member that returned after a recovery deleted the writes that only it had

**Found by** a model's reading of the code. The manual listed it as a limit.

## How it showed

Two members of a range take writes while the third is down, and then stay silent for `--dead-after`. `ranges recover` rebuilds the range from the third. When the two returned, they deleted their replicas.

## The cause

A finished recovery made every older replica of its keys unwanted, whether or not the recovery had seen it. A damaged node that returned lost its whole folder to the sweep in the same way.

## The fix

A recovery now records the nodes that were absent when it was planned. Such a node writes its replica's rows, with its whole log applied, to `rescued/` in its folder, and deletes the replica only once that file is durable.
The writes that were prepared there go in a second file, since a transaction is acknowledged before its ranges log the commit. Data that such a node sets aside becomes `outgrown-*`, which is never swept.
A recovery from before cluster version 5 has no such list, so every node but its sources writes its rows out. A damaged node that missed such a recovery is still swept.

| Option that lost | Against |
|---|---|
| Keep the replica in the store | It has the same keys as the recovered range, so the node could never hold that. In a cluster of three, the range would stay short of a replica. |
| Link all of the store's files into a folder | It would soon hold a whole second store, for the sake of one range. |
| Merge the later rows into the recovered range | The range may have taken writes that depend on the older rows. Only the application can say which are right. |

## What it costs

Each such replica takes its size as NDJSON on the disk until an operator deletes the file. While the disk is short of room, the replica stays, and the node tries again every minute.

## Tests

`whole.TestAMemberThatReturnsAfterARecoveryKeepsItsWrites` and `whole.TestAMemberThatMissedARecoveryKeepsItsWritesThoughItIsDamagedOrGivenUp`.
