package control

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// Downloads share the cluster equally, so if its pace falls far enough, those that began together would all expire just short of their ends.
// Then some yield, so that the rest finish. The choice is made afresh twice a second.
//
// A dip may pass, and what one download leaves is of no use to others that wait for the same rendering.
// So a download yields only once it would expire even if the best pace that has been seen came back at once.

const (
	// rescuedLeasePart is the part of the lease that it has left within which a download should finish once others yield to it.
	rescuedLeasePart = 0.85
	// leastRecovery is the least factor by which the pace is hoped to rise again, since this leader may have seen it only while it was low.
	leastRecovery = 1.5
)

// yielders are the exports that the briefings tell the nodes to slow.
type yielders struct {
	ids  []meta.ExportID // replaced whole, since briefings share it
	best float64         // the cluster's highest rate since it last had no download
}

// choose returns the next yielders. full says that the cluster can send no more than it does.
func (y yielders) choose(o outlook, full bool) (next yielders) {
	if len(o.all.downloads) > 0 {
		next.best = max(y.best, o.all.capacity)
	}
	if !full {
		return next
	}
	hope := forecast{max(next.best, leastRecovery*o.all.capacity), slices.Clone(o.all.downloads)}
	for i := range hope.downloads {
		hope.downloads[i].most = math.Inf(1)
	}
	atBest := hope.finishes()
	for _, i := range o.all.yielding() {
		if id, measured := o.measured[i]; measured && math.IsInf(atBest[i], 1) {
			next.ids = append(next.ids, id)
		}
	}
	return next
}

func (l *Leader) chooseYielders(a application) {
	l.mu.Lock()
	last := l.yielders
	o, waiting := l.forecast(a)
	full := waiting && (l.most(l.exporters(a.members), saturated) || l.most(meta.StorageNode.Among(a.members), saturated))
	l.mu.Unlock()

	next := last.choose(o, full) // this can take a while
	if len(next.ids) > len(last.ids) {
		l.Logger.Warn("not all exports can finish within their leases at the present pace, so some are slowed for the others", "slowed", next.ids)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.yielders = next
}

// without returns a forecast in which some downloads have stopped.
func (f forecast) without(places []int) forecast {
	rest := forecast{f.capacity, slices.Clone(f.downloads)}
	for _, i := range places {
		rest.downloads[i].lease = 0
	}
	return rest
}

// yielding returns the places of the downloads that should make way. It spares as many as it can, those that need the lowest rates first.
func (f forecast) yielding() []int {
	equal := f.finishes()
	var doomed, hopeless []int
	for i, d := range f.downloads {
		switch {
		case !d.running() || !math.IsInf(equal[i], 1):
		case d.bytes/min(d.most, f.capacity) < d.lease:
			doomed = append(doomed, i)
		default:
			hopeless = append(hopeless, i)
		}
	}
	need := func(i int) float64 { return f.downloads[i].bytes / f.downloads[i].lease }
	slices.SortStableFunc(doomed, func(a, b int) int { return cmp.Compare(need(a), need(b)) })
	late := func(i int, finishes []float64) bool { return finishes[i] > rescuedLeasePart*f.downloads[i].lease }
	allBut := func(spared int) []int { return slices.Concat(doomed[spared:], hopeless) }

	spared := sort.Search(len(doomed), func(last int) bool {
		finishes := f.without(allBut(last + 1)).finishes()
		// One that can only just finish is still better than none.
		return (last > 0 || math.IsInf(finishes[doomed[0]], 1)) && slices.ContainsFunc(doomed[:last+1], func(i int) bool { return late(i, finishes) })
	})
	for i, finish := range f.without(allBut(spared)).finishes() {
		if late(i, equal) && noticeableDelay*finish < equal[i] {
			return allBut(spared)
		}
	}
	return nil // nobody would gain
}
