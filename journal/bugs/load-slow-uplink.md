# `load` gave up on a slow link while its batches were committing

**Found by** a model-run test of the clients.

**How it showed.** With no fault, a load failed after about 80 s at 2 Mbit/s to nine nodes, and at 768 kbit/s to three.

**Cause.** It kept four batches of 512 KiB on their way to each leader, whatever the link. They shared it, so each outlasted the client's or the node's time limit.

**Fix.** One window bounds the commits on their way. It starts at four, grows by one with each commit, and shrinks at once to what the link carried in 5 s.

**What was weighed.** Longer time limits only move the rate at which it fails, which grows with the nodes. Repeating the batches would send the same flood again.

**Test.** `load.TestALoadSendsAsMuchAtOnceAsItsLinkCarries`, on a simulated clock.

**Cost.** A load reaches its full pace after a few rounds of commits, and again after a stall.
