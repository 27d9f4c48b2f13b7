package raftlog

// This is version 2 of the log's format. Fixed-width integers are little-endian, and checksums are CRC-32C.
//
// All of a node's Raft groups share one log.
//
// The files are:
//   - 0000000001.log, ...: Segments, numbered consecutively. A new one starts once the last has reached 64 MiB, or 1/256 of a small
//     disk.
//   - spare: A trimmed segment, kept to be overwritten as a later one.
//   - reached: A seq that the log has reached (8 bytes) and its checksum (4), at the offsets 0 and 4,096. The lower one is
//     overwritten and synced before a range with one voter commits anything.
//   - next.tmp: A segment whose header is not durable yet.
//   - 0000000001.spill, ...: Blocks of one range's entries of one term, each a raftpb.Message; a label for each block; their count
//     (4 bytes); and the labels' checksum (4). A label is the range, the replica, the index and term before the block and at its
//     end, and its offset (8 each), and its size and checksum (4 each). A file that fails a check is dropped.
//
// A segment is a header, then records, then a seal: a record with no payload, which says that the next segment exists. The file goes
// on after the last record, with zeros or with what it held before it was recycled. It is made longer, durably, before a record
// needs that. Version 1 lacked only this rule, and is still read.
//
// The headers have these fields, with their bytes:
//   - Segment header: TMRAFTLG 8, version 4, segment number 4, floor 4, seq 8, salt 8, checksum of the above 4.
//   - Record header: salt 8, payload length 4, bytes of this segment that were durable at the time 4, payload checksum 4, checksum
//     of the above 4.
//
// The floor is the oldest segment still needed. Seq counts the synced appends, and jumps to the run's number when a run begins
// (see [Log.BeginRun]). The salt is random for each segment, and sets its records apart from a recycled file's old bytes.
// A payload is a series of unsigned varints:
//
//	payload = seq floor count {mark} {change}
//	mark    = node seq [run]                           with a run if 2^32 is added to the node's id
//	change  = range replica flags
//	          [index term]                             flag 2 (reset) or 8: the entry before the first
//	          [last]                                   flag 8 (checkpoint): the last entry's index
//	          [term vote commit]                       flag 4 (hard state)
//	          count {index term length bytes}          bytes: a raftpb.Entry
//
// A mark is the highest seq heard of one run of a peer. With 2^31 added to the id, its seq is the number of that peer's latest run.
// With the id 2^30, it is the first seq that this log skipped to begin that run.
//
// Flag 1 drops the group before the rest of the change applies. A change's entries replace all of the group's entries from the first
// one's index on, except in a checkpoint. Trimming writes one record with a higher floor, a checkpoint of every group, and the
// entries still needed from below that floor. It syncs this record before it removes a file.
//
// The range 2^64-1, whose replica is zero, holds copies of the entries that other groups have discarded without knowing them to have
// committed. The data of each of its entries is such a group's range, as a varint, and then the raftpb.Entry.
//
// What a node finds at its start decides what it does:
//   - A bad record in the last segment, and no later one says that it was durable: It is a torn tail, and is dropped with everything
//     after it.
//   - The log ends at a lower seq than reached has, or neither of that file's checksums matches: The log is corrupt.
//   - Good records that no later one says were durable: They are written again and synced, because after a failed sync they may be
//     only in the page cache, marked clean.
//   - A file that ends inside a record, or right after one: It was cut short, so the log is corrupt.
//   - Any other bad record or header: The log is corrupt. No file is changed.
//   - A segment missing from the floor on, or after a seal, or no segment at all on a member: The log is corrupt.
//   - An empty segment after an unsealed one, or a segment below the floor: A crash left it behind, so it is removed.
//   - Another version: The node refuses to start, and names both versions.
//
// After a crash, damage to the very last synced records looks like a torn tail. The log's seq then goes back, and a peer that
// remembers a higher one tells the node so. If a range has no other voter, reached does. A clean shutdown adds a closing record, so
// that such damage is found at once.
