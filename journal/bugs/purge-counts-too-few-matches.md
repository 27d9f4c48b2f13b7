# A purge reported more rows deleted than matched

**Found by** a model-run tester, once, during a crash: `rows delete` reported 17 rows matched and 33 deleted.

**Cause.** A step counted its deletions after each transaction, but its matches only at the end of a page. If a later transaction of that page failed, the matches of the earlier ones were never counted.

**Fix.** The counts and the cursor now move together, after each transaction. It costs nothing.

**Test.** `purge.TestAStepThatFailsWithinAPageCountsEachRowOnce`.
