package control

import (
	"maps"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

const (
	superviseEvery = 500 * time.Millisecond
	// overBudgetFor is the time that the nodes need to hear of progress or of a split, and to report what an export holds then.
	// An export that is over its budget ends at once, unless one of those is so recent. It must then stay over for so long.
	overBudgetFor = 1500 * time.Millisecond
	// evictEvery gives the disks time to show what the last eviction freed.
	evictEvery = 5 * time.Second
	// overBudgetEvery is the pause between evictions for a node's budget. It is shorter
	// than evictEvery, because the budget need not wait for files to be deleted.
	overBudgetEvery = 3 * time.Second
)

// exportReport is what the leader knows of an export's use. Its times are on the leader's [presence].
type exportReport struct {
	active  time.Time     // when a client last did anything
	via     []base.NodeID // the nodes at which it has been used
	excused time.Time     // from when it counts as idle, if a node that its client may be asking could not serve it
	asked   time.Time     // when a node last asked about it, perhaps to serve it
	// loggedIdle is the most idle time that the log has for it, or is about to have.
	loggedIdle     time.Duration
	forgiven       time.Duration // as in [meta.Sent]
	loggedForgiven bool          // the log has some of that, or is about to
	needs          [2]base.Key   // its progress at its instants
	shifted        time.Time     // when that, or its table's ranges, last changed
	overSince      time.Time     // zero while it is within its budget
	lived          time.Time     // when it was last seen not to have ended
	held           holding       // as it was then
	speed          speed
	prepared       int // out of [meta.AllPrepared]
	// preparedBy is the last such figure from each node.
	preparedBy map[base.NodeID]int
}

// notePrepared keeps the figure that changed last. A node that takes the work over counts from zero,
// and two that both think that they lead it must not seem to make progress by repeating themselves.
func (r *exportReport) notePrepared(node base.NodeID, prepared int) {
	if r.preparedBy == nil {
		r.preparedBy = map[base.NodeID]int{}
	}
	if r.preparedBy[node] != prepared {
		r.prepared, r.preparedBy[node] = prepared, prepared
	}
}

func (r *exportReport) usedAt(node base.NodeID, now time.Time) {
	r.active, r.forgiven = now, 0
	if !slices.Contains(r.via, node) {
		r.via = append(r.via, node)
	}
}

// supervise advances the replicated clock, which ends leases. It also
// ends the exports and pins that only a leader can know to be overdue.
func (l *Leader) supervise() {
	if l.now() == 0 {
		return
	}
	var active []meta.Export
	l.inspect(func(m *meta.Machine) { active = activeExports(m) })
	members := l.members()
	commands := slices.Concat(l.overdue(active, members), l.forgettings(), l.spentExpulsions())
	for i := range commands {
		if _, err := l.propose(l.ctx, &commands[i]); err != nil {
			return
		}
		if commands[i].EvictPin != 0 {
			l.requestHeartbeats() // history grows until the ranges hear of it
		}
	}
	if l.Book.Transport.Version() >= yieldingSince {
		l.chooseYielding(active, members, l.now())
	}
	_ = l.logCounts(l.ctx, func() bool { return true }) // if this fails, the next round or the next leader does it
}

func activeExports(m *meta.Machine) []meta.Export {
	return slices.DeleteFunc(slices.Clone(m.Catalog.Exports), func(e meta.Export) bool { return e.Ended != "" })
}

// overdue returns the commands that end idle exports, those over budget, and pins that a disk cannot hold.
func (l *Leader) overdue(active []meta.Export, members []meta.Node) (commands []meta.Command) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.noteExporters(members)
	now, held := l.presence.now(), l.heldBytes()
	unable := slices.DeleteFunc(slices.Clone(members), func(n meta.Node) bool {
		return !n.Staying() || l.up(n) && (l.nodes[n.ID] == nil || !l.nodes[n.ID].keepsRefusing())
	})
	for _, e := range active {
		r := lookup(l.exports, e.ID)
		r.lived, r.held = now, held[e.ID]
		refused := e.CrossedGap && e.LapsesBy(l.lastTime, l.lastWalls)
		if refused {
			r.excuse(&e, now, downAfter)
		} else if i := slices.IndexFunc(unable, func(n meta.Node) bool { return l.mayBeAsking(r, &e, n) }); i >= 0 {
			r.excuse(&e, now, l.sinceServed(unable[i].ID))
		}
		if e.Budget > 0 && r.held.certain > e.Budget && l.hasNewRange(e.Table) {
			r.shifted = now
		}
		if reason := r.judge(e, held[e.ID], now); reason != "" {
			commands = append(commands, meta.Command{EndExport: &meta.EndExport{ID: e.ID, Reason: reason}})
		}
	}
	maps.DeleteFunc(l.exports, func(_ meta.ExportID, r *exportReport) bool {
		return min(now.Sub(r.lived), now.Sub(r.active)) > countsSettle
	})

	for _, n := range meta.StorageNode.Among(members) {
		if r := l.nodes[n.ID]; r != nil && l.up(n) {
			for _, ts := range r.evictions(now.Sub(l.evicted)) {
				l.Logger.Warn("ending a snapshot to free disk space", "snapshot_ts", ts, "node", n.ID, "free_bytes", r.load.DiskFree,
					"history_file_bytes", r.load.Budget.History, "export_disk_bytes", r.load.Budget.Limit)
				commands, l.evicted = append(commands, meta.Command{EvictPin: ts}), now
			}
		}
	}
	return commands
}

// evictions returns the pins that must end now for the sake of a node's disk.
func (r *nodeReport) evictions(sinceLast time.Duration) []base.Timestamp {
	switch pins, pressure := r.survey.Evict, PressureOf(r.load); {
	case len(pins) > 0 && (pressure >= NoPins || pressure == EvictingPins && sinceLast > evictEvery):
		return pins
	case sinceLast > overBudgetEvery:
		return r.survey.OverBudget
	}
	return nil
}

// judge returns why an export must end, if it must.
func (r *exportReport) judge(e meta.Export, held holding, now time.Time) base.EndReason {
	if r.active.IsZero() || e.Preparing() {
		r.active, r.forgiven = now, 0 // the log had no idle time for it, and a client can do nothing while it is preparing
	}
	r.speed.sample(now, r.active)
	switch {
	case r.isOverBudget(&e, held, now):
		return base.EndBudget
	case r.isAbandoned(&e, now):
		return base.EndIdle
	}
	return ""
}

func (r *exportReport) isOverBudget(e *meta.Export, held holding, now time.Time) bool {
	if needs := [2]base.Key{e.Needs, e.Since.Needs}; needs != r.needs {
		r.needs, r.shifted = needs, now
	}
	if e.Budget == 0 || held.reported <= e.Budget {
		r.overSince = time.Time{}
		return false
	}
	if r.overSince.IsZero() {
		r.overSince = now
	}
	return held.certain > e.Budget && max(now.Sub(r.shifted), now.Sub(r.overSince)) >= overBudgetFor
}

// hasNewRange reports whether a table has a range whose history the last report of its parent may count too. The caller holds l.mu.
func (l *Leader) hasNewRange(table base.TableID) bool {
	for _, r := range l.ranges {
		if r.table == table && time.Since(r.termAt) < overBudgetFor {
			return true
		}
	}
	return false
}

// holding is the bytes of history that an export holds.
type holding struct {
	reported int64 // after a handover of leadership, this counts some ranges twice
	certain  int64 // leaves out the nodes that may be counting a range twice
}

// heldBytes adds up what the live nodes say that each export holds. The caller holds l.mu.
func (l *Leader) heldBytes() map[meta.ExportID]holding {
	held := map[meta.ExportID]holding{}
	for id, n := range l.nodes {
		if len(n.survey.Held) == 0 || l.silence(id) >= overBudgetFor {
			continue
		}
		outdated := slices.ContainsFunc(n.survey.Led, func(led Led) bool {
			r := l.ranges[led.Range]
			return r != nil && r.leader != id
		})
		for _, h := range n.survey.Held {
			sum := held[h.Export]
			sum.reported += h.Bytes
			if !outdated {
				sum.certain += h.Bytes
			}
			held[h.Export] = sum
		}
	}
	return held
}
