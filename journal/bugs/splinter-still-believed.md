# An old copy of the first node could still make sound nodes give up their data

**Found by** a model-run test of the fix for [an old copy of the first node](founder-old-copy.md).

**How it showed.** The first node is copied while it is the only storage node. The cluster grows to three, and that node is restored from the copy.

| Case | What happens |
|---|---|
| The copy knows an export node, and starts 6 s before the others | In 4 runs of 4, sound nodes set their data aside, joined the copy, and answered 404 for acknowledged rows. Stopping the copy and restarting the rest left 503 everywhere, and once no data that was set aside. |
| The first node's id has since been replaced or removed, and the others run throughout | In 4 runs of 8 the copy served old rows and took writes. At their next restart, sound nodes believed that they had been given up. |

A copy that was made after the growth is noticed and rebuilt.

**Cause.** There were three, and the first did the harm.

- A meta leader said the same to a store that it had given up and to one that it had never had, and a node believed both.
- The handshake checked marks only for present members, so it admitted a store whose id had left.
- The sound nodes refused the copy's connections, but an export node had admitted it, and passed their calls on as it would round a cut link. A detour had no handshake.

**Fix.** The rule is that not being known proves nothing. Only a later state of a cluster can have given a store up, and that state has had the store's token.

- The meta group keeps the token of each member that it forgets. A heartbeat, a retirement and the question at a start get "given up" only for such a token, or for a lost member's. Any other store keeps its data in place, and logs why.
- A node asks only by way of a storage node in its own list, and only if neither has forgotten a run that the other saw. So a splinter that has taken writes keeps them too.
- A hello has the store's token. A member refuses a store whose id has left or is another's. Ids are given out in order, so that needs no mark. A node that was given up while it ran is refused too, and so asks as a guest whenever no leader answers it.
- The probe of a detour carries both ends' hellos, and each end judges the other.
- An export node treats a splinter as the storage nodes do. A splinter that has been told so briefs and admits nobody, and [remembers that](splinter-forgets-objection.md). A store that replaces another does not join it.

**What was weighed.**

| Option | Against |
|---|---|
| Disbelieve a leader whose list of members is outgrown | It is one more count. Three nodes that are restored by mistake would still make two later ones delete the only copy of their writes. |
| Compare versions of the catalog | A splinter that has run for a while passes any version. |
| Ignore the wrong leader's answer to a heartbeat | A node would still take timestamps from it. The connection itself must not exist. |

**What failed.** An export node that ran through a rollback on purpose refused a node that had left since the copies were made, and stayed out if that node led. It now takes the list of a serving peer that is no stray and knows it.
And a refused node that heard of its removal marked its data as damaged first, so its later starts gave another reason. It now asks whether it was removed before it acts.

**Test.** `TestSoundNodesKeepTheirDataBesideAnOldFounderThatKnowsAnExportNode`, `TestSoundNodesKeepTheirDataBesideAnOldFounderWhoseIDHasLeft`, `transport.TestNoCallGoesRoundARefusal` and
`control.TestAStoreThatTheCatalogNeverHadIsNeitherAdmittedNorGivenUp`. `TestANodeThatWasRemovedWhilePausedStops` shows that a refused node still hears of its removal.
The test of leftovers from a rollback required them to give up their data, which is the bug. `TestNodesLeftOverFromARollbackKeepTheirDataUntilTheyAreEmptied` replaces it.

**Cost.** After a rollback on purpose, nodes that were added since no longer join again by themselves. The manual already said to empty them. The same goes for a node that an earlier release forgot,
and for one that was given up and knows no storage node that is left. The meta group keeps about 30 bytes for each node that has left, and a hello is 28 bytes longer.

**What is left.** Until some node that knows better meets it, a splinter cannot be told from the restored backup of a lone node. That is part of [old-disk](old-disk.md).
