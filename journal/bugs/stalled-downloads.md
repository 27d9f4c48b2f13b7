# A slow peer all but stopped an export node's rendering

**Found by** a model-run record of twelve partners under overlapping faults, with all nodes on three busy cores.

**How it showed.** Two downloads got nothing for 78 s and 36 s. No answer was wrong.

**Wrong guess.** We looked for a request that was stuck behind a dead node. But the record showed that every node was slow for every export, and that answers did come, after up to 10 s.

**Cause.** We ran it again and read the governors every 4 s. On full cores an export node is due 50 millicores. Within seconds of a fault at *another* node, it had 3 to 12, and kept to that for most of a minute.
Any slow signal lowered the limit on all work, and a faulty peer slows round trips and the reads that are passed on to it. At 3 millicores a node renders 0.5 MB a second, for a dozen instants of 7 MB each.

**Fix.** On an export node, a queue holds back only the work that can have made it. Slow round trips limit sending. Slow syncs limit writing to the cache, and other work only while the kernel says that the node reads from its disk.
Storage nodes are as before, since their own live traffic comes first, and the replicas that they take in pass no other limit.

| One run each, of 3 minutes | Before | After |
|---|--:|--:|
| The export nodes' lowest pace, in millicores | 3 | 50 |
| Downloads that got nothing for over 25 s | 4, for up to 47 s | 0 |
| `pull` gave up | Once | Never |
| Exports made | 142 | 225 |

The faults are drawn at random, so the two runs had different ones. The same rule ends the throttling that [the settlement night](../settlement-night.md#what-the-full-night-waits-for) saw after one slow sync.

**Test.** `governor.TestOnADedicatedNodeAQueueHoldsBackOnlyTheWorkThatCanMakeIt`.
