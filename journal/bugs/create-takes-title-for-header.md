# `--create` took a title for the header

**Found by** a model-run test of the clients.

**How it showed.** `Customer,ACME Ltd` stood above `Customer,City`. The table got a column `ACME Ltd`, and the header became a row. A title that a spreadsheet had padded to `Account,,` was refused with the wrong advice.

**Cause.** With `--create` only the key's name is known, so both lines scored alike. The later one won only if the earlier had a single field.

**Fix.** It wins if the earlier has only its first value. Otherwise the load stops, and names both lines, if the later has no number and has the key's name after a blank line, or under that name on the next line or on one with more values.

**What failed.** Stopping at the key's name in any field refused `user,role` with a row whose role is `user`. Ignoring case would refuse Idaho's `ID` under `id`. A test of the fix then found `id,Indonesian` refused among the languages, and the header `,id` of a data frame taken for a title. So a title of several lines, as wide as the header and with no blank line after it, cannot be told from a header and rows.

**Test.** `load.TestCreateTakesNoTitleForTheHeader`. The load has since been made to [stop at any row whose key is the key's name](../load-declarations.md#why-no-rule-can-tell), and that entry proves that no rule can tell the rest.

**Cost.** A first row of words whose key is the key's own name needs `--verbatim`.
