# Finding bad blocks before they gather

**The problem.** A bad block was found only when something read it. In a table whose old rows nobody reads, and whose exports come from observers, blocks could go bad on all three voters over months.
The first repair would then meet them all at once, which is [the one case that can lose rows](bugs/bad-block-on-every-replica.md).

**The design.** Each node reads its tables in the order of their numbers, up to the newest that existed when the pass began, so a pass ends however fast files come. One number says how far it has come, and outlasts a restart.
A second loop reads the manifest and the log. The two share a rate that would read the store in eight hours, or 1 MiB a second if that is more, and each step of 64 KiB also waits for the governor.

| Choice | The other way, and why not |
|---|---|
| Check each file's blocks by their checksums | A scan of the keys skips filters, indexes and replaced versions, and a compaction needs those too. |
| Read past the page cache, with `O_DIRECT` | A cached page hides the disk's copy until it is evicted. Dropping each page first would evict those that live reads need. |
| A least rate, and 20 s between passes | With only a period, a store of 100 MB would take a day for what costs a tenth of a second. |
| Treat a bad table as if a read had met it | It restarts the node. But the next compaction would too, at a time when another node may be damaged as well. |
| Serve on with a bad log or manifest until the cluster can spare the node | The running node does not need those bytes, and could not start again. Stopping at once would turn two bad logs into a lost range. |

**Arithmetic.** A node with 234 GB reads 8 MB a second. At the 3 ns a byte that it is charged, that is 0.024 of a core, and about half of the governor's lowest pace. These figures were not measured.

**A wrong guess.** I took it that Pebble begins a new manifest at every start, as it did in each test. It does so only if it finds its own empty log, which a power cut can lose.
The scrubber then looked for a manifest with the number zero, and a sound node gave itself up. The random lives of whole nodes found that.

**Tests.** A flip in every byte of a table, of the manifest and of the log is found, and a file that is replaced or reused meanwhile passes. `TestDamageThatNoReadMeetsIsFoundAndRepaired` flips a bit in each of the three on running nodes.

**Not scrubbed.** `identity.json` and `log/reached` are checked at each start. The cache checks each piece when it is sent.

## The rules at cluster version 6

A node with a bad block in its store restarts, logs `keeping this node's data in place`, and goes on voting and serving what it can read. It is rebuilt once each of its ranges has been read without it. In a cluster of one or two, or if that takes over 20 s, it instead mends its replicas from the other nodes, and drops the block once nothing needs it.
