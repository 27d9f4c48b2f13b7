package mend

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/peerview"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// view is one member's records. It is a [source] that knows nothing more once its node has failed to answer.
type view struct {
	snapshot.Snapshot
	node   base.NodeID
	reader *peerview.Reader
	lost   error
}

func (v *view) page(in statemachine.Interval) (e peerview.Excerpt, next string) {
	if v.lost != nil {
		return nothing{}.read(in), in.End
	}
	e, next, v.lost = v.reader.PageAround(v.node, in)
	return e, next
}

func (v *view) read(in statemachine.Interval) peerview.Excerpt {
	all := peerview.NewExcerpt()
	for in.Start < in.End {
		e, next := v.page(in)
		maps.Copy(all.Known, e.Known)
		maps.Copy(all.Unknown, e.Unknown)
		maps.Copy(all.Beneath, e.Beneath)
		maps.Copy(all.Patches, e.Patches)
		all.Holes, in.Start = append(all.Holes, e.Holes...), next
	}
	return all
}

func (v *view) get(key string) (value []byte, known bool) {
	if v.lost == nil {
		value, known, v.lost = v.reader.Get(v.node, key)
	}
	return value, known
}

// byProgress orders the views of one key. A split raises the generation, and begins a new log.
func byProgress(a, b *view) int {
	return cmp.Or(cmp.Compare(a.Descriptor.Generation, b.Descriptor.Generation), cmp.Compare(a.Record.Applied.Index, b.Record.Applied.Index))
}

// viewsOf returns the members' views of the ranges that hold a key, the earliest first. The replica's own is the first among its equals.
func (m *mending) viewsOf(key base.Key) (views []*view, unheard error) {
	views, failures := make([]*view, len(m.Nodes)), make([]error, len(m.Nodes))
	var opening sync.WaitGroup
	for i, node := range m.Nodes {
		views[i] = m.views[node]
		if views[i] != nil && views[i].Descriptor.Span.Contains(key) {
			continue
		}
		opening.Go(func() {
			s, reader, err := peerview.Open(m.host, node, m.Range, key, m.ID)
			views[i] = (&view{Snapshot: s, node: node, reader: reader})
			if err != nil {
				views[i], failures[i] = nil, fmt.Errorf("node %d: %w", node, err)
			}
		})
	}
	opening.Wait()
	views = slices.DeleteFunc(views, func(v *view) bool { return v == nil })
	for _, v := range views {
		if m.views[v.node] != v {
			m.views[v.node], m.releases = v, append(m.releases, v.reader.Hold(v.node))
		}
	}
	slices.SortStableFunc(views, byProgress)
	return views, errors.Join(failures...)
}

// lineage is what some views know of the records as of a later view.
type lineage struct {
	source
	// sinceOwn has the traces that lead there from the replica's own view. It is of use only if unbroken.
	sinceOwn []statemachine.Trace
	unbroken bool
}

// lineageOf brings what each view knows to the entry of the next, and so to that of the last.
func (m *mending) lineageOf(views []*view) lineage {
	l, last := lineage{source: nothing{}}, views[len(views)-1]
	for i, v := range views[:len(views)-1] {
		l.source = (either{v, l.source})
		if v.node == m.ID.Node() {
			l.sinceOwn, l.unbroken = nil, true
		}
		next := views[i+1]
		if v.Descriptor.ID == next.Descriptor.ID && v.Record.Applied == next.Record.Applied {
			continue
		}
		s := newTraced(l.source)
		// A machine may panic for want of a record.
		if contain.Call(func() error { return m.trace(s, v, next, last.Descriptor.Span.Start) }) != nil {
			l = lineage{source: nothing{}}
		} else {
			l.source, l.sinceOwn = s, append(l.sinceOwn, s.trace)
		}
	}
	return l
}

// isUnchanged reports whether all that an excerpt lacks is as it was in the replica's own view.
func (l lineage) isUnchanged(e peerview.Excerpt) bool {
	return l.unbroken && !slices.ContainsFunc(l.sinceOwn, func(t statemachine.Trace) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(e.Unknown)), t.IsTainted) ||
			slices.ContainsFunc(e.Holes, func(hole statemachine.Interval) bool { _, known := t.TaintedIn(hole); return !known })
	})
}

var errUntraceable = errors.New("the entries between two views cannot be followed")

// trace applies the entries between two views.
func (m *mending) trace(s *traced, from, to *view, key base.Key) error {
	id, at := from.Descriptor.ID, from.Record.Applied
	machine, err := m.Open(id, from.Record.State, s)
	tracer, traces := machine.(statemachine.Tracer)
	if err != nil || !traces {
		return errUntraceable
	}
	s.trace = tracer.Trace(key, s.stored)
	for entries := []raftpb.Entry(nil); id != to.Descriptor.ID || at.Index < to.Record.Applied.Index; {
		if len(entries) == 0 {
			entries = m.Committed(to.node, id, at)
			if len(entries) == 0 {
				return errUntraceable
			}
		}
		e := &entries[0]
		if command := wire.Command(e); command != nil && !s.trace.Apply(e.Term, command) {
			return errUntraceable
		}
		at, entries = (raftlog.Position{Index: e.Index, Term: e.Term}), entries[1:]
		if s.trace.Range() != id {
			id, at, entries = s.trace.Range(), record.Origin, nil
		}
	}
	goal, err := m.Open(id, to.Record.State, newTraced(nothing{}))
	if err != nil || at != to.Record.Applied {
		return errUntraceable
	}
	s.trace.End(goal, to.get)
	return nil
}
