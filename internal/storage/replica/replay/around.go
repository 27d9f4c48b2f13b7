package replay

import (
	"iter"
	"maps"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/machinestore"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// mostTaints bounds the intervals that a replay taints. Beyond that, each covers several records.
const mostTaints = 1024

// Around applies the entries before an index, and does not stop at a bad block. The entries after that have been acknowledged like any others.
// The rows that depend on what it cannot read are [Unsure].
func (r Replayer) Around(rec record.Record, end uint64, guessing statemachine.Guessing) *Result {
	own := r
	own.SplitEntries = nil
	m := own.before(rec, end)
	if m.Stuck || len(m.States) > 1 {
		d := detour{Replayer: r, guessing: guessing, stops: map[base.RangeID]uint64{}}
		m = d.run(m, rec, end)
	}
	from := rec
	if r.LogStart.Index != 0 && r.LogStart.Index < rec.Applied.Index {
		from.Applied = r.LogStart
	}
	m.history = historyOf(from.Applied, entriesBefore(r.EntriesAfter(from), m.Reached.Index+1), guessing)
	for _, part := range m.WithParts() {
		for key := range m.history.last { // a part may hold prepared writes from before its own log
			part.history.last[key] += 0
		}
		for _, key := range m.beyond {
			if _, unsure := m.unsure[key]; unsure {
				part.history.last[key] = math.MaxUint64
			}
		}
	}
	return m
}

func entriesBefore(entries iter.Seq[raftpb.Entry], end uint64) iter.Seq[raftpb.Entry] {
	return func(yield func(raftpb.Entry) bool) {
		for e := range entries {
			if e.Index >= end || !yield(e) {
				return
			}
		}
	}
}

// damagedStore implements [statemachine.DamagedStore].
type damagedStore struct {
	*machinestore.Store
	saved *store.Store
}

func (s damagedStore) Saved(in statemachine.Interval) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		saved := s.saved.NewBuffer()
		defer saved.Discard()
		for rest := in; rest.Start < rest.End; {
			page := saved.Page(rest, wire.PageBytes)
			for _, key := range page.Keys { // a page also has the versions that lie beneath a bad block
				if value, _ := saved.TryGet(key); value != nil && !yield(value) {
					return
				}
			}
			rest.Start = page.Next
		}
	}
}

// detour is a replay by guessers.
type detour struct {
	Replayer
	guessing statemachine.Guessing
	stops    map[base.RangeID]uint64 // the first entry that each range's guesser cannot apply
}

// run begins again whenever a guesser panics, since that has applied half of an entry. strict is the replay that stops at a bad block.
func (d detour) run(strict *Result, rec record.Record, end uint64) *Result {
	for {
		m := &Result{Descriptor: strict.Descriptor, Reached: rec.Applied, Stuck: strict.Stuck, unsaved: d.Store.NewBuffer(), certainty: &certainty{}}
		stops := len(d.stops)
		err := contain.Call(func() error {
			defer m.unsaved.Discard()
			scratch := damagedStore{&machinestore.Store{Buffer: m.unsaved, OnBadBlock: func(error) {}}, d.Store}
			open := func(commands statemachine.Commands) (statemachine.Guesser, error) {
				return d.guessing.Open(rec.State, scratch, commands)
			}
			return d.follow(m, open, slices.Collect(entriesBefore(d.EntriesAfter(rec), end)), d.Tail)
		})
		switch {
		case err == nil:
			for keys := range slices.Chunk(slices.Sorted(maps.Keys(m.unsure)), 1+len(m.unsure)/mostTaints) {
				m.taints = append(m.taints, statemachine.Interval{Start: keys[0], End: keys[len(keys)-1] + "\x00"})
			}
			return m
		case len(d.stops) == stops:
			strict.taints = []statemachine.Interval{record.WholeSpace(statemachine.RowSpace)}
			return strict
		}
	}
}

// follow applies one range's entries, and then those of the ranges that they split off.
func (d detour) follow(m *Result, open func(statemachine.Commands) (statemachine.Guesser, error), entries []raftpb.Entry, tail uint64) error {
	guesser, err := open(d.commands(m.Descriptor.ID, entries))
	if err != nil {
		return err
	}
	m.Descriptor, m.States = guesser.Descriptor(), [][]byte{nil}
	d.applyAll(m, guesser, entries, tail)
	m.States[0] = guesser.End()
	for i, id := range m.children {
		part := &Result{Descriptor: base.Descriptor{ID: id}, Reached: record.Origin, Stuck: m.Stuck, unsaved: m.unsaved, certainty: m.certainty}
		entries, tail := d.splitLog(id)
		open := func(commands statemachine.Commands) (statemachine.Guesser, error) {
			return guesser.Child(m.States[1+i], commands)
		}
		if err := d.follow(part, open, entries, tail); err != nil {
			return err
		}
		if len(entries) == 0 {
			m.States[1+i] = part.States[0]
			continue
		}
		part.history = historyOf(record.Origin, slices.Values(entries), d.guessing)
		m.Parts, part.Parts = slices.Concat(m.Parts, []*Result{part}, part.Parts), nil
	}
	m.unsure = guesser.Unsure()
	return nil
}

func (d detour) splitLog(id base.RangeID) (_ []raftpb.Entry, tail uint64) {
	if d.SplitEntries == nil {
		return nil, 0
	}
	if d.SplitTail != nil {
		tail = d.SplitTail(id)
	}
	return slices.Collect(d.SplitEntries(id)), tail
}

// applyAll leaves a stop behind if the guesser panics.
func (d detour) applyAll(m *Result, guesser statemachine.Guesser, entries []raftpb.Entry, tail uint64) {
	id := m.Descriptor.ID
	stop, stops := d.stops[id]
	if !stops {
		stop = math.MaxUint64
	}
	for _, e := range entries {
		m.Reached = (raftlog.Position{Index: e.Index, Term: e.Term})
		if e.Index >= stop {
			d.skip(m, guesser, e)
			continue
		}
		if !stops {
			d.stops[id] = e.Index
		}
		m.apply(guesser, &e, tail)
	}
	if !stops {
		delete(d.stops, id)
	}
}

// commands yields those of some entries of a range, and then all those of the ranges that they may split off, and of theirs in turn.
func (d detour) commands(of base.RangeID, entries []raftpb.Entry) statemachine.Commands {
	return func(yield func(base.RangeID, []byte) bool) {
		for i, ids, log := 0, []base.RangeID{of}, entries; i < len(ids); i++ {
			if i > 0 {
				log, _ = d.splitLog(ids[i])
			}
			for _, e := range log {
				command := wire.Command(&e)
				if command != nil && !yield(ids[i], command) {
					return
				}
				if child := d.guessing.SplitsOff(command); child != 0 && !slices.Contains(ids, child) {
					ids = append(ids, child)
				}
			}
		}
	}
}

func (d detour) skip(m *Result, guesser statemachine.Guesser, e raftpb.Entry) {
	for id, command := range d.commands(m.Descriptor.ID, []raftpb.Entry{e}) {
		guesser.Skip(command)
		if id != m.Descriptor.ID {
			m.beyond = append(m.beyond, d.guessing.Rows(command)...)
		}
	}
}
