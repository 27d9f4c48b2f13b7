# Reading several rows at one instant

## The problem

An application could not list an account's last 50 entries, or compare two balances, without an export. A pin takes seconds, and the store otherwise has only current rows.
A hot account is locked at every moment, and its newest versions are [previews](previews.md) in its leader's memory.

## The rule

**A read takes a timestamp from the oracle, and shows exactly the transactions at or below it.** Each range is then right by itself, so no read shows half a transaction, and a checker needs no search.

| Hazard | Rule |
|---|---|
| A row has been replaced since. | The leader keeps replaced versions in memory, previews included. It begins at a range's first such read, so that read may need a second timestamp. |
| A holder may commit beneath the read, perhaps with an insert. | The read waits for the holders within its page that were prepared before it came. Later ones cannot, so a hot key never starves it. |
| That holder's coordinator is slow or gone. | After 10 ms the range [asks the meta group](verdicts.md), as it does for a commit that waits. If no later commit has been decided, the read waits until the attempt is settled. |
| A one-phase write has its timestamp first, and may land beneath the read. | The read waits for those that the leader has proposed. The leader sends any other back, to be committed in two phases. |
| A new leader, or the right half of a split, does not know of the read. | A one-phase write names a range and term that had a leader before its timestamp was asked for, and is stale in any other. So a new leader needs no floor, and makes no call. |

## Options

Only the last was built.

| Option | Against |
|---|---|
| Read twice, and compare the versions. | It never ends on a hot account. |
| Take read locks, or put the read in the log. | A read would cost a synced Raft round, and locks would drive a hot key's sharers out. |
| Within one range, answer at that range's highest timestamp. | It saves the call to the oracle. But the `ts` could be below that of a write which the client had just made elsewhere. |
| Keep 5 s of versions in every range. | Every write pays, though nobody scans. |
| **Keep them only where there are reads.** | These reads need the meta leader, and take three round trips between nodes where a point read takes one. |

## A minimum on an add

Sharers must succeed in any order. So debits share a row while its lowest possible start, less all of them, is at or above their highest `min`. A credit counts for nothing until it is applied, since it may abort.
Any other debit takes the row alone, and is judged on its exact value. One that would fail even after every credit fails at once, or each hopeless try would drive the sharers out.

## Checks

The model, `txn.TestNoOrderOfEventsShowsAWrongInstant`, came first. Reading two rows in one search ran out of memory at 9 GB. The rule makes that needless, and one row at a time takes 122,942 and 115,370 states.
It goes wrong without any one of nine rules. Seeds 1 to 2,000 of the simulation pass, and these bugs were planted in the product, one at a time:

| Planted bug | Seeds that fail, of 200 |
|---|--:|
| A preview keeps no version | 185 |
| A prepared insert is not waited for | 136 |
| Nor is a proposed one-phase write | 78 |
| Nor is a commit that has yet to have its turn | 29 |
| Debits share a row whatever its balance | 27 |
| A one-phase write is not sent back | 12 |
| Versions are taken to be kept from before the previews | 10 |
| A one-phase write is taken in any term | 0. The model and a scripted test hold that rule. |

Two runs of the fault suite, with 18 faults, held 22,625 pages and reads to the replay.

Testing deletions showed two older bugs, on a node whose view is stale. A call checked again that its key existed, but not that it still had the table.
And a transaction missed one table's deletion if a second table made the node refresh its view in between.

## Measured

`go test ./internal/rigs/e2e -run '^$' -bench BenchmarkScans -benchtime 1x -count 3` ran three nodes and their clients on 8 cores of a shared Xeon guest, with 400,000 rows that fit in memory and skewed accounts.
The host's speed drifted by 60% between series, so each is given against its own point read.

| The nodes' CPU in µs, and the median in ms | A point read | A page of 50 | Ratios |
|---|---|---|---|
| The Go client, with pages by plain HTTP; one run | 108; 0.19 | 431; 0.56 | 4.0; 2.9 |
| With pages on its stream | 175 to 183; 0.29 | 523 to 531; 0.73 | 3.0; 2.5 |
| And rows copied into blocks | 168 to 174; 0.28 | 476 to 491; 0.68 | 2.8; 2.5 |
| Plain HTTP to any node, with both changes | 202 to 268; 0.24 | 482 to 537; 0.52 | 2.5; 2.2 |

The same 50 rows, named by their keys, cost 4.6 of the Go client's point reads. In a page's profile, Pebble and the copying were a sixth.
In one profile of the read by keys, decoding the body took 15%, the row cache 8%, and parsing keys and printing rows 5% each. Three point reads would need all of that gone, so we left it.

| | Result |
|---|---|
| 400 pages a second, of the accounts that 4,000 reads, 1,500 puts and 1,000 transfers use. They were turned on and off every 200 ms, in three runs. | Medians rose by 1% for reads, 2 to 5% for puts, and 4, 4 and 7% for transfers. Each p99 moved by -5 to 12%. |
| No pages. `076fa87` and its parent ran `bench` at the same time, on the same cores, once. | Both used 1.57 cores, and read in 0.19 ms. Median writes were 2.43 against 2.50 ms at first, and later 2.08 against 1.92. |
| 3,000 transfers a second from one account | 5.6 to 5.8 ms, and 6.0 to 6.1 with `min`. An earlier pair gave 5.7 and 5.6. |
| 400 pages a second of that account's newest entries meanwhile | 3.8 ms, and the transfers took 5.6 to 6.2. |

**Not measured:** separate machines, a table larger than memory, and the rate of debits on a hot account that is nearly empty.

## The rules at cluster version 6

Later writes are undone from the versions that they replaced. A leader that has lately had such a read keeps those in memory for a second or two. A read that needs more takes a new timestamp.
A one-round write that would land beneath a read is committed in two rounds instead, and so is one that reaches a later leader than its node knew of.
