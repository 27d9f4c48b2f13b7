# A heading with a line break was read in halves

**Found by** a model-run test of loading.

**How it showed.** For the heading `"net⏎amount"`, as a spreadsheet saves a wrapped cell, `--create` made a column named `amount"`. An existing table refused the file without naming the cause.

**Cause.** The header was looked for line by line, not record by record.

**Fix.** Each candidate is the whole record that starts on a line. Names already match whatever their spaces, and `--create` puts a space for the break.

**What was weighed.** Candidates still start at every line, and not only after whole records, because a title may have a quote that never closes.

**Test.** The form `wrapped heading` of `load.TestEveryFormGivesTheCleanTable`, and a case of `TestCreateProposesTypesThatLoseNothing`.

**Cost.** None.
