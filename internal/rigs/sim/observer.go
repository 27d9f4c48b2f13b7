package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const feedEvery = 100 * time.Millisecond

// copies returns a group's voters, and its observer if it has one.
func (g *group) copies() []*replica {
	if g.observer == nil {
		return g.replicas[:]
	}
	return append(slices.Clone(g.replicas[:]), g.observer)
}

// startObservers runs one export node, and breaks it in every way while the storm lasts.
// Nothing else in the world looks at an observer, so all that can go wrong is what the audits read from one.
func (w *world) startObservers() {
	w.every(feedEvery/2, func() {
		for _, g := range w.rangeGroups() {
			if w.chance(0.7) {
				g.feed(pick(w, g.replicas[:]...))
			}
		}
	})
	for _, fault := range []func(){
		func() { w.crash(w.exportDisk) },
		func() { pick(w, w.rangeGroups()...).dropObserver() },
		func() { w.backup = maps.Clone(w.exportDisk.records) },
		w.restoreBackup,
	} {
		w.every(pick(w, stormTime/12, stormTime/3, 2*stormTime), fault)
	}
}

// feed brings the observer as far as a voter has come, or seeds it from that.
func (g *group) feed(source *replica) {
	switch {
	case source.machine == nil:
	case g.observer != nil:
		g.observer.applyUpTo(source.applied)
	case !slices.ContainsFunc(g.rangeGroups(), func(other *group) bool {
		return other.observer != nil && other.observer.machine.Descriptor().Span.Overlaps(source.machine.Descriptor().Span)
	}):
		g.observer = g.newReplica(g.exportDisk)
		g.observer.buffer.writes, g.observer.applied = source.records(), source.applied
		g.observer.install(source.machine.AppendState(nil))
		if g.observer.asRange().Report().HistoryBytes > 0 {
			g.mark("an observer is seeded with history")
		}
	}
}

func (r *replica) splitObserver(c *statemachine.Child) {
	child := r.world.group(c.Descriptor.ID)
	r.buffer.Set(child.stateKey(), append(savedAt(0), c.State...))
	r.save()
	child.observer = child.newReplica(r.exportDisk)
	child.observer.restore()
	r.mark("an observer splits")
	if child.retired {
		child.dropObserver()
	}
}

// dropObserver removes an observer, as happens when it is too far behind, is moved, or takes room on a full disk.
func (g *group) dropObserver() {
	if g.observer != nil {
		g.observer.erase()
		g.observer = nil
		g.mark("an observer is dropped")
	}
}

// restoreBackup empties the disk, if there is no backup yet.
func (w *world) restoreBackup() {
	w.exportDisk.records = records{}
	maps.Copy(w.exportDisk.records, w.backup)
	w.exportDisk.flush()
	w.restoreObservers()
	if len(w.backup) > 0 {
		w.mark("the export node goes back to an old disk")
	}
}

func (w *world) restoreObservers() {
	for _, g := range w.groups[1:] {
		g.observer = g.newReplica(w.exportDisk)
		g.observer.restore()
		if g.observer.machine == nil {
			g.observer = nil
		} else if g.retired {
			g.dropObserver()
		}
	}
}

// settleObservers requires that every range gets an observer that has all of its log. Parents come before their children.
func (w *world) settleObservers() {
	for _, g := range w.rangeGroups() {
		g.feed(g.replicas[0])
		if g.observer == nil || g.observer.applied != len(g.log) {
			failf("range %d has no observer that is up to date", g.id)
		}
	}
}
