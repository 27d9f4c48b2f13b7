# Spilling the log for a node that is away

**The problem.** The shared log keeps 512 MiB, which is 46 s of a production node's 11.7 MB/s, and `--dead-after` was a minute. In a model-run trial, a reboot of two minutes copied 3.3 times the node's data.

| Option | Why, or why not |
|---|---|
| A longer log | Each entry has 24 bytes in memory, and every start replays the whole log. |
| Keep the dropped segments as they are | It writes nothing twice. But it keeps every range's entries, of which a peer in a large cluster needs a quarter, and reading one range back would take a seek for each entry. |
| Compare checksums, or send the newer rows | Ten minutes of writes touch every segment, keys are applied out of timestamp order, and a deletion leaves no row. |
| A file for each range | Each cut of the log would sync a thousand files. |
| **One file for each cut, sorted by range** | Chosen. It takes one sync, and memory has one label for up to 512 entries. |

Only the last was built.

**The rule.** While a range has a member that is down or demoted, every other member copies what its log is about to drop. Raft sees the spill as the log's beginning, for as long as the log has the spill's last entry or goes on from it.
Only applied entries are spilled, and every block has a checksum, so a spill that is lost, damaged or stale costs a snapshot and nothing else.

- **Followers spill too,** since a survivor may restart or hand over. They do not know where the absent member stands, so they keep up to one log's worth that it already has.
- **At the budget, all of it goes,** and nothing more is kept for those nodes until they are back. A spill without its beginning is of no use, so dropping only the oldest file would go on writing for nothing. The price is that a node which is dead for good can cost a rebooting one its spill.
- **A range that split meanwhile asks first.** Its leader used to send a snapshot a second after hearing that the member was missing. The node refused those until it came to the split, and then took one in place of the replica that it had just made.
- **A follower says when it has logged far more than it has applied,** and is then sent no more old entries. Its log can drop none of those, so it could otherwise grow by all that was missed. This was added by reasoning, and not measured by itself.

Export nodes keep a `--dead-after` of one minute, because storage nodes do their scans until others have taken over.

## Figures

`go test ./internal/rigs/e2e -run '^$' -bench 'Reboot$' -benchtime 1x -timeout 30m` runs three nodes that each take 11.7 MB of rows a second, with skewed keys and splits, and 1,000 reads. One is killed, and a survivor is killed and started halfway.
What it was sent is the growth of the survivors' bytes to peers, less their rate to each other. It includes the live writes while it caught up. These are single runs, on one disk and on cores that other jobs shared.

| Away for | Rows missed | Spilled by each survivor | Sent | Snapshots | Caught up in | Write p99: before, while spilling, while catching up |
|---|--:|--:|--:|--:|--:|---|
| 80 s, with a log of 128 MiB | 937 MB | 994 MB | 1,074 MB, or 1.15 times | 0 | 6.6 s | 12, 13 and 441 ms |
| Ten minutes, with the defaults | 7,016 MB | 7,086 MB | 7,693 MB, or 1.10 times | 0 | 39 s | 18, 31 and 246 ms |

No call failed. Writes were much slower while the node caught up at about 190 MB/s. We did not trace that, and the shared disk is only a guess.

## The rules at cluster version 6

If the entries that a peer keeps for an absent node outgrow their limit, or under twice [the disk's reserve](../docs/sizing.md#when-a-disk-fills) is free, the peer drops them all and logs that. The node is then sent whole ranges.

After `--dead-after`, or once you remove or give up the node, its replicas are rebuilt, beginning with the ranges that have the fewest. All of its peers send, and about ten nodes receive, if their zones allow that. The count towards `--dead-after` survives a failover of the meta group, but not a longer outage of it.
Each node may send 50 MB/s for repairs and take in as much, whatever its live load, unless a queue shows at its link.

While a member is down or demoted, the others *spill* the entries that their logs drop into files. When it returns, its leaders send those in slices and in turn, so that they hold up no write.
If the files do not reach back far enough, it is sent a Raft snapshot, by the leader or by a follower that is less busy.
