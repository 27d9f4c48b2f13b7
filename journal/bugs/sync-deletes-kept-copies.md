# Sync deleted copies that a partner had kept

**The rule.** No copy goes unless the last `--keep` that the target was given says so, counted over the copies that are there.

**Found by** model-run testers, in three forms. Each run exited with 0 and printed nothing, and the deleted nights' snapshots had ended.

- With `--keep 7` and six nights, the fifth was renamed, as the manual advises. The next run deleted nights 1 to 4 (2 of 2).
- One bad byte in the newest manifest deleted five sound copies (1 of 1).
- After seven nights of `--keep 7`, one run by hand without the flag left two (3 of 3).

**Causes.** The copies to keep were found by following each manifest's `previous`, and all behind a missing link counted as needless. A gap in a Delta log did the same to its files. And `--keep` was never stored.

## Which copies stay

| Option | Outcome |
|---|---|
| Remove nothing behind a break | Each rename would leave up to `--keep` copies for good. |
| Order by instant alone | After a run that goes back to an older snapshot, the copy that readers have just left could go. |
| **Follow the names as far as they lead, and then go by instants** | Built. A renamed or damaged copy stays, and does not count. |

In a bucket, files stay while the walk through the log meets a gap, which ends once enough versions follow it.

## A target with no record

The memo now has the number. Release 0.6 wrote none, and a memo can be lost.

| Option | Outcome |
|---|---|
| Take the default | That is the bug, once for each target. |
| Keep as many as there are | A job with `--keep 30` and seven nights would lose its first to a run by hand. |
| Remove nothing until `--keep` is given | Every default job of 0.6 would fill its disk. |
| **Take the default if there are at most two copies, and otherwise remove nothing and say so** | Built. |

At first the number was remembered as soon as a run began. A model-run tester's `--keep 1` failed on a mistyped table, and the next run pruned to one copy (seen once). Now only a number that can cost no copy is remembered so early.

**What is left.** A target of 0.6 that has just two nights of a longer `--keep` looks like a default job's. If its very next run lacks the flag, the first night goes.

**Cost.** One more write of the memo when the number changes.

**Tests.** `folder.TestAsManyCopiesStayWhateverHasBecomeOfOne`, `week.TestAFolderRemembersItsKeep`, `week.TestABucketRemembersItsKeep` and `week.TestAGapInABucketsLogCostsNoKeptVersion`.
