# Many instants of many ranges choked nodes with little memory

**Found by** a model-run test of the core.

**How it showed.** Three nodes of 512 MiB had 12,000 ranges, which is within their limit. From 27 live snapshots on, pins got 503 and a write took 20 to 24 s. Nothing was refused with 429, and at 2 GiB all was well.

**Cause.** Each instant takes memory in each replica, and admission never counted that. We did not take a profile, but the nodes stayed just under their limit and used all of their cores, as they do when the collector has no room.

**Fix.** The meta leader reckons what the replicas and their instants take, and refuses a new instant that would bring that to half of the limit. The figure of 400 bytes is an estimate that puts the refusal well before the choking. The same run now gets 429 after 18 instants, and no write takes a second.

**What was weighed.** Nodes could report their live heap instead. But a flood of requests fills that too, and exports would then be refused by chance. Eight instants are always allowed, since ranges also split by themselves, past any limit.

**Test.** `control.TestInstantsThatTheNodesHaveNoMemoryForAreRefused`.

**Cost.** Such a cluster holds fewer instants than it could have survived.
