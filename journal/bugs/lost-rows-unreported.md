# `status` did not show a row that every replica had lost

**Found by** a model-run tester.

**How it showed.** A row was in a bad block on every replica, so its reads and its table's exports failed. `status` named no table until a write to that row had stopped the range.

**The cause.** It knew only of ranges without a leader. That a mending had failed went only to the node's log.

**The fix.** From version 5 a node reports the ranges whose rows it has failed to mend. Once all voters of a range do, `status` names the table in `lost_rows`.
It is no outage there, since the range serves its other keys. The table is also named while damaged voters cannot reach each other.

**The cost** is a list in a damaged node's heartbeats.

**The test** is `whole.TestRowsThatNoReplicaCanReadShowInTheStatusAndGoWithTheirTable`.
