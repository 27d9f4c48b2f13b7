package control

import (
	"context"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
)

const (
	purgeEvery = 200 * time.Millisecond
	closeTime  = 2 * time.Second
)

// purger removes the ranges of deleted and replaced tables. A range that has decided a commit must stay until every participant
// knows the decision. Otherwise the transaction could be torn in other tables, or hold its locks there for ever.
type purger struct {
	*Leader
	finished map[base.TableID]map[base.Span]bool // closed, with no decisions left
}

func newPurger(l *Leader) *purger { return &purger{l, map[base.TableID]map[base.Span]bool{}} }

func (p *purger) round() {
	closing := map[base.TableID]meta.RangeMap{}
	needed := map[base.TableID]bool{}
	p.inspect(func(m *meta.Machine) {
		for _, t := range m.Catalog.Closing {
			closing[t.ID], needed[t.ID] = slices.Clone(m.Ranges.Overlapping(base.TableSpan(t.ID))), m.Needs(t)
		}
	})
	for table, ranges := range closing {
		if p.finished[table] == nil {
			p.finished[table] = map[base.Span]bool{}
		}
		if p.close(ranges, p.finished[table]) && !needed[table] {
			_, _ = p.propose(p.ctx, &meta.Command{PurgeTable: table}) // if this fails, the next round or the next leader does it
			delete(p.finished, table)
			p.requestHeartbeats()
		}
	}
}

// close asks each unfinished range of a table to close, and reports whether all of them are now finished.
func (p *purger) close(ranges meta.RangeMap, finished map[base.Span]bool) bool {
	var open []base.Span
	hopeful := p.mayAnswer(p.members())
	for _, r := range ranges {
		if mayServeAgain(r.Descriptor, hopeful) && !finished[r.Descriptor.Span] && !p.isStoppedByDamage(r, hopeful) {
			open = append(open, r.Descriptor.Span)
		}
	}
	ctx, cancel := context.WithTimeout(p.ctx, closeTime)
	defer cancel()
	_ = txn.Close(ctx, p.Cluster, open, func(s base.Span) { finished[s] = true }) // the next round asks the rest
	return !slices.ContainsFunc(open, func(s base.Span) bool { return !finished[s] })
}

// isStoppedByDamage reports whether a range has had no leader for a while, and bad blocks have left some nodes no sound voter of it, or no majority with a state.
// Only a recovery may bring it back, and none covers a table that is no longer needed.
func (l *Leader) isStoppedByDamage(r meta.Range, nodes map[base.NodeID]bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	running, sound := map[base.NodeID]bool{}, map[base.NodeID]bool{}
	for _, member := range r.Descriptor.Replicas {
		id := member.ID.Node()
		report := l.nodes[id]
		running[id] = nodes[id] && (report == nil || !slices.Contains(report.load.Stateless, r.Descriptor.ID))
		sound[id] = running[id] && (report == nil || !report.load.Damaged)
	}
	return (votersOn(r.Descriptor, sound) == 0 || !mayServeAgain(r.Descriptor, running)) && l.isUnled(r)
}

// mayServeAgain reports whether some nodes have all that a range has decided: they are a majority, or one of a pair.
// Any other range has lost its decisions along with its rows.
func mayServeAgain(d base.Descriptor, nodes map[base.NodeID]bool) bool {
	return hasQuorum(d, nodes) || d.Voters() == 2 && votersOn(d, nodes) == 1
}

// mayAnswer says which members are up, or may return. Silence alone never rules a member out, however long it lasts.
// A member that is being drained is ruled out only once it counts as dead, since a stall must not lose a decision.
func (l *Leader) mayAnswer(members []meta.Node) map[base.NodeID]bool {
	nodes := map[base.NodeID]bool{}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range members {
		nodes[n.ID] = n.Staying() || !n.Lost && l.silence(n.ID) <= l.DeadAfter
	}
	return nodes
}
