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

**What it costs.** Two changes of the catalog for each load of changes, and one more read of each file to see that its record is of its present bytes. A table that release 0.6 loaded needs `--assume-base` once, and changes without a record need it each time.

**What it does not see.** Other writes to the table, and changes of another slice of the same table between the same instants.

**The tests** are `load.TestChangesApplyOnlyToTheRowsThatTheyLeadFrom`, `api.TestAWriterLabelsItsOwnTables`, and `week.TestLoadAppliesChangesInEveryFormat`, which takes each kind of file from `pull`.
