# Exports that ended just before a power cut had no audit line

**Found by** a model-run tester.

**How it showed.** All nodes were killed while leases were running out. In 3 of 22 such cuts, five to seven exports had ended and no node ever logged that.

**Cause.** A node logs an ending when a briefing shows it. [At a start](endings-unaudited-after-outage.md) it took every ending in its replica of the meta group for logged, though the replica has it before any briefing.

**Fix.** From version 5, each node saves once a second which exports it knows of, and whose end it has logged. A start logs every other ending, and asks the meta leader about those that the catalog no longer lists. A failed question is now asked again.

Logging all ended exports at each start would need no file, but would miss all but the 64 that the catalog keeps.

**Cost.** One small synced file a second, while exports begin or end. The endings of a node's last second can be logged again after its restart.

**Test.** `whole.TestExportsThatEndJustBeforeAPowerCutAreAudited`. Without the fix, none of its 70 endings was logged, in four runs of four.

## Exports that no node had saved

An export was still missed if it began, ended and was pushed out of the catalog by 64 later endings before any node had saved it, and all nodes then lost power.
`whole.TestExportsThatBeginAndEndJustBeforeAPowerCutAreAudited` makes 120 exports and deletes them at once. It lost endings by the third power cut in 21 runs of 21, and none in ten rounds without a cut.

**Fix.** The meta group already keeps every ended export for 35 days, as a delivery, and lists those newest first. So a node that starts reads that list down to the newest export that it had saved, and logs the endings that it does not know.
It saves nothing until it has done so, or a second crash would move that mark past the gap. The test now passes all of its 20 cuts.

A number on each ending would be exact, but needs a new format and an index. Saving before each answer would put a sync on every export. Neither was built.

**Cost.** A start asks for one page of 100 deliveries, or more after a long stop. A node that returns now also logs the endings of the exports that began while it was away.
If the newest exports had left the catalog before the last save, their lines are repeated.

**Not covered.** A running node still learns of endings from its briefings, and a node that has never saved has no mark. We have seen no line lost in either way.
