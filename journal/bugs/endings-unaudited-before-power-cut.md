# Exports that ended just before a power cut had no audit line

**Found by** a model-run tester.

**How it showed.** All nodes were killed while leases were running out. In 3 of 22 such cuts, five to seven exports had ended and no node ever logged that.

**Cause.** A node logs an ending when a briefing shows it. [At a start](endings-unaudited-after-outage.md) it took every ending in its replica of the meta group for logged, though the replica has it before any briefing.

**Fix.** From version 5, each node saves once a second which exports it knows of, and whose end it has logged. A start logs every other ending, and asks the meta leader about those that the catalog no longer lists. A failed question is now asked again.

Logging all ended exports at each start would need no file, but would miss all but the 64 that the catalog keeps.

**Cost.** One small synced file a second, while exports begin or end. The endings of a node's last second can be logged again after its restart.

**Test.** `whole.TestExportsThatEndJustBeforeAPowerCutAreAudited`. Without the fix, none of its 70 endings was logged, in four runs of four.

## What is left

An export is missed only if it begins, ends and is pushed out of the catalog by 64 later endings before any node has saved it, and then all nodes lose power. No fix was tried for that.
`whole.TestExportsThatBeginAndEndJustBeforeAPowerCutAreAudited` makes 120 exports and deletes them at once, and is expected to fail. It lost endings by the third power cut in 21 runs of 21, and none in ten rounds without a cut.
