# Many timestamp columns made a transaction take a minute

**Found by** a model-run test of limits.

**How it showed.** 10,000 puts into a table of 1,600 timestamp columns took a core for 59 s, and held up other large transactions. With int64 columns they took 1 s.

**Cause.** The check for times before the year 0001 walked the row from its start for each timestamp column.

**Fix.** It walks the row once.

**Test.** `schema.BenchmarkCheckWritable` has such a table. No test checks a time.

**Cost.** None.
