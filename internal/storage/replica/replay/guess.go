package replay

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/storage/recordsum"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// Guess returns all that the entries after a record write, up to the last, if whatever cannot be read is taken to be absent.
// It also returns the machine that they lead to, or nil if that failed on the way.
func (r Replayer) Guess(rec record.Record, last uint64, scratch *store.Buffer) (reached statemachine.Machine, written []recordsum.Candidate) {
	s := &guessingStore{Buffer: scratch}
	_ = contain.Call(func() error { // a machine that misses a record may panic, and what it has written until then is still of use
		machine, err := r.Open(r.Range, rec.State, s)
		for e := range r.EntriesAfter(rec) {
			if err != nil || e.Index > last {
				break
			}
			if command := wire.Command(&e); command != nil {
				machine.Apply(e.Term, command)
			}
		}
		if err == nil {
			reached = machine
		}
		return err
	})
	return reached, s.written
}

// FromFounding returns the replica's records as of an entry, if its log goes back to when it had none.
func (r Replayer) FromFounding(last uint64) []recordsum.Candidate {
	scratch := r.Store.NewBuffer()
	founding, _ := scratch.TryGet(record.FoundingKey(r.Range)) // it may be in a bad block too
	if founding == nil {
		return nil
	}
	scratch.DeleteRange("", "\xff")
	_, written := r.Guess(record.Decode(founding), last, scratch)
	for i, c := range written {
		written[i] = recordsum.Candidate{Key: c.Key, Value: scratch.Get(c.Key)}
	}
	return written
}

// surveyAfter is how many reads fail before all the bad blocks are looked for at once. Each takes milliseconds, since Pebble searches the block for a flipped bit.
const surveyAfter = 64

// guessingStore passes over bad blocks, and notes each write.
type guessingStore struct {
	*store.Buffer
	written  []recordsum.Candidate
	failures int
	// These are set by survey.
	hidden   []statemachine.Interval
	readable []string // in order
}

func (s *guessingStore) Get(key string) []byte {
	if slices.ContainsFunc(s.hidden, func(in statemachine.Interval) bool { return in.Start <= key && key < in.End }) {
		if _, found := slices.BinarySearch(s.readable, key); !found {
			value, _ := s.Cached(key)
			return value
		}
	}
	value, err := s.TryGet(key)
	if err != nil {
		s.failures++
		if s.failures == surveyAfter {
			s.survey()
		}
	}
	return value
}

// survey finds which of the meta group's records bad blocks hide.
func (s *guessingStore) survey() {
	for in := record.WholeSpace(statemachine.MetaSpace); in.Start < in.End; {
		page := s.Page(in, wire.PageBytes)
		in.Start, s.hidden, s.readable = page.Next, append(s.hidden, page.Tainted...), append(s.readable, page.Keys...)
	}
	s.hidden = statemachine.Union(s.hidden)
}

func (s *guessingStore) Scan(start, end string, yield func(key, value []byte) bool) {
	for start < end {
		page := s.Page(statemachine.Interval{Start: start, End: end}, wire.PageBytes)
		for i, key := range page.Keys {
			if !yield([]byte(key), page.Values[i]) {
				return
			}
		}
		start = page.Next
	}
}

func (s *guessingStore) Set(key string, value []byte) {
	s.written = append(s.written, recordsum.Candidate{Key: key, Value: value})
	s.Buffer.Set(key, value)
}

func (s *guessingStore) Patch(key string, value []byte, _ statemachine.Change) { s.Set(key, value) }

func (s *guessingStore) Delete(key string) { s.Set(key, nil) }
