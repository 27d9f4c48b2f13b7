# `aws s3 sync` kept an earlier manifest

**Found by** a model-run tester.

**How it showed.** A nightly sync exited with 0, and `verify` refused the folder.

**Cause.** The manifest has the same name each night, and often the same length, so `aws` skipped it.

**Fix.** [The recipe](failed-sync-mixes-instants.md) now fills a new folder. `--exact-timestamps` would have helped only that tool.

**Test.** `e2e.TestTheRecipesForParquetPartsWork` verifies a later night's folder with each tool.

**Cost.** None.
