# With wide rows on starved cores, downloads outlast the fault suite's limit
Still open

**Found by** the fault suite, in [runs with a memory limit](memory-limit.md#wide-rows-under-faults). We had guessed that the storage nodes were at their lowest pace, and had not confirmed it.

**How it shows.** While export nodes are struck, the suite wants a commit, a pin and two downloads of 17 MB within 90 s. No answer is wrong, and nothing is lost.
We ran the seeds again after [forty-partners-collapse](bug-forty-partners-collapse.md) was fixed. Seven nodes, the clients and two busy loops shared four cores of a machine that had other heavy work.

    faults --seed 70108 --duration 0 --wait-limit 0 --wide --faults export-pause,export-isolate \
        --node-flags "--split-bytes 16MiB --memory-limit 512MiB"

The earlier runs did not all record their faults, so we chose them. We left out `--export-disk-bytes`, which the check does not model.

| Seed | Faults | Result |
|---|---|---|
| 70108 | Both export nodes cut off, and then paused | **Over 90 s in both.** |
| 5501, with `GOMAXPROCS=16` | A storage node killed, and then one export node | **Over 90 s in the second.** The export nodes had their observers within a minute. |
| 80204 | One export node paused | **Over 90 s.** |
| 90316 | Four faults of storage nodes | Every promise held. |
| 714, with narrow rows, and five nodes and the clients on one core | A storage node killed | Every promise held, and the cluster was whole within 30 s. |

**The first cause** is the governor. A node with no idle time is meant to give exports 50 millicores, and the five storage nodes gave 3 to 10 each. Only the limit for the link and the disk goes so low.
That limit falls when reads, round trips or syncs are slow in two periods in a row, unless this node's own waits for a core explain it. It does not allow for the waits of the node at the other end.
On starved cores those come all the time, so the limit falls faster than it grows, though the work that it holds back is a hundredth of a core.

To confirm that, we built nodes whose limit stops at 50 millicores, and that log each fall. Of 148 falls, 120 came with slow reads or round trips alone, 24 with slow syncs, and none with refused writes.

| Seed 70108, for 17 MB | As it is | With the limit held up |
|---|---|---|
| The Go client, with the export nodes cut off | 52 and 63 s | 11 and 12 s |
| The Go client, with them paused | 87 and 112 s | 19 and 21 s |
| The whole fault that cuts them off | 284 s | 152 s |

**The second cause** is why that build failed too. The suite's plain partner takes the file in about 140 requests, one after another, each from a random node. On those cores a request took 0.4 s,
and each try of a paused node takes a second or more. With 20 to 40 s for the commit and the pin, that is over 90 s at the pace that is meant.

**Why it is not fixed.** Holding the limit up is no fix. 50 millicores send 25 MB/s, which would swamp a link of 100 Mbit/s, and the pace must all but stop while writes are refused.
A real fix would have peers report their own waits for a core, or undo a fall that did not help. Either changes how live reads are protected, which only long nights on quiet machines can check, and neither would remove the second cause.

**An attempt that failed.** The queue at a full link lasts until the pace falls, and a stall ends by itself. So we had the governor learn for how many periods in a row each signal is often slow without background work, and lower the limit only for a longer stretch.
In the governor's model that cured it: the pace had been under half of what is due for 7 of 20 seeds, and then was so for none. On real nodes, with seed 70108 as above, the five shares were still 3 to 8 millicores four minutes into the first fault, so we did not keep it.
The model's stalls all have one length, and its work takes whatever it is given. The real nodes used only 0 to 5 millicores of those shares.

**What is left to try.** The limit falls at any queue while there is some work, but grows only while 70% of it is used. Partners that ask for one part after another seldom use that much, so it may simply be a ratchet.
Letting an unused limit grow back to its starting value would end that. The model needs such a partner first, and stalls of varied lengths.

**Test.** `governor.TestWorkGoesOnWhenNothingIsIdleAndPeersAreOftenHeldUp` shows the first cause on the governor's model, with a pace of 16 millicores. It is marked as expected to fail.
