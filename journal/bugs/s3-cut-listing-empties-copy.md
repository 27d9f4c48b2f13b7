# A cut listing made the manual's sync empty the copy

**Found by** a model-run tester.

**How it showed.** When a connection closed within the headers of a listing, `aws s3 sync --delete` removed every part, and exited with 0.

**Cause.** That tool takes such an answer for an empty listing, and the recipe trusted its exit code.

**Fix.** [The recipe](failed-sync-mixes-instants.md) fills a new folder, and only `verify` decides whether that is whole.

**Test.** `e2e.TestTheRecipesForParquetPartsWork` has a tool that leaves out a part and exits with 0.

**Cost.** None.
