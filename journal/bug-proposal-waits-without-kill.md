# Five sound nodes of seven do not start after four changed address

Still open.

**Found by** a model-run test of the fix for [a move that is killed](bug-killed-move-splits-lineage.md), which caused it.

**How it shows.** Seven nodes lose power, and two stay dead. Four start at new addresses, and an unmoved one 1.5 s later. In 2 runs of 2, none had started after 25 s, and all did once a sixth returned. They start if the unmoved node is first.

**Cause.** The four save a proposal for a lineage, and keep it while two nodes are silent, since those might have acted on it.

**Why the fix stays.** The old bug split a cluster into two lineages. This one waits with all data in place. No other rule has been tried yet.

**Test.** `TestAMajorityStartsThoughMostOfItHasNewAddresses`, which is expected to fail.
