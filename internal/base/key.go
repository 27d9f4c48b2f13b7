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

// Span is the keys from Start up to, but not including, End.
type Span struct {
	Start, End Key
}

// TableSpan returns all keys of a table.
func TableSpan(table TableID) Span { return Span{RowKey(table, nil), RowKey(table+1, nil)} }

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
