package upkeep

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/replica/observer"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	keepEvery   = 200 * time.Millisecond
	surveyEvery = 500 * time.Millisecond
	// thoroughEvery is how often a round visits every replica, even those that have shown no activity.
	thoroughEvery = time.Second
	taskTime      = 5 * time.Second
	// hurriesPerSecond bounds the early heartbeats of all nodes together, in case all of them have something to report at once.
	hurriesPerSecond = 500
	// unpinsPerSecond spreads the end of an instant over about a second in production. Each unpin makes three replicas save their state,
	// and live requests would queue behind a thousand at once.
	unpinsPerSecond = 250
	// A range with more than liveLoad has live traffic, and not just upkeep.
	liveLoad = 20
)

// Keeper looks after a node's replicas. It compares each with the catalog again and again, and
// never relies on having seen an event, so a node that was down does its upkeep when it returns.
type Keeper struct {
	Config
	ctx        context.Context // ends the loops and their tasks
	began      time.Time
	feed       *observer.Feed // nil on a storage node
	diskBudget diskBudget
	ballast    ballast
	reserve    reserve
	busy       sync.Map // the tasks under way
	unpins     *rate.Limiter
	replays    sync.Map      // the *replay.Result of each retired replica that has been read
	unsaved    sync.Map      // the result of unsavedRows for each range that is being rebuilt
	founding   chan struct{} // held while making a recovered range

	replicas   map[*replica.Replica]*replicaStats
	compared   versions // what all replicas were last compared with
	comparedAt time.Duration
	surveyedAt time.Duration
	hurriedAt  time.Duration
	shedAt     time.Duration

	arrears      arrears
	survey       atomic.Pointer[control.Survey] // waiting for the next heartbeat
	historyBytes atomic.Int64
	unconverted  atomic.Int64
	filling      meter // of the store
	writing      meter // the same, without history
	cpu          meter // of the process, in nanoseconds
}

// versions names one state of a node's cached catalog and range map.
// It leaves out the exports' progress, which changes all the time and can wait for the next thorough round.
type versions struct {
	catalog meta.CatalogVersion
	ranges  meta.MapVersion
}

// Nudge asks for a round, and a survey, now.
func (k *Keeper) Nudge() { wait.Signal(k.Nudged) }

func (k *Keeper) run() {
	for k.ctx.Err() == nil {
		urgent := false
		select {
		case <-k.Nudged:
			urgent = true
		case <-time.After(keepEvery):
		}
		if view, err := k.View(); err == nil {
			k.round(view, urgent)
		} else {
			k.learnAddresses()
		}
		time.Sleep(keepEvery / 10)
	}
}

// learnAddresses lets a member of the meta group vote for a node that it has not been told of.
func (k *Keeper) learnAddresses() {
	if r := k.Host.Replica(base.MetaRange); r != nil {
		r.Inspect(func(m statemachine.Machine) { k.Book.Learn(m.(*meta.Machine).Catalog.Nodes) })
	}
}

// startTask runs f in the background, unless a task with that name is running.
func (k *Keeper) startTask(name any, f func(context.Context)) {
	if _, running := k.busy.LoadOrStore(name, nil); !running {
		go func() {
			defer k.busy.Delete(name)
			ctx, cancel := context.WithTimeout(k.ctx, taskTime)
			defer cancel()
			f(ctx)
		}()
	}
}

func (k *Keeper) round(view *meta.View, urgent bool) {
	k.Coordinator.Tidy(forgetWithin)
	k.bootstrapTables(view)
	k.startTask("remember", func(context.Context) {
		if err := k.Remember(view); err != nil {
			k.Logger.Warn("could not save the list of members", "error", err)
		}
	})

	now := versions{view.Edition, k.MapVersion()}
	thorough := urgent || now != k.compared || k.uptime()-k.comparedAt >= thoroughEvery
	if thorough {
		k.compared, k.comparedAt = now, k.uptime()
		k.syncReplicas(view)
		k.tidyRecoveries(view)
		k.wakeRangesInArrears()
	}
	var suspects []suspect
	for r, w := range k.replicas {
		if thorough || !w.quiet(r) {
			suspects = append(suspects, k.visit(view, r, w)...)
		}
	}
	k.settle(view, suspects)
	if thorough {
		k.convertRanges(view)
	}

	if urgent || k.uptime()-k.surveyedAt >= surveyEvery {
		k.surveyedAt = k.uptime()
		k.survey.Store(k.makeSurvey(view))
	}
	if urgent && k.uptime()-k.hurriedAt >= time.Duration(len(view.Nodes))*time.Second/hurriesPerSecond {
		k.hurriedAt = k.uptime()
		k.RequestHeartbeat()
	}
}

// syncReplicas starts tracking the replicas that should stay on this node, and has the others removed.
func (k *Keeper) syncReplicas(view *meta.View) {
	replicas := make(map[*replica.Replica]*replicaStats, len(k.replicas))
	var retired []*replica.Replica
	for _, r := range k.Host.Replicas() {
		switch d := r.Descriptor(); {
		case d.Generation == 0: // just removed
		case view.Retirer(d) != nil:
			k.startTask(r, func(context.Context) { k.retire(r, view.Retirer(d)) })
		case k.isSucceeded(d) && len(k.offspring(d)) > 0:
			k.startTask(r, func(context.Context) { k.removeLagging(r) })
		case k.isSucceeded(d):
			retired = append(retired, r)
		case k.unwanted(view, r, d):
			k.startTask(r, func(context.Context) { k.remove(view, r, d) })
		case k.replicas[r] != nil:
			replicas[r] = k.replicas[r]
		default:
			replicas[r] = newReplicaStats(r, k.uptime())
		}
	}
	k.replicas = replicas
	k.replaceRetired(view, retired)
}

// visit does one replica's upkeep, and returns the attempts in it that may be orphans.
func (k *Keeper) visit(view *meta.View, r *replica.Replica, w *replicaStats) []suspect {
	w.update(r, k.uptime())
	if w.load > liveLoad {
		k.Governor.NoteTraffic()
	}
	d := r.Descriptor()
	if d.ID == base.MetaRange || d.Generation == 0 || d.Frozen || !r.Leads() {
		return nil
	}
	k.unpinOrSplit(view, r, d, w)
	return k.suspectsIn(r, w)
}

// bootstrapTables creates this node's replicas of new tables, even of one that has to be closed already.
func (k *Keeper) bootstrapTables(view *meta.View) {
	for _, t := range view.Stored() {
		d, ok := firstRange(k.Ranges, t.ID)
		if _, mine := d.On(k.Host.Node); ok && mine && t.Loaded == 0 && k.Host.Replica(d.ID) == nil {
			k.startTask(d.ID, func(context.Context) {
				k.Host.Bootstrap(d, ranges.EmptyStateAt(view.ClusterVersion, d, t.First(), view.SegmentBytes))
			})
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
func (k *Keeper) unwanted(view *meta.View, r *replica.Replica, d base.Descriptor) bool {
	if isPurged(view, d) {
		return true
	}
	known, ok := k.Ranges.Find(d.Span.Start)
	switch {
	case !ok || known.Descriptor.ID != d.ID || known.Descriptor.Generation < d.Generation:
		return false
	case r.Observes():
		return !known.Descriptor.Observers().Has(k.Host.Node)
	}
	return !slices.ContainsFunc(known.Descriptor.Replicas, func(m base.Replica) bool { return m.ID == r.ID() })
}

// remove deletes an unwanted replica, unless the members that stay may still need its vote. A later round then tries again.
func (k *Keeper) remove(view *meta.View, r *replica.Replica, d base.Descriptor) {
	known, _ := k.Ranges.Find(d.Span.Start)
	if isPurged(view, d) || r.Observes() || known.Descriptor.ID == d.ID && k.Host.HaveReached(known.Descriptor) {
		k.Host.Remove(r)
	}
}

func isPurged(view *meta.View, d base.Descriptor) bool {
	return d.ID != base.MetaRange && view.Purged(d.Span.Start.Table())
}

// unpinOrSplit has a range that this node leads drop the pins that have ended, or split. The parts of a load stay whole until their table has its name.
func (k *Keeper) unpinOrSplit(view *meta.View, r *replica.Replica, d base.Descriptor, w *replicaStats) {
	command := ranges.Command{Key: d.Span.Start}
	for _, pin := range w.report.Pins {
		if view.Released(pin.TS, d.Span) {
			command.Unpin = append(command.Unpin, pin.TS)
		}
	}
	if command.Unpin == nil {
		if !view.Serves(d.Span.Start.Table()) || !d.Span.Contains(w.report.Middle) || !k.splitPolicy(view, d).splits(w.report.Bytes, w.divisibleLoad(r)) {
			return
		}
		command = ranges.NewSplitOf(d, view.ClusterVersion, w.report.Middle, control.NewRangeID())
		w.load = 0
	}
	// The command goes to this replica and no other, because another range may still need a pin that this one does not.
	// It carries no time, since only a coordinator's commands say whether that has leapt.
	k.startTask(r, func(ctx context.Context) {
		if command.Unpin != nil && k.unpins.Wait(ctx) != nil {
			return // a later round tries again
		}
		propose(k.ctx, r, command)
		if command.Split != nil {
			k.Nudge()
		}
	})
}
