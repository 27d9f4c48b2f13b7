// Package replay applies a replica's log to its saved state in memory, committed or not, and leaves the replica as it is.
// That shows what a recovery can still get from it, and which versions a record in a bad block may have had.
package replay

import (
	"iter"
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
)

// Replayer replays the log of one replica.
type Replayer struct {
	Range base.RangeID
	Store *store.Store
	// Open restores a state machine.
	Open func(id base.RangeID, state []byte, store statemachine.Store) (statemachine.Machine, error)
	// EntriesAfter yields the entries that follow a record, if the log goes on from there.
	EntriesAfter func(record.Record) iter.Seq[raftpb.Entry]
	// SplitEntries, if it is set, yields the log of a range that an entry splits off. Such a range has no replica of its own until its node has run again.
	SplitEntries func(base.RangeID) iter.Seq[raftpb.Entry]
	// Tail, unless it is zero, is the first entry that is not known to be committed.
	Tail uint64
	// SplitTail, if it is set, returns the same for a range that an entry splits off.
	SplitTail func(base.RangeID) uint64
	// LogStart, unless it is zero, is the entry after which the log begins.
	LogStart raftlog.Position
	// Fail is called when the node must not go on. It must not return.
	Fail func(error)
}

// Result is a replica as it would be once it had applied all of its log. A follower hears of a commit late, so its last entries
// are as likely as any to have been acknowledged. They are applied in memory, and the replica itself stays as it is.
type Result struct {
	Descriptor base.Descriptor // from before those entries
	Reached    raftlog.Position
	// Stuck says that an entry needs a record in a bad block, so that the replica itself can go no further.
	Stuck bool
	// States has the replica's, and those of the ranges that it splits off.
	States [][]byte
	// Committed is the replica's state before its [Replayer.Tail], and Tail is what the commands from there on did.
	// Both are nil if there are no such commands.
	Committed []byte
	Tail      []statemachine.Applied
	// Parts has, after [Replayer.Around], the ranges that split off and have entries of their own. States has them as they were at the split.
	Parts []*Result

	unsaved  *store.Buffer
	children []base.RangeID // of the later States
	history  history
	*certainty
}

// Page returns the first of the records in an interval. They are right only for as long as the replica does not run.
func (m *Result) Page(in statemachine.Interval) store.Page {
	page := m.unsaved.Page(in, wire.PageBytes)
	for _, taint := range m.taints {
		taint = (statemachine.Interval{Start: max(taint.Start, in.Start), End: min(taint.End, page.Next)})
		if taint.Start < taint.End {
			page.Tainted = append(page.Tainted, taint)
		}
	}
	return page
}

// WithParts returns the replica, and then its Parts.
func (m *Result) WithParts() []*Result { return append([]*Result{m}, m.Parts...) }

// LastStates is States with the Parts as their own entries leave them.
func (m *Result) LastStates() (states [][]byte) {
	for _, part := range m.WithParts() {
		for i, state := range part.States {
			if i == 0 || !slices.ContainsFunc(m.Parts, func(p *Result) bool { return p.Descriptor.ID == part.children[i-1] }) {
				states = append(states, state)
			}
		}
	}
	return states
}

// Store returns the records, for opening the states. It tells onBadBlock of each that cannot be read.
func (m *Result) Store(onBadBlock func(error)) statemachine.Store {
	return &machinestore.Store{Buffer: m.unsaved, OnBadBlock: onBadBlock}
}

// All applies the log to a record, to its end or to the first entry that needs a bad block.
func (r Replayer) All(rec record.Record) *Result { return r.before(rec, math.MaxUint64) }

func (r Replayer) before(rec record.Record, end uint64) *Result {
	m, blocked := r.until(rec, end)
	if blocked != 0 { // half of that entry has been applied
		m, _ = r.until(rec, blocked)
		m.Stuck = true
	}
	return m
}

// until applies the log to a record, up to the entry before stopAt. If a bad block is in the way, it returns only the index of that entry.
func (r Replayer) until(rec record.Record, stopAt uint64) (m *Result, blocked uint64) {
	m = &Result{Reached: rec.Applied, unsaved: r.Store.NewBuffer(), certainty: &certainty{}}
	defer m.unsaved.Discard()
	scratch := &machinestore.Store{Buffer: m.unsaved}
	open := func(id base.RangeID, state []byte) statemachine.Machine {
		machine, err := r.Open(id, state, scratch)
		if err != nil {
			r.Fail(err)
		}
		return machine
	}
	scratch.OnBadBlock = func(error) { m.Stuck = true }
	machine := open(r.Range, rec.State)
	m.Descriptor, m.States = machine.Descriptor(), [][]byte{rec.State}
	if m.Stuck {
		return m, 0
	}

	scratch.OnBadBlock = machinestore.Unwind
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case machinestore.BadBlock:
			m, blocked = nil, m.Reached.Index+1
		default:
			panic(cause)
		}
	}()
	for e := range r.EntriesAfter(rec) {
		if e.Index >= stopAt {
			break
		}
		m.apply(machine, &e, r.Tail)
		m.Reached = raftlog.Position{Index: e.Index, Term: e.Term}
	}
	m.States[0] = machine.AppendState(nil)
	for i := 1; i < len(m.States) && r.SplitEntries != nil && stopAt == math.MaxUint64; i++ {
		child := open(r.Range, m.States[i])
		for e := range r.SplitEntries(child.Descriptor().ID) {
			m.apply(child, &e, 0)
		}
		m.States[i] = child.AppendState(nil)
	}
	return m, 0
}

func (m *Result) apply(machine statemachine.Machine, e *raftpb.Entry, tail uint64) {
	command, inTail := wire.Command(e), tail != 0 && e.Index >= tail
	if command == nil {
		return
	}
	if inTail && m.Committed == nil {
		m.Committed = machine.AppendState(nil)
	}
	out := machine.Apply(e.Term, command)
	if out.Child != nil {
		m.States, m.children = append(m.States, out.Child.State), append(m.children, out.Child.Descriptor.ID)
	}
	if inTail {
		m.Tail = append(m.Tail, statemachine.Applied{Command: command, Reply: out.Reply})
	}
}
