# Patches show a partner rows of other instants

**Found by** a model's reading of the manual. It breaks no promise, so nothing was changed.

A client that asks for patches may be sent another instant's text, and the edits that lead to its own. Two promises could be at stake.

- **An export is exactly its instant.** The patched text is, and the client checks each piece.
- **A partner is shown nothing outside its grant.** Patches go only to a request that shows a key which may export the whole table, and never to a bare URL or a slice.
  They are built only on instants that were cut after that key had its present rights, so the key could have exported each of them itself.

**Tests.** `export.TestWhoIsSentPatches`, `export.TestNoKeyIsShownAnInstantBeforeItsTimeOnTheWayToAnother` and `export.TestAChangedKeyIsShownNoInstantFromBeforeTheChange`.
