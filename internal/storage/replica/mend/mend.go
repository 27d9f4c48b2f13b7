// Package mend turns a replica's records into those of the member that has come furthest, although all members may have bad blocks.
//
// What that member cannot read comes from the others, this replica among them. Their records are of earlier entries, so the log
// in between is traced: that says which have not changed, and makes others again. A record is taken only if it is certain.
//
// It finds only what differs, which can be committed as one batch. An ordinary snapshot would first erase
// the replica, which may have the only readable copy of some rows, or the only vote.
package mend

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/peerview"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// Tries that have failed are repeated after pauses that grow from FirstPause to LongestPause.
const (
	FirstPause   = 50 * time.Millisecond
	LongestPause = 5 * time.Second
	// UnreadablePause follows a try that has met a peer's bad block, since each try reads the range up to there.
	UnreadablePause = time.Minute
)

var (
	errNoMember  = errors.New("its range no longer has this replica")
	errNoGain    = errors.New("it has nothing that this replica lacks")
	errWrongSums = errors.New("the records that were put together do not have the sums in its state")
)

// Stalled is a replica that applies nothing, since a bad block is in its way.
type Stalled struct {
	Range     base.RangeID
	ID        base.ReplicaID
	Span      base.Span
	Intervals []statemachine.Interval
	Records   *store.View
	Index     uint64        // the entry that the records are as of
	Again     bool          // it has been mended to that entry before
	Nodes     []base.NodeID // of the members to ask, its own first
	// Open restores a state machine.
	Open func(id base.RangeID, state []byte, store statemachine.Store) (statemachine.Machine, error)
	// Committed returns some committed entries of a range that follow a position, from a node's log or from the one here. There may be none.
	Committed func(node base.NodeID, id base.RangeID, after raftlog.Position) []raftpb.Entry
}

// mending is the work of one call.
type mending struct {
	Stalled
	host     peerview.Host
	views    map[base.NodeID]*view // the last of each
	releases []func()
}

// From adds to a buffer what mends a stalled replica, and returns the ranges that take its place. If the range has split since, those are all of its parts.
//
// A record that no member can read stays in its bad block, provided that it has not changed. So it holds up only the commands that need it.
func From(host peerview.Host, own Stalled, changes *store.Buffer) (parts []snapshot.Snapshot, _ error) {
	m, old := &mending{Stalled: own, host: host, views: map[base.NodeID]*view{}}, own.Intervals
	defer func() {
		for _, release := range m.releases {
			release()
		}
	}()
	all := newPatch()
	for key := own.Span.Start; parts == nil || key < own.Span.End; key = parts[len(parts)-1].Descriptor.Span.End {
		part, p, err := m.takePart(key)
		if err != nil {
			return nil, err
		}
		maps.Copy(all.written, p.written)
		parts, old, all.cleared = append(parts, part), statemachine.Without(old, part.Intervals), append(all.cleared, p.cleared...)
	}
	all.cleared = append(all.cleared, old...)
	all.addTo(changes)
	return slices.DeleteFunc(parts, func(part snapshot.Snapshot) bool { return !m.isIn(part.Descriptor) }), nil
}

func (m *mending) isIn(d base.Descriptor) bool {
	member, _ := d.On(m.ID.Node())
	return member.ID == m.ID
}

// takePart returns the range that starts at a key, as of the latest view that can be completed. It has no intervals if it has left this node.
func (m *mending) takePart(key base.Key) (snapshot.Snapshot, *patch, error) {
	views, failures := m.viewsOf(key)
	for i, v := range slices.Backward(views) {
		err := errNoMember
		switch d, first := v.Descriptor, key == m.Span.Start; {
		case d.Span.Start != key || first != (d.ID == m.Range) || first && v.Record.Applied.Index < m.Index:
			continue
		case !m.isIn(d) && !first:
			return snapshot.Snapshot{Descriptor: d}, newPatch(), nil
		case m.isIn(d):
			t := &taking{mending: m, patch: newPatch(), goal: v, gained: !first || v.Record.Applied.Index > m.Index}
			t.upToGoal, t.earlier = views[:i+1], sync.OnceValue(func() lineage { return m.lineageOf(views[:i+1]) })
			if err = t.run(); err == nil {
				return v.Snapshot, t.patch, nil
			}
		}
		failures = errors.Join(failures, fmt.Errorf("node %d: %w", v.node, err))
	}
	return snapshot.Snapshot{}, nil, errors.Join(errors.New("no member that has come as far can supply what it lacks"), failures)
}

// taking makes the patch that leads to one view.
type taking struct {
	*mending
	*patch
	goal     *view
	upToGoal []*view
	earlier  func() lineage
	gained   bool   // the replica will have come further, or be able to read more
	lacks    string // a key that stays in its bad block, if any
}

func (t *taking) run() error {
	audits := func(statemachine.Interval) []statemachine.Audit { return nil }
	if t.Range != base.MetaRange {
		machine, err := t.Open(t.goal.Descriptor.ID, t.goal.Record.State, newTraced(nothing{}))
		if err != nil {
			return err
		} else if auditor, ok := machine.(statemachine.Auditor); ok {
			audits = auditor.Audits
		}
	}
	for _, in := range t.goal.Intervals {
		for _, audit := range audits(in) {
			if err := t.take(audit, in.End, t.goal.read(audit.Interval)); err != nil {
				return err
			}
			in.Start = audit.End
		}
		for in.Start < in.End {
			e, next := t.goal.page(in)
			if err := t.take(statemachine.Audit{Interval: statemachine.Interval{Start: in.Start, End: next}}, in.End, e); err != nil {
				return err
			}
			in.Start = next
		}
	}
	if !t.gained && t.lacks != "" {
		return fmt.Errorf("%w, at the key %q", peerview.ErrUnreadable, t.lacks)
	}
	// A read may have failed only once, or at a block that hides nothing. So one mending is worth a try even if it adds no record.
	if !t.gained && t.Again {
		return errNoGain
	}
	return nil
}

// take adds a part of an interval that goes on to end, given what the goal can read of it.
func (t *taking) take(part statemachine.Audit, end string, e peerview.Excerpt) (err error) {
	if t.goal.lost == nil && !e.IsWhole() {
		e, err = t.complete(part, e)
	}
	switch {
	case t.goal.lost != nil || err != nil:
		return errors.Join(t.goal.lost, err)
	case e.IsWhole() && t.compare(t.Records, part.Interval, end, e.Known):
		return nil
	case !e.IsWhole() && !t.earlier().isUnchanged(e):
		return fmt.Errorf("%w, at the key %q", peerview.ErrUnreadable, lacking(e)[0].Start)
	}
	own := peerview.NewExcerpt()
	if v := t.views[t.ID.Node()]; v != nil {
		own = v.read(part.Interval)
		if v.lost != nil {
			return v.lost
		}
	}
	t.gained = t.gained || knowsMore(e, own)
	if e.IsWhole() {
		t.cover(part.Interval, e.Known)
	} else {
		t.lacks = lacking(e)[0].Start
		t.coverAround(own, e)
	}
	return nil
}

// complete adds to the goal's excerpt all that can be found out.
func (t *taking) complete(part statemachine.Audit, e peerview.Excerpt) (peerview.Excerpt, error) {
	e = fill(e, t.earlier())
	for key := range e.Unknown {
		if value, known := (either{t.goal, t.earlier()}).get(key); known {
			e.Known[key] = value
			delete(e.Unknown, key)
		}
	}
	switch {
	case part.Passes == nil:
	case part.Passes(valuesOf(e.Known)):
		e.Unknown, e.Holes = nil, nil // they are all certain, so their number shows that there is no other
	case e.IsWhole() && !part.Bound:
		return e, errWrongSums
	case part.Proves != nil:
		return t.guess(part, e), nil
	}
	return e, nil
}

func knowsMore(e, than peerview.Excerpt) bool {
	for key, value := range e.Known {
		if value != nil && than.Known[key] == nil {
			return true
		}
	}
	return len(statemachine.Without(than.Holes, lacking(e))) > 0
}
