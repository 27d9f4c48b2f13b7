# Long links that drop, and homes that come back

On a link of 10 MB/s, 100 ms away, with all connections cut at once after each 400 KB, a pull took five times as long as on a clean link. The aim was 1.5 times. **It is missed, and TCP does not allow it.**

The link was a throwaway dialer in the client. It delays each way, shares one rate between connections, charges a round trip to connect, and can double each connection's window from 14 KB as slow start does.
It loses no packets, and the test machine's kernel has no `netem`, so loss was [measured apart](#lost-packets). The copy is 81.5 MB on the wire. Each figure is one run.

## The floor

400 KB take 40 ms. After a cut the client needs one round trip to connect, and another before the first byte. So a cycle takes at least 240 ms, which is six times the clean time, and TLS adds 100 ms.
`pull` took 245 ms, so it had no back-off or spare round trip to lose. Even a connection that survived the cut would need a round trip to ask again, which is 3.5 times. The aim would allow 20 ms for both.

Spare connections are cut with the rest. Only one whose handshake is under way may survive, so a client would have to dial all the time.

| Dials a second, ahead of need | Handshakes survive a cut | They survive, with slow start | They do not survive |
|---|--:|--:|--:|
| None | 51 s | 59 s | 52 s |
| 100 | 36 s | 54 s | 53 s |
| 400 | | 46 s | |

We did not keep it. A new connection carries only 14 KB in its first round trip, so on real TCP it takes hundreds of dials a second to gain a fifth, and only on a link that spares handshakes.

## What the measurements did find

| Fault | Change (`b1f3861`) |
|---|---|
| At 300 ms a first probe takes longer than the 350 ms that the client waited for it, so the first pieces came from a storage node. | The wait grows by three times what the list of pieces took. |
| With 32 pieces sharing 400 KB, some get no byte before a cut. Two such cuts took the node out of use. | Such a cut is not held against a node that sent bytes for other pieces meanwhile. |
| The window grew only for a piece that the writer waited for, and on a long link pieces arrive together. | It also grows if the writer was idle for half of a piece's time. |
| An outline or an answer for `--base` began again after each cut. | They have tags, and go on as columns do. |

| Seconds, and megabytes where they differ | 100 ms: before | After | 300 ms: before | After |
|---|--:|--:|--:|--:|
| Clean | 9.0 | 9.0 | 10.6 | 10.7 |
| Each connection cut after 400 KB | 10.2 | 9.9 | 18.7 | 15.8 |
| All cut after 400 KB; 84 MB | 51.0 | 51.2 | 135 | 136 |
| Clean, with slow start | 9.6 | 9.6 | 17.8 | 14.7 |
| Each cut, with slow start | 11.9 | 11.2 | 24.8 | 23.2 |
| All cut, with slow start | 60.1 | 58.9 | | 158 |
| A base with a tenth changed, clean; 11.8 MB | 3.9 | 3.2 | 8.7 | 8.6 |
| The same, all cut | 30.1 (44 MB) | **9.3** (12.0 MB) | 111 (66 MB) | **25.5** (11.9 MB) |

The changes were measured together. The last row is the tags' gain, and the others are mostly the window's.

## A second night that took 44 s

One `pull --base` had taken 44 s on a heavily loaded machine. With 25 spinning processes on the nodes' core we saw 151 s for a smaller table, and nearly half of the bytes came from storage nodes although an export node was up.
We first blamed the time limits, which `--base` does not adapt. No trace showed one running out. Two other faults sent pieces to storage nodes, which send slowly while they are busy, and which must decode each piece twice for a base.

| Fault | Change | Before | After |
|---|---|--:|--:|
| After a stall of 0.7 s at an export node, the whole window went to a storage node, and stayed there. | A piece goes back once its home answers and the other node has had 1.5 s (`b1f3861`). | 4.6, 8.1, 10.3 s | 2.9, 3.3 s, and 39.5 s when the next fault struck |
| A list of pieces that was made while the export node was away named storage nodes, for up to 256 pieces. | The list is asked for again after 3 s and 16 pieces (`e2c684f`). | 34.2 s; a whole copy 15.7 s | 16.7 s; 11.7 s |

The first was measured with the export node paused for 1.5 s in the middle of a pull. For the second it was paused from 6 s before the pull until 1.5 s into it, with cold caches, which by themselves make it 7 to 11 s.
In both the storage nodes shared one core with six spinning processes, and served point reads. We have no trace of the first 44 s, so we cannot say which fault that was.
A cluster that is starved enough also takes a minute to pin an instant, with or without a base.

## Lost packets

At `980e2bd`, one node and one `pull` ran on two virtual machines, 300 ms apart, with 10 MB/s, packets of 1,500 bytes, and BBR on the client's machine. The copy was 257 MB, and 40.9 MB on the wire.
It took 15.8 and 12.9 s with no loss, and 17.9 s in one run with 1% lost each way. All three files had the same hash. The link alone needs 4 s, so round trips take most of the time for a copy this small.
