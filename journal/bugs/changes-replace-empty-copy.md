# Changes replaced a copy with no rows

**Found by** a model-run tester.

**How it showed.** `pull --since` exited with 0, and left changes in the place of an empty NDJSON copy.

**Cause.** Empty text was taken for changes with no rows.

**Fix.** [A record](copy-taken-for-changes.md) now says which files are changes.

**Test.** `pull.TestChangesDoNotReplaceACopyThatLooksLikeChanges`.

**Cost.** That of the record.
