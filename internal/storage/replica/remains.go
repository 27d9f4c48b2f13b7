package replica

import (
	"iter"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// Remains is a replica as it would be once it had applied all of its log. A follower hears of a commit late, so its last entries
// are as likely as any to have been acknowledged. They are applied in memory, and the replica itself stays as it is.
type Remains struct {
	Descriptor base.Descriptor // from before those entries
	Reached    raftlog.Position
	// Stuck says that the next entry needs a record in a bad block. Those after it may depend on it, so they are left out too.
	Stuck bool
	// States has the replica's, and those of the ranges that it splits off.
	States [][]byte

	unsaved *store.Buffer
}

// Page returns the first of the records in an interval. They are right only for as long as the replica does not run.
func (m *Remains) Page(in statemachine.Interval) store.Page { return m.unsaved.Page(in, tileBytes) }

// Leftovers returns the first of the records in an interval that this node had before a [salvage] which left some replica missing. There may be none.
func (h *Host) Leftovers(in statemachine.Interval) (store.Page, error) {
	return h.Store.KeepsakePage(in, tileBytes)
}

// Remains returns nil if the replica has been removed.
func (r *Replica) Remains() *Remains {
	if r.Observes() { // it has no log from which to apply again what it has not saved
		r.Inspect(func(statemachine.Machine) { r.save() })
	}
	m := r.replaySaved()
	if r.host.Damaged {
		r.host.Store.Flush() // see [store.Buffer.Page]
	}
	return m
}

func (r *Replica) replaySaved() (m *Remains) {
	r.mu.Lock() // so that nothing is saved meanwhile
	defer r.mu.Unlock()
	for _, rec := range r.host.disk().Records(r.rangeID, r.rangeID+1) {
		if rec.ID != r.id {
			return nil
		}
		var blocked uint64
		if m, blocked = r.replay(rec, math.MaxUint64); blocked != 0 { // half of that entry has been applied
			m, _ = r.replay(rec, blocked)
			m.Stuck = true
		}
	}
	return m
}

// replay applies the log to a record, up to the entry before stopAt. If a bad block is in the way, it returns only the index of that entry.
func (r *Replica) replay(rec record.Record, stopAt uint64) (m *Remains, blocked uint64) {
	h := r.host
	m = &Remains{Reached: rec.Applied, unsaved: h.Store.NewBuffer()}
	defer m.unsaved.Discard()
	scratch := &hintedStore{Buffer: m.unsaved}
	open := func(id base.RangeID, state []byte) statemachine.Machine {
		machine, err := h.Open(id, state, scratch)
		if err != nil {
			h.Fail(err)
		}
		return machine
	}
	scratch.onBadBlock = func(error) { m.Stuck = true }
	machine := open(r.rangeID, rec.State)
	if m.Descriptor, m.States = machine.Descriptor(), [][]byte{rec.State}; m.Stuck {
		return m, 0
	}

	scratch.onBadBlock = unwind
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case badBlock:
			m, blocked = nil, m.Reached.Index+1
		default:
			panic(cause)
		}
	}()
	for e := range r.entriesAfter(rec) {
		if e.Index >= stopAt {
			break
		}
		if e.Type == raftpb.EntryNormal && len(e.Data) > proposalIDLen {
			if out := machine.Apply(e.Term, e.Data[proposalIDLen:]); out.Child != nil {
				m.States = append(m.States, out.Child.State)
			}
		}
		m.Reached = raftlog.Position{Index: e.Index, Term: e.Term}
	}
	m.States[0] = machine.AppendState(nil)
	return m, 0
}

// entriesAfter yields the entries of the log that follow a record, if the log goes on from there.
func (r *Replica) entriesAfter(rec record.Record) iter.Seq[raftpb.Entry] {
	return func(yield func(raftpb.Entry) bool) {
		if r.Observes() {
			return
		}
		log := r.host.Log.Group(r.rangeID)
		if term, err := log.Term(rec.Applied.Index); err != nil || term != rec.Applied.Term || log.Replica() != rec.ID {
			return
		}
		last, _ := log.LastIndex()
		for next := rec.Applied.Index + 1; next <= last; {
			entries, _ := r.entries(log, next, min(next+sliceEntries, last+1), sliceBytes) // there are none if a new leader has just cut the log
			if len(entries) == 0 || slices.ContainsFunc(entries, func(e raftpb.Entry) bool { return !yield(e) }) {
				return
			}
			next += uint64(len(entries))
		}
	}
}
