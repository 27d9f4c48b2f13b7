# A stale folder under a node's name had the real node given up

**Found by** a model-run test of the operator's tools.

**How it showed.** A node was moved to a new machine that took over its name, and the old machine booted again. Its folder was stale, and asked to be given up once a second. That was refused while the real node ran, and granted at its next restart. One more lost disk then ended the cluster.

**Cause.** The leader checked that no other folder answered at the address, but nothing checked that the asker did.

**Fix.** A store asks to be given up only once a peer has [called it back](copy-with-same-advertise.md) at its address.
A stale copy that was then given an address of its own did the same harm. So a request from another address than the member's is granted only once that member has been silent for `--dead-after`, or has been removed.
A store that nobody reaches may still hear that it has been removed. At first it could not, and never exited.

**Test.** `TestAStaleFolderUnderANodesNameDoesNotHaveThatNodeGivenUp`, `TestARemovedNodeExitsThoughItsAddressLeadsNowhere` and `control.TestAFolderAtAnotherAddressRetiresOnlyAMemberThatIsDead`.

**Cost.** A damaged node that no peer can dial keeps its data in place. It could not have joined again either. An old or damaged folder that is started under a new name is rebuilt only after `--dead-after`.
