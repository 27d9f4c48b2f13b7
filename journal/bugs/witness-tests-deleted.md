# Tests of witnesses that went with release 0.3's rules

**Found by** a model's reading of the tests' history. Release 0.4 replaced the rules and dropped their tests, with some cases that nothing else covered.

| Test of `3d4643c` | Today |
|---|---|
| `TestAWitnessThatStartsAMomentLateIsHeard`, `TestAnOperatorCanAnswerForACopyWhileANodeIsDead` | They are back. |
| The two `TestACopyWaitsForThePartner…`, and `TestACopyOfALoneNodeNeedsItsExportNodeToCallItBack` | They are back, and needed [a fix](clone-gaps.md). |
| `TestAWitnessThatJoinedAfterAnImageIsAsked` | It is back in `whole`, with `--trust-disks`, without which the quorum alone passes it. It failed, since a vouch asked only the roster. |
| `TestAReturningWitnessStopsAClusterThatWentOnWithoutItsWrites`, and the same with a paused witness | They are back as one. All three disks go back, since one no longer lets a cluster go on. |
| The two `TestASplinterThatHasGrown…`, and `TestTheFoundersRealFolderStopsRunningStraysAndIsNotRebuilt` | `TestAForkThatHasGrownIsStoppedAsAWholeByOneSoundNode`, which needed [a fix](../late-witnesses.md). |
| `TestASplinterThatWasToldSoServesAgainOnlyOnAnOperatorsWord` | `TestALoneVoterRefusesUntilItsWitnessHasStoppedAndAnOperatorVouches` |
| The three `TestAWitnessOf…LastWrite…` | The cluster now goes on only by a vouch, and is then not stopped. The witness must keep its writes, in `whole.TestAWitnessKeepsItsWritesHoweverFarTheClusterHasGone` and `whole.TestAWitnessKeepsEvenAWriteThatWasTheOnlyOneSinceTheImage`. |
| `TestAnExportNodeKeepsARolledBackDiskFromMakingAMajority`, `TestAnImageOfALoneFounderHearsTheNodesThatJoinedSince`, and three in which a splinter spares the real cluster | They had successors under other names. That for a splinter which comes back checks only the real cluster. |
| The two `TestStraysStopWhileTheFounderIsDown…` | They [are back](witness-unheard.md#strays-whose-founder-is-down). One had the same marked step as before, until that case was [shown to be forced](../forced-losses.md#b-strays). |
