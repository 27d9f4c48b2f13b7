# `--create` took a title for the header

**Found by** a model-run test of the clients.

**How it showed.** `Customer,ACME Ltd` stood above `Customer,City`. The table got a column `ACME Ltd`, and the header became a row. A title that a spreadsheet had padded to `Account,,` was refused with the wrong advice.

**Cause.** With `--create` only the key's name is known, so both lines scored alike. The later one won only if the earlier had a single field.

**Fix.** It wins if the earlier has a single value. Otherwise the load stops, and names both lines, if the later has no number and has the key's name under that name or after a blank line.

**What failed.** Stopping at the key's name in any field refused `user,role` with a row whose role is `user`. Ignoring case would refuse Idaho's `ID` under `id`.

**Test.** `load.TestCreateTakesNoTitleForTheHeader`.

**Cost.** A row of words among the first 50 whose key is the key's own name needs `--verbatim`.
