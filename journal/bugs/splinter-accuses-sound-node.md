# A node that had joined a splinter put a sound node in doubt

**Found by** a model-run test of the fix for [a splinter that forgot](splinter-forgets-objection.md).

**How it showed.** A new node joined a splinter, and was given the id of a sound node. At its next start it told that node that it was a splinter. The sound node saved that, and advised the operator to empty its folder.

**Cause.** A store was accused if its id had left, or was another's. The second is just as true the other way round.

**Fix.** An accusation needs evidence that only the later state can have. That is a mark in a gap of the same store, or having seen its id leave together with a list that has gone further. A store in doubt accuses nobody.
Two stores that merely share an id refuse each other's connections, and no more.

A serving node that finds a splinter also tells those of its members that it does not know, each by its token, so a splinter that has grown stops as a whole.

**Test.** `TestANodeThatJoinedAForkAccusesNoSoundNode`, `TestAForkThatHasGrownStopsAsAWholeAndAccusesNobody` and `node.TestAForkIsKnownThoughItsIDHasLeftOrItsLineageDiffers`.

**Cost.** The nodes that joined a splinter are told only while its restored node runs, since only that node's log has the proof. They may also [find out for themselves](strays-with-a-quorum.md).
