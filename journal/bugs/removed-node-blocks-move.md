# A start waited for ever for a node that had been removed

**Found by** a model-run test of the operator's tools.

**How it showed.** One node was down while another was removed. The cluster was then copied to new machines, and never served. With two nodes replaced, an ordinary restart of three of five counted three of seven, and waited.

**Cause.** A starting node adds the members of every peer's saved list to its own, so one stale list brought the removed node back for all.

**Fix.** Ids are given out in order. So a list that has had some id, and lacks that or a lower one, is from after that node left. The identity keeps the highest id that its list has had,
and a start does not wait for a silent node that any storage node has seen leave, or has seen given up (`node/roster.go`).

**What was weighed.** The catalog's version could say which list is the newest. But lists are merged at a start, and a merged list has no version.

**Test.** `TestARestartWaitsForNoNodeThatWasRemoved` and `node.TestAStaleListNeitherBringsAMemberBackNorWritesOneOff`.

**Cost.** None was seen.
