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

Its schedules stayed ahead, as a later model-run tester found in one run of one on each of 15 and 18. A time that was 120 s ahead had left 24 snapshots for times to come, and as each came, partners got its old rows. A schedule that was made while the time was a day ahead took none.
From cluster version 7 the meta leader takes a schedule back to the first time that has come by neither the source's clock nor the cluster's, and ends its snapshots from there on.
Going by the source's clock alone would let a clock that is wrongly set back end sound snapshots. So a snapshot that was taken early, and whose time has passed before the source's is set right, stays until its lease ends.

## A table that could not be deleted

`follow --drop` gave a table up, and then found that a live export kept it from being deleted. It stayed as an ordinary table, whose exports had the present as their time, and `sync --max-age 5s` took its stale rows.

The table is now deleted while it is still the source's. That needs a split, whose pin would forbid the deletion.
The first fix gave up the position and the pin for that moment. A later model-run tester showed, on 15 and 18, that a source which was already split then lost its last whole instant for all tables, even if the deletion was refused. Release 0.6 did so too.
From cluster version 7 the pin gives the table up, in the command that deletes it. Checking for uses beforehand would have left a race with new exports, and a deletion that succeeded would still have cost the instant. A cluster that is still at version 6 goes the old way.

## Tests

`TestASnapshotWaitsForCommitsThatAreNotYetOnTheDisk`, `TestTheTimesOfReplicatedTransactionsMoveNoSnapshot`, `TestTheSourcesTimeGoesBackWithTheServersClock`, `TestATableThatCannotBeDeletedStaysTheSources` and `TestADropLeavesTheLastWholeInstantToTheOtherTables` in `rigs/following`, `control.TestAScheduleGoesBackWithItsSourcesTime`, and `follow.TestNoTransactionIsPlacedOnTheWrongSideOfATime`.
