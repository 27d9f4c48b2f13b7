# `""` became null in a file that quotes everything

**Found by** a model-run test of loading. It was documented.

**How it showed.** In a file with every field in quotes, empty strings were stored as null, with a note.

**Cause.** Such a file has no other way to write null, so the loader guessed that this was meant.

**Fix.** The guess is gone. In a string column that allows null, both readings fit, so the load stops and names `--null '""'` and `--keep-empty`. `--create` makes a column nullable only for a real null, so there `""` is the empty string.

**Test.** `load.TestEmptyQuotesAreNullOnlyIfTheUserSaysSo`.

**Cost.** Scripts that relied on the guess must pass `--null '""'`.
