# A replay without an ended instant's history panicked at every start

**Found by** a model-run test of exports.

**How it showed.** A slow transaction committed below an instant, and made one of its pieces too large after that piece's rows had been deleted. The instant then ended while other history waited for room, and all nodes were killed. Up to two of three panicked at every start.

**Cause.** A replica whose history waits for room [deletes an ended instant's history ahead of its saved state](../disk-budget.md). We had assumed that applying the log never reads history, but halving a pin's piece does.
In the replay, that scan found too few rows and no key to cut at. It cut at the empty key, and the next halving panicked on that.

**Fix.** Without a key, the piece is not cut. Its pin ends later in the same log, and until then the replica is neither scanned nor copied. So nobody sees that its pieces differed.
The only other command that reads history is a split. That saves the whole replica, so no replay of it can follow an early deletion.

**Test.** `ranges.TestAReplayWithoutAnEndedInstantsHistoryComesToTheSameState`. On real nodes, all three now start after the case above.

**Cost.** Such a replay scans the piece again for each row that is written to it below the instant.
