# An old copy of the first node serves alone if an address has changed

Still open.

**Found by** a model-run test of the fix for [an old copy of the first node](bug-founder-old-copy.md).

**How it shows.** The first node is copied while it is alone. The cluster grows, it or that node changes address, and the node is restored from the copy.
In 4 runs of 4 it answered 404 for acknowledged rows, and took writes that the others never saw. Nobody objected in 25 s, even with the others running and named in `--join`.

**Cause.** The copy finds itself at a new address, and is a majority of its own list, so it begins a lineage of its own. Witnesses count only within a lineage.

**What is left to try.** No fix has been tried yet. Callers that list its token at its present address show that it is no deliberate copy.

**Test.** `TestAnOldFounderDoesNotServeAfterItsClusterHasMoved`, which is expected to fail.
