# The manual's way out of a doubt failed beside an export node

**Found by** a model-run test of the fix for [a splinter that forgot](splinter-forgets-objection.md).

**How it showed.** All storage nodes were rolled back on purpose to before the cluster doubled. An export node that was older than the copies told each of them that it was a splinter, also after `copy-is-current`.

**Cause.** The manual said to empty only the nodes that were added since. The export node is right to object, since it cannot tell this from [a copy that was restored by mistake](splinter-still-believed.md).

**Fix.** The manual says to empty every export node too. Nothing on one is irreplaceable.

**Test.** `TestSoundNodesKeepTheirDataBesideAnOldFounderThatKnowsAnExportNode` shows why the export node must not follow.
