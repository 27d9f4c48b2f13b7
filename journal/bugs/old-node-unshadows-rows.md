# A node of 0.4 made a recovery serve older versions

**Found by** a model-run tester.

**How it showed.** The same block was bad on three nodes, of which one still ran 0.4. The recovery served 35 deleted rows and 7 older versions from beneath it.

**The cause.** Release 0.4 marks no row as shadowed, and the merge took that silence as proof that the row was current.

**The fix.** A page says that its rows have been checked. Only such a page clears a mark, and its own mark counts against the same version from an older node, whichever of them comes first. It costs a field.

**What is left.** A founder that runs 0.4 merges as 0.4 does, and a row that only such a node has is taken as it is.

**A message.** When `ranges recover --secret-file` reached a node of 0.4, it said only that there was nothing at `/v1/recovery`. The client now names that node, and says to upgrade it.

**The tests** are `recovery.TestAMergeServesOnlyWhatAReplicaThatHasComeFarEnoughDoesNotDoubt` and `client.TestANodeThatIsTooOldToRecoverTheMetaGroupIsNamed`.
