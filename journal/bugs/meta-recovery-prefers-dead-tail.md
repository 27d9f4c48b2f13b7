# A recovered meta group believed entries that never committed

**Found by** a model-run tester, as two bugs with one cause. No release has this recovery.

**How it showed.** The meta leader dies with some changes of the catalog that it alone has logged. The others go on, and are then lost. The group is recovered from the old leader, beside an export node that ran throughout.

- A key that had been deleted, and that the export node had refused, worked again.
- The old leader had logged a table's creation, and its successor gave that id to another table. That table vanished, and its rows were exported as garbage under the first one's name and columns.

**Cause.** The recovery applied all of the founder's log, and took a cached catalog only if its version was no lower. Versions of two histories cannot be compared. It also matched replicas to tables by id alone.

**Fix.** The end of the log is evidence, like any other, and loses to what is known to have committed.

- Each node keeps the term of the leader that sent its catalog. If any is later than the founder's last entry, that leader had all of the log that ever committed, so the latest committed catalog is taken whatever its version.
- If every node has restarted, no such catalog is left. So a table that the founder is not known to have committed gives way to replicas of its id that have another definition, and the map of all such tables comes only from their replicas. Its changes of columns need the same confirmation as any table's.
- A running node's own account of its id outranks a join in the log.

We first thought of leaving the end of the log out. But a follower learns of a commit after the client does, so that would lose acknowledged deletions and verdicts in the usual case.

**Test.** `recovery.TestNoUncommittedEndOfTheLogOutranksWhatWasCommitted` forks the real machine after up to two changes, gives each side up to two more, and makes 50,522 recoveries. The earlier model had lag, but no forks.

**Cost.** None outside a recovery.

**A gap in the fix.** A second tester found that the discarded entries' outcomes stayed. The retry of a deletion got 204, and the key worked on. Now an outcome that the founder has not applied as committed is not believed. At first it was forgotten, so that the retry was carried out, which was [a worse bug](meta-recovery-repeats-deletion.md).
The test is `recovery.TestNoRetryIsToldOfASuccessThatMayNeverHaveCommitted`.

**What is left.** The verdicts still come from all of the log. The transactions that they could affect are listed as in doubt.
