# An interrupted pull of several tables failed for good after its key's limit was lowered

**Found by** a model-run tester.

**How it showed.** `pull a b --lease 12h` was interrupted, and the key's limit was lowered to 6 hours. Every later run was told that the lease was too long, whatever it asked for.

**Cause.** `pull` finds its exports by repeating its first request. The node checked the key's present limits and tables before it looked for a repeat.

**Fix.** The node [looks for the earlier exports](../first-outcomes.md#exports) before it gives such a refusal. That costs the refused request one question to the meta leader.
`POST /v1/loads` had the same mistake for a table that had been deleted, and now leaves that refusal to the meta group.

**Test.** `TestARetriedPostGivesTheSameExportsWhateverItsKeyMayAskForNow`.
