# A catalog of 12 MB kept a cluster on slow links failing

**Found by** a model-run review of the code, which then showed it on real nodes.

**How it showed.** Three nodes had links of 40 Mbit/s, and 26 wide tables. Minutes later, with no traffic, they still failed two thirds of all reads of a small table.

**Cause.** Every change sent each node the whole catalog, in an answer that the node gave up on after 1.5 s. It then asked again, and another copy was queued on the link that Raft also uses. The work was thrown away each time.

**Fix.** A catalog of over 256 KiB is cut into parts of about 48 KiB, which are named by their hashes (`control/parts.go`). A heartbeat lists the parts that the node has. The briefing lists all parts, and brings 256 KiB of those that are missing.
The cuts depend on the bytes around them, and not on offsets, so a change costs only the parts that it touches. The leader keeps nothing for any node, and what has arrived stays useful under a newer version or another leader.
Exports' progress is sent on top of the last version that was cut, so it cannot keep a slow node from ever finishing. A smaller catalog goes whole.

**What was weighed.**

| Design | Why not |
|---|---|
| Only a limit on the catalog | At 16 MiB and 64 nodes, each new export would need 5.7 Gbit/s. |
| The whole catalog over a bulk connection | It would arrive, but a node's view lasts 4 s, and each new export would send it again. |
| A change log for each kind of item | Every new field of the catalog would need its own code, and a node that was away would still need the whole. |
| A separate call for the parts | The node would send no heartbeats meanwhile, and count as down. |

**Test.** `control.TestALargeCatalogComesInPagesAndAChangeInOne`. In the case that showed it, no read of 90 fails.

**Cost.** Peer protocol 3. With a large catalog, each node keeps an encoded copy as well, and the leader hashes it at each change. A node that starts takes a round trip for each 256 KiB.

**What is left.** A node serves nothing while it is over 4 s behind, so adding many megabytes at once on a slow link interrupts it once, for about as long as they take to cross.
