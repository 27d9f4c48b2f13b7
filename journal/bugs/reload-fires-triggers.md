# Replacing a table's rows fired the partner's triggers

**Found by** a model-run tester, whose table had a unique index and a trigger that removed a deleted account's notes.

**How it showed.** Two accounts exchanged their addresses. The update tripped over the index, so `sync` deleted all rows and copied them in again. All 1,000 notes were gone, and it exited with 0 (2 of 2, on PostgreSQL 15 and 18).

**Cause.** [The guard](sync-erases-partners-values.md) before that step knew only foreign keys.

| Option | Outcome |
|---|---|
| Disable the triggers meanwhile | They would miss the night's real changes. |
| Delete and insert only the rows that changed | Those two accounts would still lose their notes. |
| **Never replace all rows of a table with a trigger or rule on `DELETE` or `INSERT`** | Built. An insert counts too, since its trigger may reset a note or add to a total. |

**Cost.** Such a table now stops with exit code 7 on a night when rows exchange unique values, until the constraint is `DEFERRABLE`, and under a new primary key.
A row that someone alters during the download would have stopped it too. So its rows are compared a second time, which also spares tables whose deletes cascade.

**Test.** `week.TestPostgreSQLsTriggersAndRulesNeverTakeARowThatStaysForDeletedOrNew`.
