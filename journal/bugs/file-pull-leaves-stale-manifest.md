# A pull of one file left a manifest that described other bytes

**Found by** a model-run tester.

**How it showed.** After `pull ledger -o books/ledger.csv`, `books/manifest.json` still gave the earlier instant and SHA-256.

**Cause.** A pull of a file never looked for a manifest.

**Fix.** Just before its rename, it removes any manifest that lists the file, beside it or beside a link on the way to it, and says so. Rewriting the manifest would be wrong, since that has one instant. Refusing would stop jobs that work.

**Test.** `e2e.TestAFolderPullFollowsLinksAndAFilePullRemovesItsManifest`.

**Cost.** None. A manifest in some other folder that has a link to the file cannot be found.
