// Package recordsum keeps a checksum of all of a machine's records in its state, and finds the records again from it.
//
// The sum is the exclusive or of a wide hash of each record. So among any versions that can be found, on whatever copy and of
// whatever age, linear algebra tells which ones the machine had. The reasons are in journal/restoring-the-meta-group.md.
package recordsum

import (
	"crypto/sha256"
	"crypto/sha3"
	"crypto/subtle"
	"slices"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Each record counts in one of the lanes, which are solved apart, since the work grows with the cube of their width.
const lanes, laneBytes = 32, 128

// Sum is the checksum of a set of records. It is nil for a machine that has yet to begin one.
type Sum []byte

// Machine is a [statemachine.Machine] that keeps a sum. It has one interval, and no other machine has records of that kind.
type Machine interface {
	statemachine.Machine
	RecordSum() Sum
}

// Of returns the sum of the records in an interval.
func Of(records statemachine.Scanner, in statemachine.Interval) Sum {
	sum := make(Sum, lanes*laneBytes)
	sum.toggleAll(records, in)
	return sum
}

func hash(key string, value []byte) (lane int, bits []byte) {
	ofKey, ofValue := sha256.Sum256([]byte(key)), sha256.Sum256(value)
	return int(ofKey[0]) % lanes, sha3.SumSHAKE128(slices.Concat(ofKey[:], ofValue[:]), laneBytes)
}

func (s Sum) lane(i int) []byte { return s[i*laneBytes : (i+1)*laneBytes] }

// toggle adds a record, or takes it out. A nil value is no record.
func (s Sum) toggle(key string, value []byte) {
	if value != nil {
		lane, bits := hash(key, value)
		subtle.XORBytes(s.lane(lane), s.lane(lane), bits)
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
