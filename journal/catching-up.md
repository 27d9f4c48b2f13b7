# Catching up by snapshot

## The problem

Three nodes, `--dead-after 1h`: kill one, load 1.3 GB while ranges split, and restart it. At `1dd3f3f` some ranges were still
under-replicated after 120 s in 3 of 7 runs, and some snapshots were installed twice. With the debug log on, one such run had 20 of 67
ranges short after 70 s, and 3,260 refusals that said "the replica here is further on".

## The causes

Snapshots are streamed outside Raft, so the leader's Raft never saw one arrive. Each cause below has a test in
`internal/replica/snapshot_send_test.go` that fails at `1dd3f3f`.

| Cause | Effect | Change |
|---|---|---|
| After a snapshot, Raft went on from where it had last placed the member. The log no longer reached that far, so it asked for another. | A busy range installed it again. An idle range refused it as no newer, for ever. | The sender acknowledges the snapshot's index on the member's behalf. A member that has that entry already answers with success. |
| The log was cut while a snapshot was on its way. | Under a bulk load, each snapshot could be outdated on arrival. | The log keeps what a live member still needs, until it would exceed twice its usual size. |
| A snapshot that waited for a slot was sent even if the member had meanwhile made itself by a split. | A working replica was deleted and installed again. | The need is checked again when the slot comes. A voter-to-be that a split inherits gets the same second of grace as a voter. |
| Only a leader sent snapshots. If one follower was lost and the other got a snapshot from after a split, the new range had one replica. | That range could never elect a leader. | A candidate also sends a snapshot to a member that is missing. All that it has applied is committed, so that is safe. |

The last was found by reading, not in a run. CockroachDB avoids it with replicas that vote before they have any state. That needs a second
kind of replica, where this needs one more sender.

An invitation to lead also lapses now, when the leader gives the handover up. A follower that was slow to apply used to act on it
seconds later, which could only unseat a working leader.

## Figures

From a 32-core guest that other jobs shared.

| Run | `1dd3f3f` | Now |
|---|---|---|
| The restart above | 20 of 67 ranges short after 70 s; 3,279 snapshots refused | Whole in 7 s; none refused |
| 9.6 million rows from 12 clients into four nodes on eight cores | 39 installs, one a repeat | 30 installs, none a repeat |

The first guess was that a bulk load reinstalls replicas that have fallen behind. At this size most installs were moves
that even out the ranges as they split.
