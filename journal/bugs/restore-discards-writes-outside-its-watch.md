# A restore discarded writes from before and after its watch

**Who found it.** A model-run tester of release 0.6.

**How it showed.** `restore --replace` exited with 0, and an acknowledged write was gone, without `--discard-writes`.

- The write came while the command fetched a continuous backup's changes (4 of 4 runs), or 2.3 s into a restore from a slow bucket (4 of 4).
- The link failed as the restore finished, and the command said to run it again. The second run discarded what had been written in between (3 of 3).
- One shard came after the lease, and said to run the first again. That discarded a write from between the two (3 of 3). A second tester found this.

**The cause.** [The watch](replace-drops-acknowledged-writes.md) began only once the command could name its tables, and ended with the swap. A second run found no load, and began a fresh watch.

**The rule.** A restore discards no write that was made since its first run started.

## The options

These were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| Begin the loads before fetching the changes | The tables' names come from the journal, and `--at` may read 50,000 entries to find them. |
| Watch every table from the start | One table that is down, and not even in the backup, would refuse the restore. |
| Withdraw the advice to run it again | A command that is killed gives no advice, and is run again all the same. |
| Let the command confirm that it has heard of its finish, and treat later runs as new | It can be killed between that and its exit. A scheduler that runs it twice would lose writes too. |
| **Give the watch an earlier timestamp, and compare that with each range's latest write** | Chosen. The ranges are asked at the beginning anyway. |

## The fix

The command first begins a restore without tables, whose answer has a fresh timestamp. Its real beginning gives that back. A table also remembers the restore that made it, and a repeat counts from the timestamp of the restored rows.
The ranges answer the watch's floor with their latest write, and the beginning is refused if that is later. The table keeps that timestamp, so the next run and the other shards are refused too, until `loads delete` ends the restore. At first I kept it in the load, where it lapsed with the lease.
Rows that another load swaps in meanwhile can be older than the start, so the start also has the meta group's time, which shows that swap.

A table keeps the restore that made it apart from the last 16 that have begun to replace it. At first one field served for all, so another backup's restore that failed on a damaged file cleared the guard, and the first, run again, discarded a write (2 of 2 runs, by a third tester).

My first draft knew a repeat only by the backup's hash. Without `--at`, a continuous backup has a new one each minute, so the request also names the backup itself.

`load --replace` has no identity by which to know a repeat. After a lost answer it said that loading again was safe. It now names `loads finish`, which swaps at most once.

**What it costs.** One more entry in the meta group's log, and about 100 bytes of catalog for each restore that a table remembers. Resetting a table that has been written to from the same backup as last time now needs `--discard-writes`. It needs cluster version 7.
A run that is killed before its loads have begun leaves no trace, so the next counts from its own start. So does the next after a run that threw its loads away because the cluster was short of disk, and said so.

**The tests** are `whole.TestARestoreDiscardsNothingThatIsDoneWhileItReadsTheBackup`, `whole.TestARestoreWhoseLoadsHaveLapsedDiscardsNoWriteSinceItsFirstShard`, `whole.TestARestoreThatDoesNotFinishLeavesTheGuardsOfOthers` and `whole.TestARestoreThatHasFinishedDiscardsNoWriteWhenItIsRunAgain`.
