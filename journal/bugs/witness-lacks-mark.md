# A witness with no telling mark overwrote the last acknowledged write

[A copy of every discarded entry](../discards.md) has ended this bug, and replaced the fixes below and most of their tests.

**Found by** a model's reading of the code, as [witness-overwrites](witness-overwrites.md) was fixed.

**How it showed.** B's image lacked only the last write before A lost power. An operator vouched for B and C. A returned, found none of its marks in B's gap, was admitted, and Raft replaced that entry.

**Cause.** A logs an entry before it hears that B has. So its disk is the same whether B went back or never had the entry, and no mark could tell it.

**Fix.** What A cannot judge, it keeps. A commit index is saved together with the marks that showed the commit, so only the entries after it, a log's *tail*, are in doubt.
A storage node that passes a waiver of a vouch admits no peer until it has written the rows that its tails leave, and its pending writes, to `rescued/last-writes-*.pending`.
It deletes the file if the cluster turns out to have all of those entries, and otherwise logs a warning.

| Option that lost | Against |
|---|---|
| Leave every such node behind | Each true vouch would cost a rebuild, and a folder to delete. |
| Keep an entry when Raft replaces it | A snapshot or a removal compares nothing. |
| Have a leader sync the follower's mark before it answers | That is a second sync for every write, and does nothing for a witness that was the follower. |

**Cost.** Such a node replays the end of each log before it rejoins. After a true vouch and a long absence it cannot compare, so it leaves a small file that nobody needs.

**Tests.** `whole.TestAWitnessKeepsEvenAWriteThatWasTheOnlyOneSinceTheImage` and `whole.TestANodeThatMissedATrueVouchKeepsNoFileOfWritesThatTheClusterHas`.

## Three gaps in that fix

**The disk was too full for the file.** The node logged an error and rejoined, and Raft replaced the entry. It now gives up its ballast, tries again every 10 s, and admits no peer until the file is written.
Waiting alone was not enough, in two ways. If `identity.json` did not fit either, the node struck itself from the waiver in memory, so a restart forgot the debt. It now stays awaited until it has saved that.
And a node that was rebuilt while it waited had its store swept. A store that owes its tails is now kept.

**The meta group's tail was left out.** Each command there that a request can have been waiting for is now a line `{"catalog":...}`, with the command's own fields.

**Two disks that went back unseen need no vouch,** so nothing was written. The node now writes its tails out after any waiver that awaited it, whatever its standing.

**Cost.** A node with a full disk that missed a vouch, or a restart of several nodes, stays out until it has room. It cannot hear of a table's deletion meanwhile, so an operator must free that room.
A node that missed such a restart may also leave a needless file and a warning. A meta leader that lost power under load, 20 s before the other two nodes did, left one in 4 simulated runs of 8. A power cut of all nodes, or of that leader alone, left none in 8 runs each.

**Tests.** `whole.TestAWitnessKeepsItsLastWriteThoughItCannotWriteItOut` and `whole.TestAWitnessKeepsTheLastChangeOfTheCatalogThatTwoDisksForgotWithNoVouch`. Each of their four stories failed in a build without the change that it covers. No test covers the ballast's part.

## A file that nobody was told of

A model-run tester killed a node within two seconds of its writing the file. Only the run that wrote one deleted it or warned of it, so it stayed in silence.
Each start now warns of every such file. It does not delete any, since the log that it could be compared with has been replaced. The test is `whole.TestEveryStartWarnsOfTheLastWritesThatAreKept`.

## What those fixes left

**No waiver awaits a node that answers.** Three of the meta group's five voters log a change, two of their disks go back, and all five restart. The other four elect a leader, which replaces the third's entry.
`whole.TestAWitnessThatRestartsBesideTwoOldDisksKeepsItsLastWrite` showed that.

We tried having every node write its tails out at every start. That story then lost the key in none of 32 runs. But the loss of one leader's power, with no disk rolled back, left a file and a warning in 1 run of 8.
It would also keep every node that restarts on a full disk from the peers that could free it, and it does nothing for a witness that keeps running. So it was not kept.

A store that is given up or damaged before it has passed a presumed waiver is swept with its tails, unless its marks tell or cannot be read. That is known only from reading the code, and no fix was tried.
