package control

import (
	"context"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// release is what a roll call has shown of one member.
type release struct {
	node   base.NodeID
	latest base.Version // zero if it has not answered
	full   bool         // its disk may have no room to record a version
}

// versionToFinish returns the latest version that any member knows, unless some member cannot take it.
func versionToFinish(current base.Version, members []release) (base.Version, *base.Error) {
	next := current
	for _, m := range members {
		next = max(next, m.latest)
	}
	var silent, old, full []base.NodeID
	for _, m := range members {
		switch {
		case m.latest == 0:
			silent = append(silent, m.node)
		case m.latest < next:
			old = append(old, m.node)
		case m.full && next > current:
			full = append(full, m.node)
		}
	}
	switch {
	case silent != nil:
		return 0, base.Errorf(base.InUse, "the nodes %v are down, so their release is not known: start them, or remove them", silent)
	case old != nil:
		return 0, base.Errorf(base.InUse, "the nodes %v run a release that does not know version %d: upgrade them first", old, next)
	case full != nil:
		return 0, base.Errorf(base.InUse, "the disks of the nodes %v are full: give them room first", full)
	}
	return next, nil
}

// finishUpgrade raises the cluster's version to that of the release which every member runs.
// A node that goes back after it has answered is shut out by its peers, as any is that lacks their version.
func (l *Leader) finishUpgrade(ctx context.Context, c meta.Command) (meta.Result, error) {
	var repeat *meta.Result
	var current base.Version
	l.inspect(func(m *meta.Machine) { repeat, current = m.Screen(&c), m.Catalog.ClusterVersion })
	if repeat != nil {
		return *repeat, nil
	}
	var refusal meta.Result
	c.RaiseVersion, refusal.Err = versionToFinish(current, l.releases(ctx))
	if refusal.Err != nil {
		return l.recorded(ctx, c.Origin, refusal)
	}
	return l.command(ctx, &c)
}

// releases calls the roll of the members that may run again.
func (l *Leader) releases(ctx context.Context) (all []release) {
	since := l.callRollOfAll(ctx, l.members())
	members := slices.DeleteFunc(l.members(), func(n meta.Node) bool { return n.Lost })
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range members {
		answer := release{node: n.ID}
		if r := l.nodes[n.ID]; since.has(r) {
			answer.latest, answer.full = r.load.Release, PressureOf(r.load) == NoWrites
		}
		all = append(all, answer)
	}
	return all
}
