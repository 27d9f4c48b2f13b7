# A small disk refused writes while it had room

**Found by** `TestHistoryCannotFillTheDisk`, in CI on a machine with a load of about 190.

**How it showed.** A write was refused for a full disk just after an instant had ended, with 42 MB of 256 MiB free at the last report.

**A wrong guess.** The test had passed at `3411b207`, so we suspected the changes since: compactions after a purge, reading ahead, and two new uses of caches.
But that commit fails as often on crowded cores, and both pass on quieter ones. We then wrote down the guard's figures at each heartbeat.

**Causes.**

1. **The guard counted history that was no longer being made.** A node without history refuses writes unless it has room for its memtables and two seconds of writing. It took that rate from the last second, in which an instant had doubled it.
   One refusal had 26 MiB free and 17 on their way back, against 44 that were thought to be owed. The rate was 21 MiB a second, of which about half was rows.
2. **The log took over twice its size.** Each segment has 2 MiB allocated beyond its end, and kept them when it was sealed. A small disk has segments of 1 MiB, so 17 MiB of log took 39.
   With 108 MiB of rows and 46 of replaced ones, a node whose compactions kept up was already at the edge of the guard's reserve.

**Fix.** What is owed counts only the writes that are not history. A segment of up to 8 MiB, which a disk of up to 2 GiB has, gives back what lies beyond its end when it is sealed.
The first two of the chain keep it, so that a log which has been cut on a full disk can recycle its files with no free byte. Larger segments are as they were.

The builds of each round ran side by side on four cores, which other work shared. So only the figures within a row compare.

| Round: runs that passed | `3411b207` | Before | The rate alone | Both |
|---|--:|--:|--:|--:|
| Three or four clusters, in two rounds | 4 of 4 | 6 of 6 | | 4 of 4 |
| Four to six, beside the compiler | 0 of 4 | 1 of 4 | | |
| Eight | | 1 of 6 | 2 of 6 | |
| Six, beside unit tests | | 0 of 8 | 0 of 8 | 8 of 8, in a trial that shrank every segment |
| Six to ten, beside the compiler | 0 of 4 | | | 5 of 8 |
| Thirteen at first, beside the linter | | | | 5 of 6 |

So the first fix alone gained nothing that these runs can show, although it removes the refusal that we traced first. We did not run the second alone.

**Tests.** `upkeep.TestHistoryThatIsNoLongerMadeRefusesNoWrites` and `raftlog.TestSmallSegmentsGiveBackTheirReserves`. The test that failed is unchanged.

**Cost.** A log that is cut on a small full disk gives back less than it did, since the rest was free all along. Its next segment then needs up to 2 MiB of what the cut has freed.

## What is left

**The test still fails on starved cores.** The four failures with both fixes all began while the cores were most crowded, and the next run of each passed. In one the disk really filled. We have no trace of the other three.
In traced runs that passed, the store's files grew from 155 MiB to as much as 191, since [compactions fell behind](../freeing-files.md#freeing-one-instant-ended-all-the-others) and replaced rows piled up.
Nothing slows the writer for that until level 0 is 48 deep, and it was 5 to 8 deep at the refusals that we traced.

Two things were not tried. Writes could wait for compactions once the guard is near to refusing them. And the level above the last could be kept smaller on a short disk: it held 32 MiB, beside 108.
