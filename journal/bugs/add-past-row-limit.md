# An `add` took a row past its limit, and the table's backup did not load

**Found by** model-run tests of exports, of loading, of the clients and of limits.

**How it showed.** A row of exactly 1 MiB had a 9 that became 10. Pages that ended at that row answered 503 for ever, `verify` refused a right Parquet copy, and `load` refused the whole backup.

**Cause.** The limit was checked on a row's JSON whenever a row was parsed, and an `add` changes the length of that without parsing.

**Fix.** The limit counts each int64 and decimal outside the key as if it were zero. No `add` can change that measure, so every stored row is within it, including those that have grown already.

**What was weighed.** Refusing the `add` would change what an old log leads to, and two adds that each fit could meet in one row. Counting numbers at their longest would refuse rows that are stored today.

**Test.** `schema.TestNoAdditionTakesARowOverItsLimit`.

**Cost.** A row's JSON may pass 1 MiB by up to 39 bytes for each such column, which is 61 KiB at most.
