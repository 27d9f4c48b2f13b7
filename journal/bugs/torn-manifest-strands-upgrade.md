# A torn manifest left a folder that neither release would open

**Found by** a model-run tester, who tried to break [an earlier fix](manifest-after-upgrade.md).

**How it showed.** A lone node of 0.3 had a torn last record in its manifest. The new release stopped and said to start the old one once more, but that one now refused the folder's format.

**Cause.** The node raised the folder's format before it opened the store.

**Fix.** It checks the manifest just before it raises the format. A check at the very start lost, since it would change what a node tells its peers while they wait to upgrade. That was [a mistake](torn-manifest-strands-pair.md).

**Cost.** The first start after the upgrade reads the manifest twice.

**Test.** `TestAnUpgradeThatMeetsATornManifestLeavesTheFolderToTheOldRelease`.
