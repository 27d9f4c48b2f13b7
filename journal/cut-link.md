# One cut link

**The problem.** Cutting the link between two of five nodes stalled writes for 6.1 s, longer than killing one does.
The suite's record showed why: every slow attempt had gone to one end of the cut. Both ends keep a majority, so nothing
is elected, and a coordinator at one end retried a leader at the other until the link came back.

| Option | Verdict |
|---|---|
| Answer 503 at once | Quick, but a transaction with ranges at both ends works only through a third node, and clients route to leaders. |
| Move the leaders away | Needs a cluster-wide view of links, and takes seconds. |
| Let a follower forward | Covers ranges, but not the oracle, heartbeats or the question whether a coordinator lives. |
| Pass calls through a third node, in the transport | Covers all of them, and no caller changes. |

**The choice** is the last (`358106c`). A detour is used only after a probe has come back by it. Otherwise calls to
a paused node would hang in the relay, in doubt, where they now fail at once as not sent. Raft's messages take no detour,
since a range does without one follower. One with an unconfirmed voter cannot, and has [a tunnel](confirmed-replicas.md#a-member-that-is-cut-from-both-partners) now.

With `--seed 11 --faults cut-one-link --duration 100s`, eleven cuts: the longest write fell from 6.08 s to 1.15 s, and
attempts in doubt from 3,785 to 142. What remains is the second of silence after which a link counts as down.
