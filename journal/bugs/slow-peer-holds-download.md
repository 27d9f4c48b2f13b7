# A peer behind a slow link held up downloads from healthy nodes

**Found by** a model-run test of the fix for [forty pulls](forty-partners-collapse.md), which had caused it.

**How it showed.** One export node's link carried 20 KB/s on each connection, so it stayed up. A download through a storage node that held every row got no byte in 96 s.

**Cause.** Calls between nodes had lost their time limit, and any byte counted as life. Each retry waited behind the same transfer. A slow replica held up a rendering in the same way.

**What was weighed.** A least rate for the whole answer would bring the collapse back, since a governor at its floor is slow too, and the work would be done again elsewhere. The sender cannot judge by its blocked writes, since the sockets' buffers may take a whole piece.
Asking a second node as well needs a second buffer, and adds load just when there is too much.

**Fix.** An answer comes in parts, each after its length. A governor pauses only between parts, so the time that passes inside them is the link's. Once that is 4 s behind 128 KiB/s, the caller asks the next node, and avoids the peer for 30 s.
A peer that is known to be slow is still asked last, and is then given all the time that it needs. So if every link is slow, or the caller's own is, pieces still arrive.

**Tests.** `export.TestAPeerBehindASlowLinkHoldsUpNoDownload` and `supply.TestASlowLinkIsToldFromASlowGovernor`.

**Cost.** Four bytes for each write between nodes, in peer protocol 3. Every 30 s, the calls that try a slow peer again lose about 5 s.
