# When commits slow down

## Problem

`TestNightWithACrash` failed on two busy cores: half of its writes timed out, long after the killed node was back. We suspected the newest changes,
to the disk's ration and the link's queue. But `d8450be` and `23f937b`, side by side, both took 51 s and lost 18 to 20% of their writes.

The fault was older, and not a matter of exports. Offered more, the cluster committed less. We counted each command that a coordinator sent, by its answer.
Once a Raft round took over about 200 ms, most commands did no useful work, and that kept the rounds slow.

| Waste | Cause | Change |
|---|---|---|
| More aborts than commits | A put could not share a key with adds. Each had to drain a hot key, which takes longer as rounds do. | [Puts and adds share](hot-keys.md#puts-among-adds) (`ffe0c40`). |
| Up to six decisions for each commit | Ranges took every attempt over 250 ms for a suspect. By the time that its coordinator answered it had ended, so it was "settled". | An attempt runs until its commits have had a round, and a range looks again before it settles one (`263381b`). |
| Three commit commands in place of one | The 200 ms for a commit's turn ran out. | That limit grows with the attempt's own rounds (`4462232`). |
| A quarter of decisions were repeats | A probe that was 350 ms late made the client send all of a node's transactions again. | A node that acknowledges others keeps them. A slow coordinator gets 3 s to speak for its attempts, and the transport still gives up a silent one in 1 s (`b5bde5f`). |

All but the first are one mistake: a fixed limit, chosen for a dead peer, whose expiry makes more work for a slow one.

## Measured

Three nodes on one core, and the load on two others, for 24 s. Alternating, three runs each. `361a558` is before, and `67effd6` after.

    taskset -c 0 env GOMAXPROCS=2 tidemark dev --nodes 3 --split-bytes 262144
    taskset -c 3-4 tidemark bench --rows 20000 --ranges 6 --reads 300 --writes N --mix transfer=6,update=1,insert=1,delete=1,append=1 \
        --partners 1 --drops 0 --warmup 0 --baseline 2s --window 2s --duration 20s

| Row writes a second | Transactions | Committed in time, before | After | p99 in ms, before | After |
|--:|--:|---|---|---|---|
| 1,000 | 5,338 | All | All | 966, 1,277, 1,453 | 383, 290, 323 |
| 2,000 | 10,577 | 9,694, 5,596, 6,181 | All | Timed out | 669, 299, 364 |
| 4,000 | 21,274 | 4,272, 3,459, 3,561 | 21,266, all, all | Timed out | 6,212, 4,214, 4,429 |

One run of each step, at 4,000: sharing gave 18,991, the second change 19,829, and the third 21,273. At 8,000 only 20 to 35% commit in time with any of them.
The server still commits about 600 a second there, against 880 at best, but the benchmark's own queue is then as long as its time limit.

The test itself, beside the two that it overlaps, then lost 0.4 to 15% of its writes in ten runs. Its limit is half.

## What did not help

| Option | Writes lost by that test, six runs |
|---|---|
| Neither of these | 0.4 to 11% |
| Refuse writes only once a leader takes 1.5 s, so that batches are larger | 2 to 33% |
| Rest exports altogether while writes are refused | 0 to 9% |

We also guessed that commands which look for a leader were flooding the nodes. A node made under 600 such tries a second.

## Found on the way

A recorder with 600 writers on hot keys, five nodes on two cores, and a fault every few seconds, found three more. The first was our own regression.

- **A delete of many hot keys starved,** for up to 6 s. Its claim on a key that had drained became a shared one, and the adds came back. An exclusive claim now stays so (`2f740ca`).
- **Some clients never got through.** They gave each try 1.5 s, and each repeat began as the youngest in the line.
- **An export ended at 398,743 bytes of a budget of 400,000.** Two nodes report one range after a handover, and we had only waited that out.
  A budget now acts on a sum that has no range twice (`b170887`). That this was the cause is a guess, since it happened once.

| Against starving | Transactions unsettled after 90 s | The longest of the others on mixed keys |
|---|---|---|
| `361a558` | 110 | |
| The changes above | 7, 5 | |
| Claims that last longer when rounds are slow (`edde40f`) | 8, 20 | |
| A repeat keeps its age at a node that it has been to (`987d7e4`) | 0, 0 | 26 and 34 s |
| Both | 0, 0 | 32 and 31 s |

So the longer claims did nothing there. We kept them because without them a claim lapses before each next try once rounds take 200 ms, which `TestAClaimOutlastsASlowRound` shows.
On one core, clients still gave up in three runs of four, with them or without.

Waiting four times as long as a coordinator took to answer, before settling, was at first unbounded. One that stalled and then died held its keys for 3.2 s, not 0.9. It is now half a second at most.

The test failed once more, on a still busier machine. A partner's client gave up after 15 s, as it does if nothing has ever answered. Probes now count as answers (`41be3ea`).
