# Changes were given across a changed grant

**Found by** a model-run tester.

**How it showed.** After a grant had changed, `--since monday` was refused only until the key had pulled monday again, even into a `psql` that rolled back, or had made 500 other exports. The nightly recipe then left PostgreSQL wrong for good.

**Cause.** The guard took a verified export for the copy that the partner keeps, and allowed whatever its bounded search did not find.

**Fix.** Each snapshot records the grants under which each key's name has exported it, and any but the present one refuses the changes. For a snapshot from before version 5, all of the name's deliveries since it was taken are read.

**Test.** `e2e.TestNoChangesLeadFromACopyUnderAnotherGrant`. It had required that a second copy of the same snapshot lift the refusal, which was the bug. It now requires the refusal then, and success from a later snapshot.

**Cost.** After a change of grant, the whole copy must be of a snapshot that the name has not exported before. The meta group stores a small record for each snapshot, table and name.
