# A torn manifest left a pair that neither release would serve

**Found by** a model-run tester, who tried to break [an earlier fix](torn-manifest-strands-upgrade.md).

**How it showed.** The first node of a pair of 0.3 had a torn manifest. The second was upgraded, and the first then said to start the old release once more. That one mends a store only beside a peer, and refused the second's folder.

**Cause.** The node checked its manifest only after it had answered its peers, so it counted among those that run the new release.

**Fix.** It checks before it opens its log, and so before it answers anybody.

**Cost.** None. If most nodes are sound they still upgrade, and need a vouch to go on without the torn one, which is then rebuilt.

**Test.** `TestANodeWithATornManifestLetsNoPeerUpgrade`.
