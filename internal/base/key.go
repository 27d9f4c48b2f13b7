package base

import "encoding/binary"

// Key is a row's place in the cluster's one key order: the table's id in four
// big-endian bytes, then the encoded primary key.
type Key string

const tablePrefixLen = 4

// RowKey returns the key of the row with the given encoded primary key.
func RowKey(table TableID, primaryKey []byte) Key {
	var prefix [tablePrefixLen]byte
	binary.BigEndian.PutUint32(prefix[:], uint32(table))
	return Key(string(prefix[:]) + string(primaryKey))
}

// Table returns the table that k belongs to.
func (k Key) Table() TableID { return TableID(binary.BigEndian.Uint32([]byte(k[:tablePrefixLen]))) }

// PrimaryKey returns k without its table prefix.
func (k Key) PrimaryKey() []byte { return []byte(k[tablePrefixLen:]) }

// Next returns the lowest key above k.
func (k Key) Next() Key { return k + "\x00" }

// Span is the keys from Start up to, but not including, End.
type Span struct {
	Start, End Key
}

// TableSpan returns all keys of a table.
func TableSpan(table TableID) Span { return Span{RowKey(table, nil), RowKey(table+1, nil)} }

// PrefixSpan returns the keys of a table that begin with some bytes.
func PrefixSpan(table TableID, prefix []byte) Span {
	start := RowKey(table, prefix)
	end := []byte(start)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	if len(end) < tablePrefixLen {
		return Span{start, TableSpan(table).End}
	}
	return Span{start, Key(end)}
}

// Empty reports whether no key lies in s.
func (s Span) Empty() bool { return s.Start >= s.End }

// Contains reports whether k lies in s.
func (s Span) Contains(k Key) bool { return s.Start <= k && k < s.End }

// Prefix returns what all the keys in s begin with.
func (s Span) Prefix() Key {
	n := 0
	for n < min(len(s.Start), len(s.End)) && s.Start[n] == s.End[n] {
		n++
	}
	return s.Start[:n]
}

// Overlaps reports whether some key lies in both spans.
func (s Span) Overlaps(o Span) bool { return s.Start < o.End && o.Start < s.End }
