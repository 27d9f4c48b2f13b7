# `--changes` failed every night after a change of columns

**Found by** a model-run tester.

**How it showed.** After a column was added or dropped, the command downloaded the table, and gave neither the copy nor the changes.

**Cause.** The earlier copy was read with the present columns.

**Fix.** It is read by its own header or member names, and a column that either copy lacks counts as null. So a row that loses a value is an upsert. Ignoring dropped columns would give fewer changes, but leave their values in a store of documents.

**Test.** `e2e.TestChangesAcrossOtherColumnsTypesOrKeys`. `TestCommandsWorkAcrossAChangeOfColumns` had asserted the failure, and now asserts the changes.

**Cost.** On that night every row is parsed.
