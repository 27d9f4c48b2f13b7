# `--format` overrode the name of the changes

**Found by** a model-run tester.

**How it showed.** `--format csv --changes changes.parquet` wrote CSV into that file.

**Cause.** The flags for the copy were applied to the changes ahead of their name, although the help says the opposite.

**Fix.** `--format` and `--zstd` apply to the changes only if their name sets no format.

**Test.** `e2e.TestAPartnersChangesAreTheSameEitherWayAndShowNothingHidden`.

**Cost.** None.
