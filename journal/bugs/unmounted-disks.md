# Two machines that booted without their disks ended ranges

**Found by** a model-run test of the operator's tools. The manual had a warning in place of a guard.

**How it showed.** After a power cut, two of five machines started on empty mount points. Twelve seconds later they were restarted with their disks. 8 of 40 ranges answered 503 for good, with every disk intact.

**Cause.** A join at a member's address marked that member as lost, whatever else was down. The returning stores were told that they were strangers, and set themselves aside.

**Fix.** The meta leader lets an empty node take a member's place only if every range of that member has a working majority without it. [The decision](../giving-up-a-copy.md) has the details.
The empty node logs `the cluster cannot spare the data of node 4`, with the nodes that are missing, and waits.

**Test.** `control.TestAnEmptyNodeDisplacesOnlyAMemberThatCanBeSpared`, in which the second node was heard a millisecond ago; `control.TestAMemberThatWasRemovedAndIsDeadNeedNotBeSpare`; and `TestNodesThatBootWithoutTheirDisksLoseNothing`.

`TestADeletedTableOutlastsAnOutageButNotTheLossOfItsDisks` had counted on the bug: it took two empty nodes as leave to drop a deleted table's decisions. It requires that they are refused and the range stays,
and then that the range goes, and both nodes join, once the operator has removed the old ids.

**Cost.** When two disks of a range are really gone, the operator must say so with `nodes remove` before the new disks can join.
