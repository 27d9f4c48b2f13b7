// Package wire has the messages that the replicas on different nodes send one another, and gathers them into frames.
//
// # Raft's frames
//
// Method 1 is a message with all that one node's groups have for another in one lane. Its integers are big-endian. It holds the
// sender's id (4 bytes) and its log's seq (8), and then for each message the range (8), a kind (1), a length (4) and a
// raftpb.Message.
//
// The kinds of message are:
//   - 0: For Raft.
//   - 1: A heartbeat, after which the leader sleeps.
//   - 2: A request that the group wake. A replica also sends it when it starts unconfirmed, and when it is confirmed.
//     With a Term, it goes every 100 ms while the sender is saving its vote in that term. That may be ignored.
//   - 3: News that the last message's addressee is not on the node.
//   - 4: The answer to a heartbeat, from a follower that would be slow to lead.
//   - 5: Hints: records that the leader read from its store, so that followers need not. Each is an entry with the index of the
//     command that read it, holding the key's length (a varint), the key, and the value before that command, or nothing if there was
//     none. They may be lost or ignored.
//   - 11, 12: The answer to a heartbeat, like 0 and 4, from a follower whose store has no room for history.
//   - 15, 16: The same, from one that is about to pass its limit, so that small commands should wait too.
//   - 19: The leader's word that a replica is confirmed. Commit is that replica's run, and Context is the range's span after the
//     confirming entry.
//   - 20: A heartbeat for a follower without which the unconfirmed members leave no quorum. It then takes entries even if its disk
//     is short.
//   - 24: For no range: the node From is running, and has no trouble to report. It goes every 100 ms to each node To that shares a
//     range which is awake.
//   - 26: From the survivor of a pair in a joint change: Index and LogTerm name its last entry, and Commit its last committed one.
//     In answer: Entries follow the one that Index and LogTerm name. It is sent from cluster version 5.
//
// A run is a random number, never zero, that names one start of a node. It travels in fields that Raft leaves unused.
//
// Each field is followed by the messages that have it, and by what it holds:
//   - Vote: Raft's messages, and kind 2. The sender's run while its replica is unconfirmed, and otherwise zero.
//   - Context: An unconfirmed replica's votes and acknowledgements. The nodes (4 bytes each) with which it must not count as a pair,
//     since they were expelled. Zero stands for every node, until the sender has had a catalog.
//   - Commit: A request for a vote, and the vote. The candidate's run. A vote for another run is dropped.
//   - Commit: The answer to an append or a heartbeat. 1 if the follower wants no more old entries until it has applied some.
//
// # Observers' questions
//
// Method 8 is an export node's call to a storage node. The request and the reply are frames like Raft's, with these kinds.
//
// The kinds are:
//   - 6: In the request: Index and LogTerm name an observer's last entry. In the reply: Commit is the last entry that the voter has
//     applied, Index is its generation, and Entries are those that follow the observer's: about 1 MiB for a range and 4 MiB in all.
//     A range with no news is left out.
//     A request with a Commit also asks, from version 6 on, for the effects of the entries after that one. With a Vote, it asks that
//     the open stretch be ended now. Each of the reply's Responses is a stretch: Index is the entry before it, Commit and LogTerm name
//     its last, and Context is a ranges.Effects. RejectHint, unless it is zero, is the entry after which the next stretch begins.
//   - 3: In the reply: The node has no such replica.
//   - 7: In the reply: The log no longer has the entries that follow.
//   - 8: In the request: Asks for a snapshot, which is posted on a bulk connection. In the reply: Nothing, once that has been
//     installed.
//   - 25: In the reply, if a request of kind 6 or 8 has Reject set: For no range, one for each voter of those ranges. From is its
//     node, and Index and Term are the highest seq that is known of its log, and the number of that run.
//
// A member that has left a range asks the others a question of kind 6 too, to learn from their generations when it may delete its
// replica. Kind 21 asks whether the member To of the descriptor in Context needs a snapshot, and Reject says that it exists or that
// a split may yet make it. Kind 23 asks the follower From to send the member To a snapshot that has the entry Index, if it is less
// busy than Commit says that the leader is. Without To, it fails unless the follower is doing so.
// Kind 27, from version 6 on, asks about the key in Context. The reply's Index is the generation of the replica that holds it, or zero.
//
// A range's leader uses the same method to read around a bad block. It first logs an empty command, at which each member keeps a
// view of its store. Index names that entry.
//
// The kinds are:
//   - 9: In the request: Two Entries hold the keys to start at and to end before. In the reply: Entries are about 1 MiB of keys and
//     values in turn. Context is the key to go on at, which is the start if a bad block is in the way. If the request has only one
//     key, Context is its value. With Reject, the request asks to go on past bad blocks. A pair of Entries may then be a key that
//     cannot be read (Index 1), or the ends of an interval that may hide more (2). For one key, Reject says that it cannot be read.
//   - 10: In the request: The view is no longer needed. In the reply: Nothing.
//   - 14: In the request: The view is still needed. One that no question has named for 30 s is dropped. In the reply: Nothing.
//   - 13: In the request: A replica that is stalled at a bad block asks for a view of the range that holds the key in Context, or of
//     the named one if that is empty. From is its node, here and in its questions of the kinds 9, 10 and 14. In the reply: Entries
//     are the descriptor, the replica's record, and the two ends of each interval of its records.
//   - 17: In the request: A node that has lost some saved states asks which ranges count it as a member. Each of its Entries is
//     where one of its logs has been cut, with the range as its data. In the reply: Entries are their descriptors. Reject says to
//     ask again, since a replica has yet to apply such an entry.
//   - 22: In the request: Two Entries hold the ends of an interval of the meta group's records. It needs no view. In the reply: As
//     for kind 9, but with every version that the node can find. A key's Index is 0 for the newest, 1 for an older one, and 2 for
//     one from replaying the log. An empty value is a deletion.
//
// A change of members has the generation that it applies to (4 bytes) as its context, and then the node of the range's first observer
// afterwards (4). From version 6, the node of its second observer follows (4), if it has one. Release 0.1 wrote only the generation.
// A change of only the observers is written as the removal of member 0, which does not exist. Every change of voters is a joint
// change, though logs up to format 3 also have simple ones. It is two entries of Raft's type ConfChangeV2. Their context ends with
// the proposal's id (8). Between them the descriptor marks members as joining or leaving. A leaver that is also marked as demoted
// stays as a learner.
package wire
