# `load --changes` applied changes to rows that they did not lead from

**Who found it.** A model-run tester of release 0.6. The manual admitted it.

**How it showed.** Monday's changes and then Friday's both exited with 0, and left a state that the source never had. The changes of `payable` went into `receivable`, which has the same columns. Each showed in 3 of 3 runs.

**The cause.** A file of changes named no table or instants, and the target remembered none.

## The options

These were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| Put the instants in the file | An export's bytes must not change. |
| Compare the table's totals with those of the earlier copy | Totals cannot prove that rows are equal. A writer's key cannot get them, an export of a slice's changes does not know them, and a load that was interrupted has neither night's. |
| Remember the last file on the loading machine | Another machine, or a container, would know nothing. |
| Take what is not known, and check only from then on | The first night after an upgrade would be unchecked, and so would every night of files that come through a pipe. |
| **Label the table, and refuse what is not known** | Chosen. |

## The fix

`pull` already kept a record beside changes, and an extended attribute on a copy. Both now name the table and the instants, and the record is repeated in an attribute, which outlasts a rename. Parquet parts have those in their manifest.

A table has a label of up to 256 bytes, which a writer can compare and set, and which a replacement clears. A load of one whole copy sets it. A load of changes checks it, sets it to name that very load, writes the rows, and sets it to the later instant.
So an interrupted load can be followed only by itself. Changes from Thursday straight to Monday would otherwise leave in place a row of Friday's that Monday has undone.
Several files may lead on from any instant on their way, since each has whole rows. That keeps a load safe to run again.

A second model-run tester found three holes in the first version, each in 2 of 2 runs.

- `--assume-base` passed over every comparison once one instant was unknown, so a night was skipped. Now whatever is known is compared, and unknown changes are taken to lead forwards in one table and slice.
- The changes of `region=eu` went into a copy of `region=us`. An instant now has a hash of its conditions. An export's `slice_id` will not do: it differs between a copy and its changes, and with the cluster's secret. Conditions that are spelt differently, such as `n>5` and `n>=6`, count as different.
- A plain load of Wednesday's copy left Monday's label, so Tuesday's changes undid it. A load that adds rows now clears the label first, unless they are that very copy. Changes with skipped lines leave the table part of the way.

**What it costs.** One more request for each load that adds rows. Two changes of the catalog for each load of changes, and one more read of each file to see that its record is of its present bytes. A table that release 0.6 loaded needs `--assume-base` once, and changes without a record need it each time.

**What it does not see.** Other writes to the table, and a slice that differs only in its columns, which may rightly change, or in a grant's conditions, which a partner is not shown. `pull.TestChangesUnderTwoGrantsLeadToDifferentCopies` is expected to fail.

**The tests** are `load.TestChangesApplyOnlyToTheRowsThatTheyLeadFrom`, `load.TestAssumeBaseOverridesNoMismatch`, `load.TestALoadLeavesNoLabelThatItMakesUntrue`, `pull.TestASliceIsNamedByItsConditionsInAnyOrder`, `week.TestLoadAppliesChangesOnlyToTheirOwnSlice`, `api.TestAWriterLabelsItsOwnTables`, and `week.TestLoadAppliesChangesInEveryFormat`, which takes each kind of file from `pull`.
