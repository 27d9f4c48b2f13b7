# The follower guessed from the catalog what the stream had left out

**Found by** model-run testers, who compared exports with PostgreSQL 15 and 18 after everyday migrations.

**How it showed.** Each time the source was `following`, and its exports verified.

| In PostgreSQL | In an export |
|---|---|
| Rows were moved out of the default partition into a table, which was then attached | 620 of 1,000 rows |
| `TRUNCATE`, `SET UNLOGGED`, a load and `SET LOGGED` | 0 of 1,200 rows |
| `ADD tmp`, `UPDATE`, `RENAME tmp TO cents`, when an earlier `tmp` had been dropped | `cents` was null in every row |
| `ADD cents`, `UPDATE`, `DROP amount`, after a scheduled time for which the follower was down | That time's snapshot had no `amount`, and a null `cents` |
| On release 16.4, a table joined the publication while a transaction was writing to it | None of its later changes |
| `lc_monetary` was changed, or a role in an `aclitem` was renamed | `$1,234.50` and `1.234,50 €` for equal amounts; the old name |
| A `jsonb` column had JSON's `null` | SQL's null, which `is null` then selected |

The first two had been [fixed one by one](follow-unseen.md), and the rest still showed.

**Cause.** The follower compared two looks at the catalog, took the simplest history that leads from one to the other, and listed the others as cases. That list could not be finished.

## The rule

**A table is copied afresh once any row of the catalog that makes up its shape has been written,** and nothing is whole from the last look before that until the copy has been caught up. The shape has the transaction that wrote each row, so a change that was undone counts too.
An exception must hold for every history between two looks. `reshape.go` has three.

| Exception | Why the stream is enough |
|---|---|
| Only the file is new | Whatever rewrites values also writes a column's row. The stream has each `TRUNCATE` of a table without partitions. A spell as an unlogged table is [ruled out](follow-unseen.md#a-spell-as-an-unlogged-table) by the publication or the TOAST table. |
| Only new columns, after the old ones | The old columns' rows and the files are the same, no number is missing and no default is stored. So the n-th column of any row in the stream is the n-th of today, and the decoder requires its name and type to be today's too. The source leaps to the present. |
| Only new partitions that came without rows | Each has its first file. Either that has never had a page, or the table was made as a partition: `ATTACH` and `DETACH` write the rows of all of its columns, and one of those is still from the command that made it. The transaction that made it can truncate it without a trace, so a write by that one, or by an older one, means a copy. |

The lists of added and dropped columns, the doubted labels, the reading of single partitions and the keys that might return with them are deleted.

What cannot be followed exactly is refused:

- Releases before 15.13, 16.9 and 17.5. Those fixed "data loss when DDL operations that don't take a strong lock affect tables that are being logically replicated", in the words of their notes.
- A type whose output function is not `IMMUTABLE`, unless it depends only on settings that the follower fixes. That replaces a list of names, and takes in extensions' types.
- JSON's `null` as a whole value, which stops the follower as `NaN` does.

## Two later finds

Another model-run tester found both.

**A partition that came and went during a copy left its rows for good:** five rows too many, in four runs of four. The stream names a partition only before its first change, and the decoder had skipped that one, since the copy had it. A skipped change is now checked too, unless it committed before the table was described.
Checking all of them would never end: a write to a partition that is then dropped lies in the stream before each new copy.

**A `DROP COLUMN` during the start of a session stopped the follower,** with a false reason. The first reading of the catalog is not yet covered by a fingerprint of its columns, and its faults were believed all the same. Now only a covered reading counts.

`changes.TestAPartitionIsCheckedEvenIfTheCopyHasItsFirstChange` and `following.TestAColumnThatIsDroppedDuringADescriptionIsNoFault` show them.

A third tester found [entries that pass through the publication](follow-passing-entries.md).

## Options

| Option | Why it lost |
|---|---|
| No exceptions | Each new day's partition, and each nightly `TRUNCATE`, would copy a table and skip the scheduled times. |
| Let an old column's row change if its name and type stay, as for `SET NOT NULL` | This was the first design. But a published table can be attached to a parent, written and detached between two looks. Its changes then go out under the parent's name, or not at all under the parent's filter, and its columns' rows are the only trace. |
| Keep `DROP COLUMN` in place | It is provable alone, but not beside an addition, and it is no daily work. |
| Print `money` under a fixed `lc_monetary` | The setting also says where the point is, so ¥1,234 would be `$12.34`. |

## What it costs

These now copy the table: a dropped column; `SET NOT NULL`, `SET DEFAULT` and other alterations of a column; a new label of an enum; a new column of an enum; a partition that brings rows, or is made and filled in one transaction; and one that was attached empty and written before the follower looked.
A copy took [1.1 to 1.9 s for a million rows](../follow.md#figures), and was not timed again. Exports get the last whole instant meanwhile, for up to 8 hours. A new column now costs the overdue snapshots too.

Every table that release 0.6 copied is copied once more, since it may have any of the faults above.

The rule [cannot be met](follow-unseen.md#what-no-rule-can-see) for a partition that brings rows and leaves between two looks, which writes none of the rows that remain. Its test stays marked.

## Tests

`follow.TestOnlyProvedChangesNeedNoFreshCopy` has the rule. `following.TestEveryExportEqualsTheSourceThroughMigrations` makes random transactions of some thirty kinds of step beside `pgbench`, two thirds of them while the follower is down.
It notes PostgreSQL's own rows after each, and compares every export and every second's scheduled snapshot with those of its position. `-episodes` and `-seed` lengthen it.

`TestChangesOfColumns`, `TestPartitions`, `TestAnOverdueSnapshotHasNoLaterColumns`, `TestATableThatIsAPartitionForAWhile`, `TestEveryUnfitTableIsNamedBeforeAnythingIsMade` and `TestAValueThatCannotBeHeldStopsItUntilItIsMended` have the single cases.
