package control

import (
	"context"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/placement"
)

// site is where a range that splits off no other is to begin.
type site struct {
	holders   []base.NodeID
	demoted   []base.NodeID // those of them that begin without a vote
	short     []base.NodeID // those of them that are short of disk
	observers base.Observers
}

// siteFor places one more range of a table, which is zero for a new one.
func (l *Leader) siteFor(table base.TableID) (at site, _ *base.Error) {
	s := l.situation()
	s.storage = slices.DeleteFunc(s.storage, func(n meta.Node) bool { return n.Lost })
	l.mu.Lock()
	nodes, ranges, _ := l.forPlanner(s)
	sets, exportNodes, short := l.sets, l.exporters(s), map[base.NodeID]bool{}
	for id, r := range l.nodes {
		short[id] = PressureOf(r.load) >= NoNewPins
	}
	l.mu.Unlock()
	for _, r := range s.awaited {
		ranges = append(ranges, placement.Range{Descriptor: r.Descriptor, Leader: r.Descriptor.Replicas[0].ID.Node()})
	}
	if table == 0 {
		at.holders = placement.First(nodes, ranges, s.replicas)
	} else {
		at.holders, at.observers = placement.Fresh(sets, nodes, ranges, table, s.replicas), placement.FreshObservers(exportNodes, ranges, table)
	}
	for _, n := range nodes {
		if n.Silent && slices.Contains(at.holders, n.ID) { // Fresh leaves a majority that is up
			at.demoted = append(at.demoted, n.ID)
		}
	}
	if group := l.replica.Descriptor(); group.Voters() == 1 { // the cluster needs no other node for now, and neither must the table
		at.demoted = nil
		for _, member := range group.Replicas {
			if member.Demoted && len(at.demoted) < s.replicas-1 {
				at.demoted = append(at.demoted, member.ID.Node())
			}
		}
		at.holders = append([]base.NodeID{l.Host.Node}, at.demoted...)
	}
	if at.holders == nil {
		return at, base.Errorf(base.Unavailable, "too few nodes are up to keep %d replicas", s.replicas)
	}
	at.short = slices.DeleteFunc(slices.Clone(at.holders), func(id base.NodeID) bool { return !short[id] })
	return at, nil
}

// placeTable gives a new table its first range.
func (l *Leader) placeTable(c *meta.CreateTable) *base.Error {
	at, refusal := l.siteFor(0)
	c.Range, c.Nodes, c.Demoted = NewRangeID(), at.holders, at.demoted
	return refusal
}

// addPart places a part of a load. Parts take turns, so that each counts those before it.
func (l *Leader) addPart(ctx context.Context, c *meta.Command) (meta.Result, error) {
	if err := l.placing.Acquire(ctx, 1); err != nil {
		return meta.Result{}, err
	}
	defer l.placing.Release(1)
	var answer *meta.Result
	l.inspect(func(m *meta.Machine) { answer = m.AnswerToPart(c.AddPart) })
	if answer != nil {
		return *answer, nil
	}
	d := &c.AddPart.Range
	at, refusal := l.siteFor(d.Span.Start.Table())
	if len(at.short) > 0 {
		refusal = meta.ErrNoRoomToLoad(at.short...)
	}
	if refusal != nil {
		return meta.Result{Err: refusal}, nil //nolint:nilerr // a refusal is an answer, and an error would mean that the term is over
	}
	d.Generation = base.FirstGeneration
	d.SetMembers(meta.FirstReplicas(at.holders, at.demoted), at.observers)
	return l.propose(ctx, c)
}
