package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/control"
	"github.com/quarrytide/tidemark/internal/machine"
	"github.com/quarrytide/tidemark/internal/meta"
	"github.com/quarrytide/tidemark/internal/ranges"
	"github.com/quarrytide/tidemark/internal/replica"
	"github.com/quarrytide/tidemark/internal/route"
	"github.com/quarrytide/tidemark/internal/wait"
)

const (
	keepEvery   = 200 * time.Millisecond
	surveyEvery = 500 * time.Millisecond
	choreTime   = 5 * time.Second
	// hurriesPerSecond bounds the early heartbeats of all nodes together, for when all have news at once.
	hurriesPerSecond = 500

	// A small table splits early, at splitStep for each range that it has. That spreads it over
	// the nodes, and lets an export's progress release it in small steps.
	splitStep     = 1 << 20
	minSplitBytes = 4 << 20
	// A range with more requests a second than hotLoad splits, while its table has few ranges.
	hotLoad          = 4000
	hotRangesPerNode = 8
	// A range with more than liveLoad has live traffic, and not just chores.
	liveLoad = 20
)

// keeper looks after a node's replicas. It compares each with the catalog again and again, and
// never relies on having seen an event, so a node that was down does its chores when it returns.
type keeper struct {
	*member
	nudged chan struct{}
	busy   sync.Map // the chores under way

	wards      map[*replica.Replica]*ward
	surveyedAt time.Duration
	hurriedAt  time.Duration

	survey       atomic.Pointer[control.Survey] // waiting for the next heartbeat
	historyBytes atomic.Int64
	filling      meter // of the store
}

// ward is what the keeper last saw of a replica.
type ward struct {
	progress uint64
	report   ranges.Report

	requests int64
	loadAt   time.Duration
	load     int64
}

func (k *keeper) init(m *member) { k.member, k.nudged = m, make(chan struct{}, 1) }

// nudge asks for a round, and a survey, now.
func (k *keeper) nudge() {
	wait.Signal(k.nudged)
}

func (k *keeper) run() {
	for {
		urgent := false
		select {
		case <-k.nudged:
			urgent = true
		case <-time.After(keepEvery):
		}
		if view, err := k.node.View(); err == nil {
			k.round(view, urgent)
		} else {
			k.learnAddresses()
		}
		time.Sleep(keepEvery / 10)
	}
}

// learnAddresses lets a member of the meta group vote for a node that it has not been told of.
func (k *keeper) learnAddresses() {
	if r := k.host.Replica(base.MetaRange); r != nil {
		r.Inspect(func(m machine.Machine) { k.node.book.Learn(m.(*meta.Machine).Catalog.Nodes) })
	}
}

// chore runs f in the background, unless a chore with that name is running.
func (k *keeper) chore(name any, f func(context.Context)) {
	if _, running := k.busy.LoadOrStore(name, nil); !running {
		go func() {
			defer k.busy.Delete(name)
			within(choreTime, f)
		}()
	}
}

func (k *keeper) round(view *meta.View, urgent bool) {
	k.coordinator.Tidy(forgetWithin)
	k.bootstrapTables(view)
	k.chore("remember", func(context.Context) {
		if err := k.node.remember(view); err != nil {
			k.node.Logger.Warn("could not save the list of members", "error", err)
		}
	})

	wards := make(map[*replica.Replica]*ward, len(k.wards))
	var orphans []ranges.Orphan
	for _, r := range k.host.Replicas() {
		d := r.Descriptor()
		if d.Generation == 0 {
			continue // just removed
		}
		if k.unwanted(view, r, d) {
			k.chore(r, func(context.Context) { k.host.Remove(r) })
			continue
		}
		if wards[r] = k.look(r); wards[r].load > liveLoad {
			k.node.governor.Stir()
		}
		if d.ID != base.MetaRange && r.Leads() {
			k.tend(view, r, d, wards[r])
			orphans = append(orphans, k.orphansOf(r, wards[r])...)
		}
	}
	k.wards = wards
	k.settle(view, orphans)

	if urgent || uptime()-k.surveyedAt >= surveyEvery {
		k.surveyedAt = uptime()
		k.survey.Store(k.takeSurvey(view))
	}
	if urgent && uptime()-k.hurriedAt >= time.Duration(len(view.Nodes))*time.Second/hurriesPerSecond {
		k.hurriedAt = uptime()
		k.node.briefing.request()
	}
}

// bootstrapTables creates this node's replicas of new tables, even of one that has to be closed already.
func (k *keeper) bootstrapTables(view *meta.View) {
	for _, t := range slices.Concat(view.Tables, view.Closing) {
		d, ok := firstRange(&k.node.ranges, t.ID)
		if _, mine := d.On(k.host.Node); ok && mine && k.host.Replica(d.ID) == nil {
			k.chore(d.ID, func(context.Context) { k.host.Bootstrap(d, ranges.EmptyState(d, t.Definition, view.SegmentBytes)) })
		}
	}
}

// firstRange returns the range that a table was created with, if the map still has it as it was then.
// A remnant has the same generation, but a replica that began with fewer keys would apply the log differently.
func firstRange(known *route.Map, table base.TableID) (base.Descriptor, bool) {
	r, ok := known.Find(base.TableSpan(table).Start)
	return r.Descriptor, ok && !r.Remnant && r.Descriptor.Generation == base.FirstGeneration
}

// unwanted reports whether a replica's table is gone, or its range has moved on without it.
func (k *keeper) unwanted(view *meta.View, r *replica.Replica, d base.Descriptor) bool {
	if d.ID != base.MetaRange && view.Purged(d.Span.Start.Table()) {
		return true
	}
	known, ok := k.node.ranges.Find(d.Span.Start)
	return ok && known.Descriptor.ID == d.ID && known.Descriptor.Generation >= d.Generation &&
		!slices.ContainsFunc(known.Descriptor.Replicas, func(m base.Replica) bool { return m.ID == r.ID() })
}

// look brings the keeper's picture of a replica up to date.
func (k *keeper) look(r *replica.Replica) *ward {
	w := k.wards[r]
	if progress := r.Progress(); w == nil || w.progress != progress {
		if w == nil {
			w = &ward{loadAt: uptime()}
		}
		w.progress = progress
		r.Inspect(func(m machine.Machine) {
			if rng, ok := m.(*ranges.Range); ok {
				w.report = rng.Report()
			}
		})
	}
	if since := uptime() - w.loadAt; since >= 2*time.Second {
		requests := r.Requests.Load()
		w.load = int64(float64(requests-w.requests) / since.Seconds())
		w.requests, w.loadAt = requests, uptime()
	}
	return w
}

// tend has a range that this node leads drop the pins that have ended, or split.
func (k *keeper) tend(view *meta.View, r *replica.Replica, d base.Descriptor, w *ward) {
	command := ranges.Command{Key: d.Span.Start}
	for _, pin := range w.report.Pins {
		if view.Released(pin.TS, d.Span) {
			command.Unpin = append(command.Unpin, pin.TS)
		}
	}
	if command.Unpin == nil {
		if !d.Span.Contains(w.report.Middle) || !k.shouldSplit(view, d, w) {
			return
		}
		command = ranges.Command{Key: w.report.Middle, Split: &ranges.Split{Right: control.NewRangeID()}}
		w.load = 0
	}
	// It goes to this replica and no other: another range may still need a pin that this one does not.
	command.Now = k.Now()
	k.chore(r, func(context.Context) {
		done := make(chan struct{})
		r.Propose(machine.Encode(nil, &command), true, func([]byte, error) { close(done) })
		<-done
		k.nudge()
	})
}

func (k *keeper) shouldSplit(view *meta.View, d base.Descriptor, w *ward) bool {
	count := k.node.ranges.Count(d.Span.Start.Table())
	limit := int64(minSplitBytes)
	if count >= 2*len(view.Nodes) {
		limit = max(limit, int64(count)*splitStep)
	}
	hot := w.load > hotLoad && count < hotRangesPerNode*len(view.Nodes)
	return hot || w.report.Bytes > min(limit, k.node.SplitBytes)
}
