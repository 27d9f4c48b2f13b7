package store

// The first byte of a key gives its kind, and no file mixes kinds. Integers are big-endian. A row key is the table's id (4 bytes)
// and the encoded primary key. Structures are MessagePack, and may gain fields at their ends.
//
// The keys, and their values, are:
//   - c, row key: The version's timestamp (8), the row. From version 6, a row on which undo records may depend has 0x80 in place of
//     the timestamp's first byte, and then a note ahead of the row: its length as a uvarint, the timestamp from which the cold cells
//     have stayed the same (8), the last layer that has some (1), and the places of the hot cells, as a bitmap from the lowest bit.
//   - The same key with a merge operand, from version 6: A patch. It has 0xff, as uvarints the lengths of the new record's head (all
//     that comes before its row) and of the base's row, the base's timestamp without its first byte (7), the low half of the new
//     record's XXH3 (4), that head, and a script of package splice. After 0xff, zero and "broken" comes the last version, if any,
//     of a row whose patches did not fit.
//   - h, shelf (12 or 28), newest pin (8), oldest pin (8), row key: The timestamp (8) and the row of an old version that just those
//     pins, and the ones between, can see. From version 6 it may be an undo record: 0x81 in place of the timestamp's first byte,
//     a note that is a bitmap of places, and the cells at those.
//   - The same with a layer, from 1 to 4, in place of the oldest pin's first byte: Cells that were cold until a write changed them,
//     with the timestamp from which they were. They are like an undo record, after 0x82. After 0x83, they are all but the bitmap's.
//   - Either of those on the common shelf, from version 6: A pointer to such a value, which package runs describes. Its first byte is 0xfe.
//   - h, the common shelf (12), newest pin (8), oldest pin (8): A mark that the bucket waits for a sweep.
//   - i, epoch (4), row key, digest of the request: The outcome of a transaction that may be repeated, once in each of its tables.
//     Kept for 12 to 24 minutes of the cluster's time. Format 3 kept those of undated requests for a day, and set the epoch's
//     highest bit for them.
//   - m, then d or h: The result of each admin's change, by its request's id, and when each name, of a column too, was last created
//     and deleted.
//   - m, then m, pin (8), a recipe's id (16): The sections of a measurement, while an active export has it.
//   - m, then l, a load's id: A mark that the load has finished.
//   - m, then j, coordinator (4), serial (8): The verdict on an attempt that a fault has interrupted. Kept until every range has
//     said that it will never need it, which is after about 15 minutes if none is down.
//   - m, then v, place (2): The name of one of the last 4,096 snapshots of schedules that ended early by no request. Only these keep
//     their reason, and an earlier one answers as if its lease had run out.
//   - m, then e, n, s or c: The meta group's ended exports, ended snapshots, sections of each instant, and counts of partners'
//     exports.
//   - o, range id (8): The record with which a replica of a new table, or of a new cluster's meta group, began. The log is replayed
//     from it if a bad block has the only later state.
//   - p, pin (8), row key: A run of pieces from that key on, each with its span and totals. A pin writes one run for the range, and
//     a split divides it.
//   - s, zero (1): A mark that lost states are being restored, so that the next start finishes that.
//   - s, range id (8): A replica's id, applied index and term (8 each), then its state. An observer's id is just its node's.
//   - s, range id (8), !: A log index (8), while the replica's releases up to there are in the store and its other writes wait for
//     room. After a crash, the replica is not scanned or copied until it has applied that far.
//   - s, range id (8), #, a number from 1 (4): The next 256 KiB of a state that is longer than that, as it is while large
//     transactions are prepared.
//   - s, range id (8), +: The part of a range's state that writes do not change: its ready pins, and the buckets that cannot grow.
//     It is rewritten only when the pins change.
//   - t, the rest of any key of s: The same value, in case that one is in a bad block. From version 5.
//   - x, range id (8): The id of a replica that was removed.
//   - z, random text: The length of a key (4), that key and another, between which erased values wait for a compaction. From version 5.
//
// A shelf is the key prefix under which buckets are stored. All ranges share the common shelf: the meta group's id (8) and zero (4).
// Disk formats 2 and 3 put some buckets on a shelf of the range's own: zero (8), the newest pin (8), the range's id (8) and its
// count of splits (4). Shelves of format 1 have only the last two of those. A split moves no row or history. Each half keeps the
// buckets in which it has a version, with its share of their bytes. It measures up to two segments' worth of history for that, and
// shares out the rest as the halves share the current rows. The left half goes on owning its shelves unless the right half has a
// version on one.
//
// When releases come too quickly for a deletion each, they only mark their buckets. The node then sweeps those, deleting whatever no
// replica's saved state lists, so a replica that lags keeps only its own part.
//
// The store's folder has these files besides Pebble's. The name of the empty file synced-M-N says that manifest M has been synced up
// to byte N. A file whose name ends in .sst.rewritten replaces one with a bad block at the next start. The folder runs has the values that pointers stand for. The folder import is emptied
// at each start. The folder before-salvage links to the store's files as they were before a lost state was restored, while some
// replica is still missing. A later loss makes before-salvage-2, and so on. The file outdated in each lists, as a Go gob, the keys
// that a replica has had since. A recovery takes each row as a replica last had it. The file marks has the payload of a record of the
// Raft log that holds only marks, and then its CRC-32C (4). It is kept from version 5.
