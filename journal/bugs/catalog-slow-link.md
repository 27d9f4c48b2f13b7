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

## A catalog that grows quickly

A node serves nothing while it is over 4 s behind, so creating dozens of very wide tables at once still interrupted a node on a slow link.

The leader now lets only 512 KiB of definitions be on their way at once (`control/growth.go`). Their room is free again when every running node has them, or after 4 s. A further definition waits a quarter of a second, and then gets 429.

| Design | Why not |
|---|---|
| Serve on from the old catalog if no key has been revoked since | Ended exports and other changes rely on the same 4 s. |
| Larger pages | They help a long link, but not a narrow one. |

The test is `whole.TestANodeOnASlowLinkServesWhileTheCatalogGrowsByMegabytes`. Its admin now sends a refused creation again, since the Go client gives up after 8 s, and it watches the node for two minutes in place of 20 s.

**Cost.** Such a burst takes as long as the slowest node needs to fetch it. Even on a healthy cluster, seven of eight very wide tables that were created at once got 429.
At first so did 5 of 428 small keys, which queued behind a restore while a node was dead. A definition of up to 4 KiB now never waits (`control.TestOnlyLargeDefinitionsWaitForTheNodes`).

**Limit.** One request cannot be divided. A node whose link needs over 4 s for one request's definitions, or for 512 KiB, is not hearing the meta group in time, and stops like any such node.
