# The manual's rollback never started with a dead member

**Found by** a model-run test of the operator's tools.

**How it showed.** A cluster had a dead node that had been repaired around, but not removed. After the rollback every node waited for it for good, and the upgraded folders had been overwritten.

**Cause.** Both earlier releases make a copied folder wait for every storage node. The manual did not say so.

**Fix.** Those releases cannot change, so the procedure did: it removes dead nodes first, and keeps the upgraded folders until the old release serves. The finder's control, which removes the node first, holds.

**Test.** `TestUpgradeIsUndoneIfADeadNodeWasRemovedFirst` follows the procedure with both earlier releases.

**Cost.** None.
