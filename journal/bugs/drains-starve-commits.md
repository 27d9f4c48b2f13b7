# Discarding refused bodies left a node no time for commits

**Found by** putting `TestANodeKeepsToTheLeastMemoryLimitInAFlood` back to 128 clients. It passed, but took about 25 of the 30 s that it allows for eight commits.

**How it showed.** On a crowded machine, 48 clients of 16 MiB transactions got 2.2 commits a second and 84 refusals. 128 clients got 0.5 a second and 2,947 refusals.
The first guess was that the new bound on a leader's large commands had slowed it. The commit before that bound was just as slow.

**Cause.** A node reads and discards a refused body, because many clients read no answer until they have sent everything. At the least memory limit, only 64 long bodies can wait for room, and the others are refused at once.
Those clients sent again after 100 ms, so the node discarded about 1.6 GB a second.

**Fix.** All drains share a pace of 256 MiB a second, so TCP holds the clients back. A body gives up its room before it is drained. In a trial of that pace, the 128 clients got 2.3 commits a second.

**Test.** `api.TestRefusedBodiesAreDrainedAtAPaceButNotForLong`, and the flood itself.

**Cost.** In a flood, the refusal of a body of over 1 MiB comes up to 5 s later.
