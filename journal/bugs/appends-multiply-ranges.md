# Each load that appended rows added a dozen small ranges

**Found by** a model-run test of the clients.

**How it showed.** Eight loads of 17 MB made 29 ranges, which never merge. A cluster at its limit of ranges would then have refused every load above 8 MB, although the rows fit.

**Cause.** `load` cut each file into four parts for each node, however many ranges the table had, and took a refused split for a failed load.

**Fix.** The ranges that the table has count towards those four. A split that is refused as too many is left out.

**Test.** `load.TestLoadsThatAppendDoNotEachAddRanges` and `TestALoadGoesOnWhenNoRangeMayBeAdded`.

**Cost.** A load that appends to a table of many ranges is cut only at every 128 MiB, so fewer nodes take its writes. That was not timed.
