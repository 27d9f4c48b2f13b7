# A row at its limit did not restore into reordered columns

**Found by** a model's reading of the code.

**How it showed.** A row of 1 MiB that ends with nulls was refused by a table with the same columns in another order. A column that is dropped and added again moves to the end, so undoing a drop could fail.

**Cause.** The limit left out only the nulls that end a row.

**Fix.** It leaves out every null, and so does not depend on the order. The longest possible row is no longer than before.
Letting only restores pass the limit would have stored rows that cannot be put again.

**Cost.** None. Only rows of over about a sixth of the limit are counted.

**Test.** `schema.TestARowsLimitIsTheSameInEveryOrderOfItsColumns`.
