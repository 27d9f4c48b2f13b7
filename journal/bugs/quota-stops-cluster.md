# At a quota, deleting a table freed nothing

**Found by** a model-run tester.

**How it showed.** Writes took three nodes to their disk quotas. A table was deleted, but 150 s later no file had gone, and every write still got 503. Under a btrfs quota the meta group stopped, so the deletion failed too. A node that could not open its lock file said that another node had it.

**Cause.** A deletion needs a flush, and the room for that was kept only by watching the free space. A quota does not show there, so a flush waited for ever, with the deletion behind it.

**Fix.** A storage node holds ballast: half the size of its store, and at most 256 MiB, which is what its memtables can take, or a thirtieth of the disk. When a write finds no room it lets that go, and counts as full until it has it back. The files are unlinked at once, so none is left behind, copied or set aside with the data.
Asking the system for the quota lost, since each file system has its own call, and some need root. A fixed size lost, since every small cluster would pay for it.

**Cost.** That much disk. A file system that cannot reserve room, such as ext3, got no ballast [at first](ballast-gaps.md).

**Test.** `e2e.TestDeletingATableEndsAnOutageAtAQuota`, in which a small mount beneath the folder stands for the quota.
