# A deliberate copy put a new node of its original in doubt

**Found by** a model-run test of the fix for [a splinter that forgot](splinter-forgets-objection.md).

**How it showed.** Two nodes of three were copied to new addresses, and the copy grew. In the original, the third node was replaced. The copy still called that address, and told the new node there that it was a splinter.

**Cause.** Both clusters had given out the same id, and [that was taken for evidence](splinter-accuses-sound-node.md).

**Fix.** It no longer is, in any lineage.

**Test.** `node.TestAForkIsKnownThoughItsIDHasLeftOrItsLineageDiffers`.

**Cost.** None.
