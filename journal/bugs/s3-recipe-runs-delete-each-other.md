# Two runs of the S3 recipe removed each other's copies

**Found by** a model-run tester.

**How it showed.** Two runs that were started together in one folder both exited with 0, and left no copy.

**Cause.** The recipe ends by removing every copy but its own, and nothing kept a second run out.

**Fix.** It first takes a lock with `flock`, which ends with its process. A second run fails, as a second `pull` does.

**Test.** `e2e.TestTheRecipesForParquetPartsWork` starts a second run inside the first.

**Cost.** macOS has no `flock` unless it is installed. A refused run's export stays until its idle limit.
