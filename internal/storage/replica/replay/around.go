package replay

import (
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// mostDoubts bounds the intervals that a replay casts doubt on. Beyond that, each covers several records.
const mostDoubts = 1024

// Touches returns the footprint of a command, given its reply, or nil if it has not been applied.
type Touches func(command []byte, reply statemachine.Reply) statemachine.Footprint

// Around applies the entries before an index, and does not stop at a bad block. The entries after that have been acknowledged like any others.
// A record that cannot be read counts as absent. That casts doubt on all that its command writes, and on all that depends on those in turn.
// Where the guess may have changed what a command did, its rows are [Unsure] until they are replaced, and it leaves no outcome.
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
	scratch, doubted := newLenientStore(m.unsaved), map[string]bool{}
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
			at := raftlog.Position{Index: e.Index, Term: e.Term}
			var reply statemachine.Reply
			if scratch.begin(); e.Index < stopAt {
				reply = m.apply(machine, &e, r.Tail)
				m.Reached = at
			}
			f := touches(wire.Command(&e), reply)
			if e.Index >= stopAt {
				scratch.doubt(f.Writes, at)
			}
			if e.Index >= stopAt || scratch.judge(f, at) || scratch.missed ||
				slices.ContainsFunc(f.Writes, func(w statemachine.Touch) bool { return w.Tests && doubted[w.Key] }) {
				for _, w := range f.Writes {
					doubted[w.Key] = true
				}
			}
		}
		m.States[0] = machine.AppendState(nil)
		return nil
	}) == nil
	m.unsure = scratch.end()
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(doubted)), 1+len(doubted)/mostDoubts) {
		m.doubts = append(m.doubts, statemachine.Interval{Start: keys[0], End: keys[len(keys)-1] + "\x00"})
	}
	return m, whole
}
