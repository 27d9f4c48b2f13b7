# An export node that returned did not catch up

**Found by** a settlement night on machines, with 40,000 row writes a second, in which a zone was away for 60 s.

**How it showed.** The zone's export node reported a growing lag for 190 s after it returned. Of its 196 observers, 21 fell behind the voters' logs and were seeded again, and the cleanup took 68.6 s, where 60 are allowed. Every copy was right.

**Cause.** The other export nodes [adopted](../observing-effects.md) about 50,000 entries a second. In its first 10 s this one adopted 5,241 and applied 265,039, so it applied commands at half the rate at which they arrived. It could catch up only if each range that had done so went back to effects, and stayed there.

But a voter fills an answer of 4 MiB in the order of the questions, and that order was random. A range that is behind takes 1 MiB or more, so about four of a voter's sixteen got anything, and the node asked again only once it had applied most of what it had fetched.
By arithmetic, a range that had caught up then waited some 50 s for room, and voters keep effects for about 45 s. The night's files have no lag for each range, so this step is inferred from the code, and reproduced in the model below.

Our first guess was the turns, of which partners leave the observers only two. That makes it worse, but the node needed another 70 s with all turns after the partners had gone, on cores that were nearly full.

**Fix.** The questions are ordered. Those for which scans wait come first, then the observers that were current last, and ties go by the range's number. So the ranges that have caught up are served in every fetch, and the rest finish a few at a time in the room that is left.

## The model

It runs the real feed in virtual time, with 196 ranges, 12 voters, 60 s away, 45 s of effects, and adopting at a seventh of the cost of applying. The node has three cores for it. These are the seconds until it has caught up, in two runs, with logs that are never cut.

| Share of the arriving commands that two turns can apply | Random order | Random, with all turns | **Ordered** | Ordered, with all turns |
|--:|--:|--:|--:|--:|
| 0.45 | Over 600 | 133, 127 | **357, 351** | 89, 89 |
| 0.5, as in the night | Over 600 | 78, 79 | **226, 223** | 69, 70 |
| 0.6 | Over 600, 454 | 50, 48 | **125, 124** | 48, 48 |
| 0.75 | 80, 78 | 33, 32 | **68, 70** | 33, 32 |
| 1 | 39, 40 | 20, 20 | **40, 40** | 21, 21 |

**All turns gain more in the model, and we did not take them.** They come out of the partners' cores, which the model does not count, and that night's partners were already late. A node that is short of cores even with all turns would also still not catch up. The order costs partners nothing. Whether to do both needs a night on machines.

The last ranges in the order wait longer than before, so we feared more seeds. These are single runs at a share of 0.5, with logs that are cut and partners that leave after 118 s, as in the night. The time ends when every range has caught up or been dropped.

| The logs reach back | Random: seconds, ranges dropped | Ordered |
|--:|--:|--:|
| 150 s | 248, 49 | 123, 30 |
| 210 s | 563, 30 | 173, 0 |

## Real processes

These had 3 storage and 2 export nodes, 120 ranges and 6,000 row writes a second. One export node was away for 45 s, and was stopped for 85 ms of every 100 in the night. The two builds ran side by side, and changed cores each time.

| After the return | Random | Ordered |
|---|--:|--:|
| Thousands of entries applied as commands | 517, 584, 743 | 276, 396, 724 |
| Thousands adopted | 206, 167, 182 | 313, 181, 195 |
| Ranges seeded again | At least 26, 33, 0 | 24, 59, 0 |

**This is weak evidence.** The third pair shows almost no gain, and the second owes part of its gain to more seeds. Neither build had caught up before the night ended. The rows were few and warm, so adopting saved far less than on machines.
The machine's load was up to 240 on 32 cores, and both builds failed the gates for commits and for serving again, with nearly the same numbers of commits. Every copy and read was right, and no write was lost. In a pair whose export node was not slowed, both builds caught up and committed everything.

**Cost.** While a node cannot keep up, the last ranges in the order get nothing unless a scan waits for them, where all used to fall behind together. Their history is released later, and they may be seeded again.

**What is left.** No night on machines has run with the fix. By the model, such a node still needs about three minutes, and the cleanup would have ended about 55 s after the partners, which is close to its limit.

**Tests.** `observer.TestANodeThatReturnsCatchesUpThoughCommandsArriveFasterThanItApplies` is the model at a share of 0.5, and failed five times of five with the random order. `observer.TestAScanDoesNotWaitForOtherObserversToCatchUp` checks that the order starves no scan.
