// Package recordsum keeps a checksum of all of a machine's records in its state, and finds the records again from it.
//
// The sum lists a fingerprint of each record. So among any versions that can be found, on whatever copy and of
// whatever age, it tells which ones the machine had. The reasons are in journal/restoring-the-meta-group.md.
package recordsum

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"slices"
	"sort"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A record's digest begins with the number of its lane, and then its fingerprint. There are lanes so that an insertion moves little.
const lanes, printBytes = 256, 8

type digest [sha256.Size]byte

// Sum is the checksum of a set of records: the sorted fingerprints of each lane, and last the exclusive or of
// the whole digests, which tells if a fingerprint has matched by chance. It is nil for a machine that has yet to begin one.
type Sum [][]byte

func empty() Sum { return append(make(Sum, lanes), make([]byte, sha256.Size)) }

// Equal reports whether two sums are of the same records.
func (s Sum) Equal(other Sum) bool { return slices.EqualFunc(s, other, bytes.Equal) }

// Machine is a [statemachine.Machine] that keeps a sum. It has one interval, and no other machine has records of that kind.
type Machine interface {
	statemachine.Machine
	RecordSum() Sum
}

// Of returns the sum of the records in an interval.
func Of(records statemachine.Scanner, in statemachine.Interval) Sum {
	sum := empty()
	sum.toggleAll(records, in)
	return sum
}

func hash(key string, value []byte) digest {
	ofValue := sha256.Sum256(value)
	return sha256.Sum256(append(ofValue[:], key...))
}

func (d *digest) fingerprint() []byte { return d[1 : 1+printBytes] }

// find returns the offset of a record's fingerprint in its lane, or where it would go.
func (s Sum) find(d digest) (offset int, listed bool) {
	lane := s[d[0]]
	i, listed := sort.Find(len(lane)/printBytes, func(i int) int { return bytes.Compare(d.fingerprint(), lane[i*printBytes:][:printBytes]) })
	return i * printBytes, listed
}

// toggle adds a record, or takes it out. A nil value is no record.
func (s Sum) toggle(key string, value []byte) {
	if value == nil {
		return
	}
	d := hash(key, value)
	subtle.XORBytes(s[lanes], s[lanes], d[:])
	if at, listed := s.find(d); listed {
		s[d[0]] = slices.Delete(s[d[0]], at, at+printBytes)
	} else {
		s[d[0]] = slices.Insert(s[d[0]], at, d.fingerprint()...)
	}
}

func (s Sum) toggleAll(records statemachine.Scanner, in statemachine.Interval) {
	records.Scan(in.Start, in.End, func(key, value []byte) bool { s.toggle(string(key), value); return true })
}

// Store keeps a machine's sum up to date with its writes, and so reads each record that they replace.
type Store struct {
	statemachine.Store
	Machine Machine
}

// Set implements [statemachine.Store].
func (s Store) Set(key string, value []byte) {
	s.replace(key, value)
	s.Store.Set(key, value)
}

// Delete implements [statemachine.Store].
func (s Store) Delete(key string) {
	s.replace(key, nil)
	s.Store.Delete(key)
}

// DeleteRange implements [statemachine.Store].
func (s Store) DeleteRange(start, end string) {
	if sum := s.Machine.RecordSum(); sum != nil {
		sum.toggleAll(s, statemachine.Interval{Start: start, End: end})
	}
	s.Store.DeleteRange(start, end)
}

func (s Store) replace(key string, value []byte) {
	if sum := s.Machine.RecordSum(); sum != nil {
		sum.toggle(key, s.Get(key))
		sum.toggle(key, value)
	}
}
