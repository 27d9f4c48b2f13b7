package control

import (
	"cmp"
	"context"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/placement"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	placeEvery = 50 * time.Millisecond
	// smallRangeBytes is for [placement.Range.Small].
	smallRangeBytes = 1 << 20
	// Once calmPlans in a row have found nothing to do, only one round in calmPlans makes a plan.
	calmPlans   = 10
	balanceTime = 20 * time.Second
	// A range keeps a new leader until its load has been measured again. After a failed move
	// it is left alone for a while, so that the planner does not retry in a tight loop.
	restAfterHandover = 3 * time.Second
	restAfterFailure  = 500 * time.Millisecond
)

// situation is a copy of the replicated state that plans and reports start from.
type situation struct {
	members      []meta.Node
	storage      []meta.Node  // those of the members that may vote
	ranges       []meta.Range // the meta group first
	awaited      []meta.Range // the parts of loads that have yet to begin, which are not among those
	exports      []meta.Export
	tables       []TableName
	expelled     map[base.Expulsion]bool
	replicas     int
	metaReplicas int
	pins         int
}

func (l *Leader) situation() situation {
	s := situation{ranges: []meta.Range{route.Describe(l.replica)}}
	l.inspect(func(m *meta.Machine) {
		s.members, s.ranges = slices.Clone(m.Catalog.Nodes), slices.Grow(s.ranges, len(m.Ranges))
		for _, r := range m.Ranges {
			if r.HasBegun() || !m.Catalog.IsHidden(r.Descriptor.Span.Start.Table()) {
				s.ranges = append(s.ranges, r)
			} else {
				s.awaited = append(s.awaited, r)
			}
		}
		s.exports, s.replicas, s.pins = activeExports(m), m.Catalog.Replicas, len(m.Catalog.Pins)
		s.tables, s.expelled = tableNames(&m.Catalog), m.Catalog.ExpelledSet()
	})
	// The planner's ring is ordered by a hash of each node's address. So a node with a new disk takes its old place
	// in the ring, and machines with similar names, which may fail together, are seldom neighbours.
	place := func(n meta.Node) uint32 { return crc32.ChecksumIEEE([]byte(n.Addr)) }
	slices.SortStableFunc(s.members, func(a, b meta.Node) int { return cmp.Compare(place(a), place(b)) })
	s.storage = meta.StorageNode.Among(s.members)
	l.mu.Lock()
	defer l.mu.Unlock()
	s.metaReplicas = placement.MetaReplicas(l.plannerNodes(s.storage), s.replicas)
	return s
}

// want returns how many replicas a range should have.
func (s situation) want(r meta.Range) int {
	if r.Descriptor.ID == base.MetaRange {
		return s.metaReplicas
	}
	return s.replicas
}

func (l *Leader) deadAfter(n meta.Node) time.Duration {
	if n.Role == meta.ExportNode {
		return cmp.Or(l.ExportDeadAfter, l.DeadAfter)
	}
	return l.DeadAfter
}

// leaving reports whether a member's replicas belong elsewhere. The caller holds l.mu.
func (l *Leader) leaving(n meta.Node) bool {
	return !n.Staying() || !n.IsCordoned() && l.wholeSilence(n.ID) > l.deadAfter(n)
}

// forPlanner returns the planner's input, and whether anything is under way. The caller holds l.mu.
func (l *Leader) forPlanner(s situation) (nodes []placement.Node, ranges []placement.Range, busy bool) {
	now := time.Now()
	ranges = make([]placement.Range, 0, len(s.ranges))
	for _, r := range s.ranges {
		if r.Remnant || r.Descriptor.Frozen {
			busy = true
			continue
		}
		report := l.reportOf(r.Descriptor.ID)
		planned := placement.Range{Descriptor: r.Descriptor, Leader: r.Leader, Want: s.want(r), Load: report.load, Moving: report.moving}
		planned.NewLeader = now.Sub(report.handedAt) < restAfterHandover
		planned.MayTie = l.Book.Transport.Version() >= tiesSince
		planned.Demoting, planned.DemotionFailed = report.demoting, now.Before(report.demoteAt)
		busy = busy || planned.Moving != nil || planned.Demoting
		if planned.Moving == nil && now.Before(report.restAt) {
			planned.Moving = &placement.Move{}
		}
		if report.leader != 0 && now.Sub(report.heard) < downAfter {
			planned.Leader, planned.Behind, planned.Ready = report.leader, report.behind, report.ready
			planned.Small = r.Descriptor.ID != base.MetaRange && report.bytes < smallRangeBytes
		}
		ranges = append(ranges, planned)
	}
	return l.plannerNodes(s.storage), ranges, busy
}

// plannerNodes describes some members to the planner. The caller holds l.mu.
func (l *Leader) plannerNodes(members []meta.Node) (nodes []placement.Node) {
	exports := false
	for _, r := range l.nodes {
		exports = exports || r.load.ExportRate > 0 && l.presence.now().Sub(r.heard) < downAfter
	}
	for _, n := range members {
		r, crashed := l.nodes[n.ID], slices.Contains(l.crashed, n.ID)
		var load meta.Load
		if r != nil {
			load = r.load
		}
		nodes = append(nodes, placement.Node{
			ID: n.ID, Zone: n.Zone, Up: r != nil && l.up(n) && !crashed, Crashed: crashed, Removed: !n.Staying(), Leaving: l.leaving(n), Full: r != nil && (PressureOf(r.load) >= NoNewPins || r.load.Damaged),
			Yields: n.Yield() != "", Slow: n.Slow, Ailing: n.Slow && slices.Contains(l.ailing, n.ID), Wait: max(load.Stall, load.Sync), Stolen: load.Stolen,
			Silent: l.isSilent(n), Lost: n.Lost, Exports: exports, Damaged: r != nil && r.load.Damaged, Choked: r != nil && PressureOf(r.load) == NoWrites,
		})
	}
	return nodes
}

// exporters describes the export nodes to the planner. The caller holds l.mu.
func (l *Leader) exporters(s situation) placement.Exporters {
	members := meta.ExportNode.Among(s.members)
	e := placement.Exporters{Nodes: l.plannerNodes(members), Held: map[base.NodeID]int{}}
	e.Seconds = !l.OneObserver && l.Book.Transport.Version() >= base.SecondObserversSince
	for i, n := range members {
		if r := l.nodes[n.ID]; r != nil {
			e.Held[n.ID] = r.load.Replicas
		}
		// Seeding its ranges elsewhere would take the other nodes' cores from the partners, and would be undone when it returns.
		if e.Nodes[i].Leaving && n.Staying() && l.wholeSilence(n.ID) <= l.DeadAfter {
			e.Nodes[i].Leaving = isMissed(n.ID, e.Nodes, s.ranges)
		}
	}
	return e
}

// isMissed reports whether an export node observes a range that has no other observer that is up.
func isMissed(node base.NodeID, nodes []placement.Node, ranges []meta.Range) bool {
	up := map[base.NodeID]bool{}
	for _, n := range nodes {
		up[n.ID] = n.Up && n.ID != node
	}
	return slices.ContainsFunc(ranges, func(r meta.Range) bool {
		o := r.Descriptor.Observers()
		return (o.First == node || o.Second == node) && !up[o.First] && !up[o.Second]
	})
}

// place enters what leaders have reported in the range map, and starts the moves that follow from it.
func (l *Leader) place() {
	l.noteCrashes()
	l.mu.Lock()
	news := l.news
	l.news = nil
	if len(news) > 0 {
		l.calm = 0
	}
	l.calm++
	skip := l.calm > calmPlans && l.calm%calmPlans != 0
	l.mu.Unlock()
	if skip {
		return
	}
	for some := range meta.Pages(news, MapPage) { // a briefing cannot divide one version of the map
		if _, err := l.propose(l.ctx, &meta.Command{Ranges: some}); err != nil {
			return
		}
	}

	s := l.situation()
	l.mu.Lock()
	live := l.livenessIn(s)
	l.reviewOutages(s, live)
	nodes, ranges, busy := l.forPlanner(s)
	exportNodes := l.exporters(s)
	l.mu.Unlock()
	sets := l.sets.Arrange(nodes, ranges) // without the lock, which heartbeats need
	moves := placement.Plan(sets, live, nodes, ranges)
	moves = append(moves, placement.PlanObservers(nodes, exportNodes, ranges, moves)...)
	l.expel(placement.PlanExpulsions(live, nodes, ranges))

	l.mu.Lock()
	defer l.mu.Unlock()
	l.sets = sets
	if busy || len(moves) > 0 {
		l.calm = 0
	}
	for _, move := range moves {
		report := l.ranges[move.Range.ID]
		if move.Demote != 0 {
			report.demoting = true
		} else {
			report.moving = &move
		}
		go l.carryOut(move, report)
	}
	if len(l.ranges) > 2*len(ranges) {
		l.forgetSilentRanges()
	}
}

func (l *Leader) carryOut(move placement.Move, report *rangeReport) {
	l.Router.Map.Update(meta.Range{Descriptor: move.Range})
	var after meta.Range
	var leader base.NodeID
	err := l.tendTieBreakers(move)
	for _, step := range move.Steps() {
		change := route.Members{Add: step.Add, Remove: cmp.Or(step.Remove, step.Replacing), Lead: step.Lead, Demote: step.Demote}
		if o := step.Observers; o != nil {
			change.Observer, change.SecondObserver = &o.First, o.Second
		}
		after, err = l.Router.ChangeMembers(l.ctx, move.Range, change)
		if err != nil {
			break
		}
		leader = cmp.Or(step.Lead, leader)
	}
	if after.Descriptor.ID == move.Range.ID && move.Range.ID != base.MetaRange {
		_, _ = l.propose(l.ctx, &meta.Command{Ranges: []meta.Range{after}}) // else its leader will report it
	}
	l.Logger.Debug("moved a range", "range", move.Range.ID, "steps", move.Steps(), "error", err)

	l.mu.Lock()
	defer l.mu.Unlock()
	if move.Demote != 0 {
		report.demoting = false
		if err != nil {
			report.demoteAt = time.Now().Add(restAfterDemotion)
		}
		return
	}
	report.moving, report.restAt = nil, time.Now().Add(placeEvery)
	if err != nil {
		report.restAt = time.Now().Add(restAfterFailure)
	} else if leader != 0 {
		report.leader, report.handedAt = leader, time.Now()
	}
}

func (l *Leader) awaitBalance(ctx context.Context) error {
	l.mu.Lock()
	l.calm = 0
	l.mu.Unlock()
	for deadline, calm := time.Now().Add(balanceTime), 0; calm < calmPlans && time.Now().Before(deadline); {
		if err := wait.For(ctx, placeEvery); err != nil {
			return err
		}
		l.mu.Lock()
		calm = l.calm
		l.mu.Unlock()
	}
	return nil
}

// NewRangeID returns an id for a new range. It is random, so that a split needs no other group.
func NewRangeID() base.RangeID { return base.RangeIDOf(rand.Uint64()) }
