# Confirming reads between pairs of nodes

## The problem

Since [leases went](bugs/frozen-clocks.md), a read took a round of Raft's heartbeats and then a batch from the meta leader. That made it five times as slow on one machine and eight times on twelve, for four times the CPU.
Safety explains little of that. In an experiment, a bare server in C that asks one peer before each answer took 65 µs a read, where a node took 309, half of it in Go's scheduler.

## The design

- **A question to one follower.** It lists the range, replica and term of each waiting read, and the connection's reader answers it. Raft's ReadIndex is gone, with its special cases, and reads wake no group.
  We had planned to keep it for joint ranges, but asking until the descriptor has a majority covers those too.
- **The quickest follower is asked.** The others are asked as well once it has taken twice its usual time. One timer looks for that every 4 ms.
- **No meta leader**, at the price of [pending deletions](pending-deletions.md).
- **A stream's reads run on the connections' readers.** The row is fetched first, and the ordinary handler then runs with all of its checks. Its answer is written behind. A row on the disk, a long row, a stale view or a slow client sends the read to a goroutine.
- **A node that passes a read on asks the follower itself**, or counts its own replica. A row that has a [preview](previews.md) must be taken before the confirmation, so its leader still asks.

## What each change gained

These are single runs on a 32-core guest that other jobs shared, with the nodes on six cores, Zipf 0.99 and a baseline of 4 s. The two builds of a comparison ran one after the other.
The first step also has a change to the transport, by which a question is written at once by its sender. The experiment had separated those: the question alone took 309 µs to 257 and 1.82 ms to 1.45, and leaving the meta leader out gave the rest.

| `bench --dev 3 --partners 0 --rows 100000 --reads 10000 --writes 0` | µs a read | p50, p99 in ms |
|---|--:|--:|
| Before (`dd015c4`) | 243 | 1.41, 2.99 |
| Questions, and no meta leader (`8fbabb3`), two runs | 158, 156 | 0.21, 0.45; 0.20, 0.45 |
| And reads on the readers (`38fb193`) | 116 | 0.18, 0.43 |

The next runs have `--replicas 940 --steal all=2ms/20ms --reads 6000 --writes 7000 --plain-reads 0.2`. The client's own round trip is delayed too, so the floor is two.

| p50, p99 in ms | The Go client | Plain HTTP to any node |
|---|--:|--:|
| Three nodes, 2 ms apart: before | 12.3, 28.3 | 12.9, 28.0 |
| The same with both changes | 5.5, 11.2 | 7.7, 15.6 |
| Four nodes, 1.5 ms apart, with both | 3.7, 7.6 | 5.5, 10.7 |
| And the forwarding node asks (`a0a1ad7`), while the machine was twice as busy | 4.4, 11.1 | 5.1, 12.9 |

The last change does not touch the Go client's reads, so its gain is the fall in the gap between the columns, from 1.9 to 0.7 ms.

On five nodes with 500,000 rows, 10,000 reads and 10,000 row writes a second, p50 and p99 were 0.21 and 1.6 ms, against 3.9 and 8.1 for release 0.3.
On 64 nodes that shared the six cores, with 4,000 reads and 500 row writes a second, the median was 0.32 ms. The p99 was 5.4 ms at first and 1.8 ms later in the same run.

## A mistake

At first a question that was 100 ms late counted as lost, and its answer was thrown away. A leader that had itself been paused then needed another round, and `TestADamagedNodeIsRebuilt` failed in 2 of 9 cases.
A caller that waits now takes any answer, however late, and that test passed 32 of 32.

## What is not known

We did not find the peak. At 60,000 reads a second the load's two cores were full, and many of its reads went by plain HTTP.
The limit of eight questions under way, and the other bounds, were chosen by reasoning and not tuned.

## The rules at cluster version 6

While a range confirms a read, a majority of the meta group's voters is asked too, since the range's own could have been given up while they were frozen. With three storage nodes, one question does both.

Each such answer, like each batch of timestamps, names the last version of the catalog that took a right away. A client is answered only once its node has that version.
So a read needs the meta leader only for a moment after a node starts, while the range map has yet to show a split or a change of members, or if too few of the meta group's voters answer.

The leader asks only its quickest follower, and the others too if that one is slow. A node that passes a read on asks the follower itself, so either way a read costs one round trip between nodes.
