package replay

import (
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/machinestore"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// mostDoubts bounds the intervals that a replay casts doubt on. Beyond that, each covers several records.
const mostDoubts = 1024

// Touches returns the records that a command writes, and whether what it does depends on what they were.
type Touches func(command []byte) (keys []string, depends bool)

// Around applies the entries before an index, and does not stop at a bad block. The entries after that have been acknowledged like any others.
// A record that cannot be read counts as absent. That casts doubt on all that its command writes, and on all that depends on those in turn.
func (r Replayer) Around(rec record.Record, end uint64, touches Touches) *Result {
	strict := r.before(rec, end)
	if !strict.Stuck {
		return strict
	}
	m, whole := r.around(rec, end, end, touches)
	if !whole { // the machine could not do without a record, and has applied half of an entry
		m, whole = r.around(rec, m.Reached.Index+1, end, touches)
	}
	if !whole {
		strict.doubts = []statemachine.Interval{record.WholeSpace(statemachine.RowSpace)}
		return strict
	}
	return m
}

// around applies the entries before stopAt, and casts doubt on what those from there to end write. It reports false if the machine panics.
func (r Replayer) around(rec record.Record, stopAt, end uint64, touches Touches) (m *Result, whole bool) {
	m = &Result{Reached: rec.Applied, Stuck: true, States: [][]byte{nil}, unsaved: r.Store.NewBuffer()}
	defer m.unsaved.Discard()
	scratch, doubted := &lenientStore{Store: &machinestore.Store{Buffer: m.unsaved, OnBadBlock: func(error) {}}}, map[string]bool{}
	whole = contain.Call(func() error {
		machine, err := r.Open(r.Range, rec.State, scratch)
		if err != nil {
			return err
		}
		m.Descriptor = machine.Descriptor()
		for e := range r.EntriesAfter(rec) {
			if e.Index >= end {
				break
			}
			if scratch.missed = false; e.Index < stopAt {
				m.apply(machine, &e, r.Tail)
				m.Reached = raftlog.Position{Index: e.Index, Term: e.Term}
			}
			keys, depends := touches(wire.Command(&e))
			if e.Index >= stopAt || scratch.missed || depends && slices.ContainsFunc(keys, func(key string) bool { return doubted[key] || scratch.unread[key] }) {
				for _, key := range keys {
					doubted[key] = true
				}
			}
		}
		m.States[0] = machine.AppendState(nil)
		return nil
	}) == nil
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(doubted)), 1+len(doubted)/mostDoubts) {
		m.doubts = append(m.doubts, statemachine.Interval{Start: keys[0], End: keys[len(keys)-1] + "\x00"})
	}
	return m, whole
}

// lenientStore notes the records that it cannot read.
type lenientStore struct {
	*machinestore.Store
	missed bool
	unread map[string]bool
}

func (s *lenientStore) Get(key string) []byte {
	value, err := s.TryGet(key)
	if err != nil {
		if s.missed = true; s.unread == nil {
			s.unread = map[string]bool{}
		}
		s.unread[key] = true
	}
	return value
}
