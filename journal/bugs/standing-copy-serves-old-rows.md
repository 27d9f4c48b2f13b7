# A standing copy served old rows

**Found by** a model-run tester.

**How it showed.** Ids 20000 to 29999 went from `open` to `done`, and the export node restarted. A partner's `pull` of `bank=3` exited with 0, but its 1,000 updated rows said `open`, in 7 runs of 7. No fault was needed if the rows passed through three states between, in 4 of 4. With `bank` changed from 0 to 8, bank 0's partner still got those 10,000 rows.

**Cause.** A file gets a new log after a restart, and when its last is mostly repeats. That log began empty, without a scan, if the range had the file's totals. The fold then checked the result by the same totals.
Those are sums of CRC-32s. One change at one place of a row flips the same bits of every row's CRC, and over consecutive ids most bits are set in exactly half of the rows, so the sum stays. Of 91 pairs of four-letter words, 10 cancel over 10,000 ids, and 43 over 100,000.

The survey made the same mistake. It called a file without a log clean if its totals were the range's, so a dormant table's file could keep replaced rows for longer than six hours.

**Options.**

| | |
|---|---|
| Keep the shortcut, with a sum of versions beside the totals | Versions are as regular as rows, and it would need a new stored total. |
| Remove every file at a start | A build costs about 9 CPU seconds for each GB, and the repeats need no restart. |
| **Always compare versions** | It deletes code. |

**Fix.** Every new log begins with a scan that compares each row's version. The survey takes a file without a log to be behind since it was built, unless that scan is about to tell.

No file was ever wrong: each has the rows and versions that it was built of. What was wrong were logs and cached batches, and no start reads an earlier run's. So the upgrade's restart mends a node, and the files keep their mark.

**Cost.** After a restart, an export node scans the ranges that have not changed too, once, at the pace of other scans. A restart outside a schedule's six hours removes that table's files, which are built again before the next snapshot.

**Tests.** `whole.TestAStandingCopyMissesNoChangeThatCancelsInItsTotals` and `standing.TestASurvey`. The first fails for each of its three seeds without the fix.
The earlier random tests gave every row a random text, which never cancels. `checksumtest.Statuses` now searches for two words that cancel over a run of 100 ids.
A first try added such a run to the test of storms, which still passed without the fix, in 3 seeds of 3. So the new test loses the log on purpose, in each of three ways.
Its repeats were at first of the changed rows themselves. They also came so quickly that the log had only a few of them, and that way passed without the fix. They are now of the next rows, two seconds apart.
