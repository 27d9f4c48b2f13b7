# The last recorded check of this release

A model-run tester that had written none of the product recorded what clients sent and got back while nodes failed under load, and held the record to each promise.
Its load and checker are those of [the earlier checks](fault-runs.md#retirements-markers-and-old-disks), and are not in this repository. Runs have no seeds, so each is new. Half of the writes go to a few hot keys.

## What the checker gained

- **`update` and `op_index`** are in the replay, also on tables whose columns change.
- **`sync`** runs into two folders, PostgreSQL and Delta tables, and is killed at random. Its grant changes between runs and during them. Readers take the targets meanwhile, and every cell is held to the replay.
- **A continuous backup** is killed, paused and taken over. Single tables are restored to random times beside the live ones, and some are then purged.
- **`load --changes`** keeps a second table equal to a first, from both kinds of changes in four formats.
- **`follow`** runs on a PostgreSQL that crashes, with transactions of up to 13,000 rows, truncations and changes of columns. Each transaction counts up a row of both tables, so a copy says which ones it must have. Its tables are scanned, sliced, scheduled, synced and restored.

Twenty lies about these were planted in a record, and all were caught.

## What it found

| Finding | Outcome |
|---|---|
| **A range stayed down with every node up,** after an old disk, a death and a partition. | [Fixed](bugs/expelled-for-a-missing-survivor.md). |
| **An instant was dated before some of its writes were sent,** so `restore --at` could give writes from after its time. The agreed time of day lags by the heartbeats' transit: by up to 0.37 s under faults, and 0.77 s on starved cores. | The meta leader's own clock now counts, if it is later by at most a second. A longer lag is not mended, and a schedule's snapshots still go by the agreed time. |
| If two operations on one row cannot both succeed, the later is named and no row is read. It may be the one whose `if_version` holds, or give `overflow` for a row that is missing. | The manual now says so. The transaction fails either way. |
| A `sync` that goes on after a kill finishes under its earlier grant, if that has only widened. | The manual now says so. |
| A `restore` that is killed just after it has finished says, when it is run again, that the table exists. | Left as it is. |
| Beside nodes of release 0.5, a change of conditions during a `sync` made it exit with 3. | Left as it is: those nodes do not say that a key has changed. |

## Does an orderly stop fail requests?

[An earlier run](fault-runs.md#observers-that-adopt-effects) under the race detector had 33 failed tries, 8 to 11 s after a SIGTERM. The cause was its starved cores.

| Build and cores | Faults | Result |
|---|---|---|
| The race detector, on two cores | 7 stops, of 3.6 to 6.4 s | A quarter of all tries got a 5xx, over 8 s after the signal too, and also when it was an export node that stopped. |
| The same | None | 19% did. Both figures count the few calls that their clients cancelled. |
| Normal, on five shared cores | 14 stops, of 0.2 to 2.2 s | 13 of 117,000 calls to other nodes failed, all of them passed on by export nodes. |
| Normal, on three cores, with twice the writers | 9 stops, of 0.5 to 2.2 s | 28 of 125,000 did, 24 of them through export nodes. |

In the normal build no call of the Go client failed, unless its caller gave up within 2 s, and none took over 1.9 s. The manual promises only that a retrying client gets through, and now says that a few calls get 503 or 504.

## A peer whose disk hangs

Such a peer was left after 12 s, and is now left after 14.5 to 16, since [a request that has waited long](saturated-tier.md#the-changes) sits out 3 s more of silence. Only the manual's figure had been changed, as no test covered the whole path.

We tried having a stuck node fall silent 3 s sooner, which gave 13 s at most. It failed `export.TestASlowObserverComesBeforeTheVoters`: a slow but sound observer was given up, and voters scanned the table.
We infer that overlapping steps of over 9 s kept it silent, though none hung. Saying "stuck" outright would be exact, but is a new message. So 16 s stays, within a download's 25 s, and `export.TestAHomeWhoseDiskHangsIsLeftWithinSixteenSecondsAndASlowOneIsNot` now holds it.

## The runs

Each had two export nodes, and took 1 to 4 minutes on five cores or fewer of a crowded machine. *Copies* are tables that came by `sync`, a restore, `load --changes` or a source. *All* means the checker's 35 kinds of fault.

| Commit | Storage nodes, and mix | Faults | Commits | Exports | Copies | Flagged |
|---|---|--:|--:|--:|--:|---|
| `05bb1002` | 3; all; the earlier checker | 30 | 27,071 | 571 | | None |
| `05bb1002` | 3; every tool, and no fault of a node | 0 | 5,925 | 58 | 787 | `op_index`, and the widened grant |
| `05bb1002` | 3; all; every tool | 19 | 13,343 | 113 | 2,385 | The early date; 3 finished restores; 8 copies for which the checker had dropped the grant |
| `05bb1002` | 3; stops | 14 | 40,927 | 564 | | 4 early dates |
| `05bb1002` | 3; pauses and slow links | 27 | 5,658 | 98 | | 2 early dates |
| Before `cfb8deab`, race detector | 3; stops | 7 | 1,031 | 48 | | 4 early dates, and failed tries in 6 stops |
| The same | 3; no faults | 0 | 1,319 | 48 | | 8 early dates |
| `cfb8deab` | 3; stops | 9 | 41,153 | 621 | | The `overflow` |
| `cfb8deab` | 3; all; every tool | 38 | 9,781 | 81 | 2,011 | None |
| `cfb8deab` | 6; zones, power cuts, old and empty disks | 30 | 8,554 | 73 | 1,140 | A right refusal, which the checker misjudged |
| `a6f85402` | 3; export nodes, wide rows, two hot keys | 22 | 18,107 | 130 | 714 | None |
| `a6f85402` | 4; mixed with release 0.5, and upgraded | 42 | 9,570 | 347 | 1,401 | The exit with 3, and 57 that we put down to the checker's sending `widen` to release 0.5 |
| `e2452152` | 3; damaged files | 29 | 8,609 | 72 | 1,483 | None |
| `e2452152` | 4; pauses, partitions, old disks | | | | | **The range that stayed down.** The run was ended, and its record was not checked. |
| `91b4a9d2` | 5; old disks beside deaths, small ranges | 9 | 16,432 | 265 | | None |
| `91b4a9d2` | 3; all; on a disk, with more rows than the cache holds | 18 | 43,492 | 37 | | None |
| `0a6be870` | 3; all; Parquet | 6 | 6,001 | 515 | | None. It had a place for 57 planted lies, and all were caught. |
| `0a6be870`, stalling | 5; moves and demotions | 32 | 16,090 | 258 | | None |
| `f5b0a2cc` | 4; all; every tool | 24 | 12,407 | 240 | 1,619 | None |
| `9cd2aa87` | 3; all; every tool | 33 | 11,280 | 229 | 1,810 | None |
| `9cd2aa87` | 6; zones, power cuts, old and empty disks; `sync`, backups, `follow` | 27 | 11,157 | 300 | 959 | None |
| `9cd2aa87` | 4; all; two hot keys, changes of columns, Parquet | 43 | 28,116 | 743 | | None |
| `9cd2aa87` | 4; mixed with release 0.5, and upgraded | 32 | 14,358 | 376 | 1,497 | None |
| `9cd2aa87` | 3; standing copies, damaged files | 13 | 36,027 | 156 | 412 | None |
| `9cd2aa87`, stalling | 4; all; small ranges | 31 | 23,165 | 353 | | None |

**The last six came after the last change of code, and none was repeated.** They had 179 faults, 14 of them old disks, with 124,000 commits, 629,000 reads, 69 restores, 556 killed commands and 31,500 commits of a followed PostgreSQL.

*Stalling* is [the build whose log pauses](fault-runs.md#retirements-markers-and-old-disks), which now also adds and removes its spare threads every second.

The follower's marks were tried apart, on `901f1a80` with the fix for expulsions. PostgreSQL was killed or stopped at once 30 times, beside a follower that ran, was paused or had been killed. It always went on to the right rows.
Its disk was put back 23 times, and the follower always stopped. The first of the two runs ended when PostgreSQL had no slot left, since it did not drop the old ones as `--recopy` told it to.

## The promises, and what checked them

The tester read the requirements and the manual before [the list of promises](../docs/promises.md), and then corrected that. It omitted `update`, `restore --at`, a source's release and schedules, and the bound on a stop. It said too much of buckets, empty ranges and a source's point reads, and did not except the known issues.

| Promise | Checked by | Not checked |
|---|---|---|
| No acknowledged write is lost, torn or applied twice. Timestamps follow real time. | Every transaction is settled and replayed | Power cuts that drop more than a stalled log's writes; wrong clocks; recoveries |
| Reads are linearizable, and scans show one instant. | Every answer, against the replay | |
| `update`, `add`, `min`, `if_version` and `op_index` | Each failure needs a version that explains it | Limits of size |
| An export has exactly its instant, and resumes to the same bytes. | Each stretch of bytes, by offset, token, range, page, the Go client and `pull` | Proxies, TLS and S3 tools |
| It ends only for its lease, budget, idleness or deletion, and then gets 410. | Each answer's time and reason | How far a budget is passed |
| Cleanup takes under 60 s. | The status at each run's end | Large tables |
| **Read p99 stays within 1.5 times.** Excess exports get `Retry-After`. | Only that 429 and 503 have that header | **Latency,** admission, memory and disk limits |
| A slice has just its rows, and a grant leaks nothing. Rights that are taken away are gone. | Replay under each grant; probes with old keys | Timing; expiry and rotation of keys |
| Changes give the later copy, also through `load --changes`. | Replay | |
| `rows delete` takes only what matches, and retiring loses nothing. | Bounds on each row; a ring that is replayed | Their pace, the minute, and freed disk |
| Two observers and standing copies change no byte. | Replay, and the count of mismatches | That voters scan nothing |
| Changes of columns and replacements are atomic. | Every order that their times allow | `table_written`; the guesses of `load` |
| `sync` leaves one whole instant under the present grant, outlasts outages, and runs `--then`. | Readers during and after each run; `verify` | Two at once; altered targets; exit codes 4 to 7; Spark; faults of the bucket |
| A source's instants are PostgreSQL's states, at their position, time and schedule. Only its follower writes. | Replay of PostgreSQL's commits; probes; `sources verify` | Partitions, most types, `release`, and releases other than 15 |
| A continuous backup restores its instants, takes the last up to `--at`, and refuses only what it does not cover. | Restored tables against the replay; `verify` | Encryption, shards, and keys in a new cluster |
| A schedule fires once for each time, and never early. | Listings | Lateness, and time zones |
| The cluster serves beside one fault, and heals by itself. | Tries 8 s into a lone fault; each run's end | Slow machines' timing. After an empty disk the checker vouches if `status` asks, so it does not judge that wait. |
| An upgrade from release 0.5 rolls. | Runs that begin with it | Earlier releases |
| Admins' changes have one order and are audited, and no log has a key. | A search for an order; the logs | |
