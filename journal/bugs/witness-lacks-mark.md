# A witness with no telling mark overwrote the last acknowledged write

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

## What is left

If the disk is too full for the file, the node logs an error and rejoins, since the cluster may need it. A change of the catalog in the meta group's tail is not written out.
Nor is any tail after two disks have gone back unseen with no vouch, since every power cut would then leave such a file. No fix was tried for these.

`whole.TestAWitnessKeepsItsLastWriteThoughItCannotWriteItOut` shows the first, with a file in the folder's way in place of a full disk, and is expected to fail. The other two are known only from reading the code.
