package control

import (
	"context"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// reviewEvery is how often the pending revocations are reviewed while no request waits for one.
const reviewEvery = 200 * time.Millisecond

// revocations is what a leader knows of the changes that are pending.
type revocations struct {
	wanted  chan struct{}                         // has a token if a request waits for a review
	awaited map[meta.CatalogVersion][]base.NodeID // as of the last review; guarded by the leader's mu
}

// hearers returns how each node's replica of a range counts towards the quorum that must have a version of the catalog.
// A node that has been given up will never serve again, which is as good as having it.
// A replica that is unconfirmed or missing counts for less, since an earlier process of its node may only be frozen.
func (l *Leader) hearers(members []meta.Node, version meta.CatalogVersion) func(base.RangeID, base.NodeID) quorum.State {
	stopped, confirmed := map[base.NodeID]bool{}, map[base.NodeID]map[base.RangeID]bool{}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range members {
		switch report := l.nodes[n.ID]; {
		case n.HasStopped():
			stopped[n.ID] = true
		case report != nil && report.catalog >= version:
			confirmed[n.ID] = report.confirmed
		}
	}
	return func(id base.RangeID, node base.NodeID) quorum.State {
		switch ranges, heard := confirmed[node]; {
		case stopped[node] || ranges[id]:
			return quorum.Confirmed
		case heard:
			return quorum.Unconfirmed
		}
		return quorum.Silent
	}
}

// withStrangers adds, as given up, the nodes that some ranges name and that are no members. Only a recovery of the meta group leaves such ranges,
// for keys that have no replica, and for nodes that had joined unseen. None of those is ever let in.
func withStrangers(members []meta.Node, ranges []base.Descriptor) []meta.Node {
	members = slices.Clip(members)
	for _, d := range ranges {
		for _, r := range d.Replicas {
			if !slices.ContainsFunc(members, func(n meta.Node) bool { return n.ID == r.ID.Node() }) {
				members = append(members, meta.Node{ID: r.ID.Node(), Lost: true})
			}
		}
	}
	return members
}

// awaitedBy returns the voters that have not heard, of the ranges in which no quorum has.
func awaitedBy(ranges []base.Descriptor, hearers func(base.RangeID, base.NodeID) quorum.State) (nodes []base.NodeID) {
	for _, d := range ranges {
		if quorum.Reached(d, func(node base.NodeID) quorum.State { return hearers(d.ID, node) }) {
			continue
		}
		for _, member := range d.Replicas {
			if node := member.ID.Node(); !member.Learner && hearers(d.ID, node) == quorum.Silent {
				nodes = append(nodes, node)
			}
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// awaitedMetaVoters is [awaitedBy] for the meta group. It takes nobody's word that a node has stopped, since a group that has a leader has a quorum that runs.
func (l *Leader) awaitedMetaVoters(members []meta.Node, version meta.CatalogVersion) []base.NodeID {
	if l.Book.Transport.Version() < meta.MetaPollsSince {
		return nil
	}
	running := slices.DeleteFunc(slices.Clone(members), meta.Node.HasStopped)
	return awaitedBy([]base.Descriptor{l.replica.Descriptor()}, l.hearers(running, version))
}

// awaitReaders returns once every read that begins will learn of a version of the catalog.
func (l *Leader) awaitReaders(ctx context.Context, version meta.CatalogVersion) error {
	for l.awaitedMetaVoters(l.members(), version) != nil {
		if err := wait.For(ctx, searchPause); err != nil {
			return err
		}
	}
	return l.awaitNodes(ctx, version)
}

func (l *Leader) revocationLoop() {
	for {
		select {
		case <-l.ctx.Done():
			return
		case <-l.revocations.wanted:
		case <-time.After(reviewEvery):
		}
		l.reviewRevocations()
	}
}

// reviewRevocations records which revocations are complete, and notes what the others wait for.
func (l *Leader) reviewRevocations() {
	var pending []meta.Revocation
	var members []meta.Node
	concerned := map[base.TableID][]base.Descriptor{}
	l.inspect(func(m *meta.Machine) {
		pending, members = slices.Clone(m.Catalog.Revocations), slices.Clone(m.Catalog.Nodes)
		for _, r := range pending {
			if concerned[r.Table] == nil {
				concerned[r.Table] = m.Concerned(r.Table)
			}
		}
	})
	var complete []meta.CatalogVersion
	awaited, earlier := map[meta.CatalogVersion][]base.NodeID{}, map[base.TableID][]base.NodeID{}
	for _, r := range pending {
		if earlier[r.Table] == nil { // or else it waits for those nodes too
			earlier[r.Table] = awaitedBy(concerned[r.Table], l.hearers(withStrangers(members, concerned[r.Table]), r.Version))
		}
		awaited[r.Version] = earlier[r.Table]
		if awaited[r.Version] != nil {
			continue
		}
		awaited[r.Version] = l.awaitedMetaVoters(members, r.Version)
		if awaited[r.Version] == nil {
			complete = append(complete, r.Version)
		}
	}
	l.mu.Lock()
	l.revocations.awaited = awaited
	l.mu.Unlock()
	if complete != nil {
		_, _ = l.propose(l.ctx, &meta.Command{Complete: complete}) // if this fails, the next review or the next leader does it
		l.requestHeartbeats()
	}
}

// revoke applies a change that takes a right away. It answers once every node in reach enforces that, and says what it still waits for.
func (l *Leader) revoke(ctx context.Context, c *meta.Command) (resp Response, err error) {
	if resp.Result, err = l.command(ctx, c); err != nil || resp.Result.Err != nil {
		return resp, err
	}
	version := l.catalogVersion()
	if resp.WaitingFor, err = l.awaitRevocations(ctx, c.Revokes()); err != nil {
		return resp, err
	}
	return resp, l.awaitNodes(ctx, version)
}

// awaitRevocations waits until some names have no pending revocation, and then returns nil. It returns the nodes
// that are awaited instead, as soon as all of those are down, or once one that is up has had long enough.
func (l *Leader) awaitRevocations(ctx context.Context, names []meta.Subject) ([]base.NodeID, error) {
	for began := time.Now(); ; {
		var pending []meta.Revocation
		l.inspect(func(m *meta.Machine) {
			pending = slices.DeleteFunc(slices.Clone(m.Catalog.Revocations), func(r meta.Revocation) bool { return !slices.Contains(names, r.Subject) })
		})
		if len(pending) == 0 {
			return nil, nil
		}
		if nodes, allDown := l.awaitedFor(pending); nodes != nil && (allDown || time.Since(began) > ViewTime) {
			return nodes, nil
		}
		wait.Signal(l.revocations.wanted)
		if wait.For(ctx, max(searchPause/4, time.Since(began)/8)) != nil || l.ctx.Err() != nil {
			return nil, errDeposed
		}
	}
}

// awaitedFor returns what some revocations waited for at the last review, less the nodes that have been given up since.
func (l *Leader) awaitedFor(pending []meta.Revocation) (nodes []base.NodeID, allDown bool) {
	members, allDown := l.members(), true
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range members {
		if !n.HasStopped() && slices.ContainsFunc(pending, func(r meta.Revocation) bool { return slices.Contains(l.revocations.awaited[r.Version], n.ID) }) {
			nodes, allDown = append(nodes, n.ID), allDown && !l.up(n)
		}
	}
	return nodes, allDown
}

// awaitName refuses to create a table while the deletion of an earlier one of its name is pending.
func (l *Leader) awaitName(ctx context.Context, c *meta.Command) (*base.Error, error) {
	s, _ := c.Subject()
	nodes, err := l.awaitRevocations(ctx, []meta.Subject{s})
	if nodes == nil {
		return nil, err
	}
	return base.Errorf(base.InUse, "the nodes %v could still serve an earlier %s: start them, or run 'tidemark nodes give-up' for those that will never run again", nodes, s), nil
}

// withheld returns an error if one of some tables must not be pinned yet.
func (l *Leader) withheld(tables []base.TableID) (refusal *base.Error) {
	l.inspect(func(m *meta.Machine) {
		for _, t := range m.Catalog.Tables {
			if slices.Contains(tables, t.ID) && m.Catalog.Withholds(t) {
				refusal = meta.ErrWithheld(t.Definition.Name)
			}
		}
	})
	return refusal
}
