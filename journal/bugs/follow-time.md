# A source's time advanced without proof

**Found by** model-run testers, on PostgreSQL 15 and 18.

**The rule.** A source's time advances only on proof from its own log and clock, and a table that is no longer followed never passes for fresh.

## Commits that were not on the disk

With `synchronous_commit = off` and the log's writer paused for 3 s, a scheduled snapshot lacked a row that had been acknowledged 1.5 s before its time. The follower assumed that any commit is flushed within three of the writer's delays.

A look now reads where the log *ends*, and its time counts once the stream has passed that. If the end stays off the disk for a quarter of a second, the follower commits a mark, which flushes it. That costs a server with an open transaction up to four small commits a second.

A copy had a like fault. It was whole at its snapshot's position, with the time of a later mark. It is now whole at the mark.

## Times of another server

A transaction that PostgreSQL has received by replication has its origin's time in the stream. With one that was 25 s ahead, the next snapshot was taken at once, and had 1 of 5 rows. A time that was a day ahead stayed the source's, so `sync --max-age 3s` accepted a follower that had been stopped for 12 s.

The stream has no other time for such a transaction, so it now has none. It lies before a scheduled time if the log had it at a look before then, or if a later transaction has an earlier time. It lies after that time if the log lacked it at a look after then. If neither is known, the time gets no snapshot.
Looks are 20 ms or more apart, so under a steady flow neither would ever be known. A follower that has met such transactions therefore has PostgreSQL read the log's end in a loop around the scheduled time, which leaves a gap of microseconds.

| Option | Why it lost |
|---|---|
| Date it by the look that first saw it | A follower that had been down would leave hours out of a snapshot. |
| Refuse such servers | Following a subscriber is a sound way to spare the primary. |
| `pg_xact_commit_timestamp` | It has the origin's time too. |

It costs up to half a second of lag before each scheduled time, and 20 ms of one of the server's cores. A time is skipped if the follower is down or busy at it while such transactions flow.

If the server's clock is more than a second behind the source's time, the source gives up its position, and is next whole at the present, with the present's time. It copies nothing for that.

## A table that could not be deleted

`follow --drop` gave a table up, and then found that a live export kept it from being deleted. It stayed as an ordinary table, whose exports had the present as their time, and `sync --max-age 5s` took its stale rows.

The table is now deleted while it is still the source's. That needs a split without a pin, so the source has no position for that moment, and then gets its old one back. A follower that is killed just then leaves new exports with 503 until it runs again.
A new command of the meta group would avoid that, but the old way would have to stay for clusters that are being upgraded.

## Tests

`TestASnapshotWaitsForCommitsThatAreNotYetOnTheDisk`, `TestTheTimesOfReplicatedTransactionsMoveNoSnapshot`, `TestTheSourcesTimeGoesBackWithTheServersClock` and `TestATableThatCannotBeDeletedStaysTheSources` in `rigs/following`, and `follow.TestNoTransactionIsPlacedOnTheWrongSideOfATime`.
