package wire

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"
)

// NewHint returns a hint, which is a record as it stood before some committed command. It travels as an entry with that command's index:
//
//	the key's length (a varint), the key, the value (nothing if there was no record)
func NewHint(index uint64, key string, value []byte) raftpb.Entry {
	data := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen16+len(key)+len(value)), uint64(len(key)))
	return raftpb.Entry{Index: index, Data: append(append(data, key...), value...)}
}

// HintedValue returns the value in a hint, if the hint is about key.
func HintedValue(hint []byte, key string) (value []byte, ok bool) {
	length, n := binary.Uvarint(hint)
	if n <= 0 || length != uint64(len(key)) || len(hint) < n+len(key) || string(hint[n:n+len(key)]) != key {
		return nil, false
	}
	value = hint[n+len(key):]
	if len(value) == 0 {
		return nil, true
	}
	return value, true
}

// ProposalIDLen is the length of the id that precedes each command in the log.
const ProposalIDLen = 8

// Command returns the command in an entry, or nil if it has none for a machine.
func Command(e *raftpb.Entry) []byte {
	if e.Type != raftpb.EntryNormal || len(e.Data) <= ProposalIDLen {
		return nil
	}
	return e.Data[ProposalIDLen:]
}

// EntryOverhead is the size of a raftpb.Entry without its data.
const EntryOverhead = 48

// DataBytes adds up the data of some entries.
func DataBytes(entries []raftpb.Entry) (bytes int64) {
	for i := range entries {
		bytes += int64(len(entries[i].Data))
	}
	return bytes
}
