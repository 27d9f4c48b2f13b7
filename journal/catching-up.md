# Catching up by snapshot

## The problem

Three nodes, `--dead-after 1h`: kill one, load 1.3 GB while ranges split, and restart it. At `1dd3f3f` some ranges were still
under-replicated after 120 s in 3 of 7 runs, and some snapshots were installed twice. With the debug log on, one such run had 20 of 67
ranges short after 70 s, and 3,260 refusals that said "the replica here is further on".

## The causes

Snapshots are streamed outside Raft, so the leader's Raft never saw one arrive. Each cause below has a test in
`internal/storage/replica/snapshot_send_test.go` that fails at `1dd3f3f`.

| Cause | Effect | Change |
|---|---|---|
| After a snapshot, Raft went on from where it had last placed the member. The log no longer reached that far, so it asked for another. | A busy range installed it again. An idle range refused it as no newer, for ever. | The sender acknowledges the snapshot's index on the member's behalf. A member that has that entry already answers with success. |
| The log was cut while a snapshot was on its way. | Under a bulk load, each snapshot could be outdated on arrival. | The log keeps what a live member still needs, and gives up those furthest behind only if it could not be cut otherwise. |
| A snapshot that waited for a slot was sent even if the member had meanwhile made itself by a split. | A working replica was deleted and installed again. | The need is checked again when the slot comes. A voter-to-be that a split inherits gets the same second of grace as a voter. |
| Only a leader sent snapshots. If one follower was lost and the other got a snapshot from after a split, the new range had one replica. | That range could never elect a leader. | A candidate also sends a snapshot to a member that is missing. All that it has applied is committed, so that is safe. |

The last was found by reading, not in a run. CockroachDB avoids it with replicas that vote before they have any state. That needs a second
kind of replica, where this needs one more sender.

An invitation to lead also lapses now, when the leader gives the handover up. A follower that was slow to apply used to act on it
seconds later, which could only unseat a working leader.

## The batch that starved

A commit waits for followers' logs, not for them to apply. In a bulk load on saturated cores, a follower fell up to 29 s behind in applying.
When a range split while both followers were behind, the new range had no majority until one came to the split. One run showed 25 s of that,
and about 20 commits were refused as unavailable.

| Option | Why, or why not |
|---|---|
| Followers that are behind stop acknowledging | A node that is catching up after a restart could not make a majority until it had applied everything. |
| Ranges split only when a majority is prompt | The lag, and the range, would grow for as long as the load lasts. |
| **The leader keeps commands of 64 KiB or more waiting, for up to 2 s, while no majority applies promptly** | Chosen. Small transactions never wait, and the worst that it can cost is 2 s. |

## Figures

From a 32-core guest that other jobs kept busy, so times are rough.

| The restart above | Whole after | Snapshots refused |
|---|---|--:|
| `1dd3f3f` | Not in 70 s: 20 of 67 ranges short | 3,279 |
| Now, four runs | 7 to 11 s | 0 |

| 14.4 million rows from 12 clients into four nodes on eight cores | Took | Longest that a new range lacked both followers |
|---|--:|--:|
| `1dd3f3f` | 157 s | Under 1 s |
| With the changes to snapshots | 173 s | 25 s |
| With the wait for followers too, two runs | 194 and 199 s | 4 s and 1 s |

These are too few runs to say how often both followers fall behind, or how much of the longer time is the wait and how much the other jobs.
The wait does cost something: a load used to end while followers still had work to do.

The first guess was that a bulk load reinstalls replicas that have fallen behind. At this size nearly all installs were moves
that even out the ranges as they split: 55 installs for 55 moves at `1dd3f3f`.
