# A pull into a folder replaced links

**Found by** a model-run tester.

**How it showed.** `books/ledger.csv` was a link to another volume. It became a plain file, and its target kept the old rows.

**Cause.** Only the command line's code for `-o FILE` followed links.

**Fix.** The one function that names a target's working files follows them, so that holds for tables, manifests and changes. A link in a folder to a pipe or a device is refused, since the rename would now replace that.

**Test.** `e2e.TestAFolderPullFollowsLinksAndAFilePullRemovesItsManifest`.

**Cost.** None.
