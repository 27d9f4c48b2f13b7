package control

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

const (
	// A download must be forecast to finish within this part of the lease that it has left, since the cluster's pace
	// can fall. That margin wastes no capacity, because a cluster that refuses an export is already sending all that it can.
	safeLeasePart = 0.7
	// noticeableDelay is the factor by which a new export must slow a download for that to be a reason to refuse the new one.
	noticeableDelay = 1.01
)

// download is an export as a forecast sees it. Times are in seconds from now.
type download struct {
	bytes float64 // that it has yet to take
	lease float64
	most  float64 // bytes a second that its link can take; infinite if that is not what limits it
}

// forecast models downloads that share a cluster which can send at most capacity bytes a second.
// Each download gets an equal share, and what a slow link cannot take goes to the others.
type forecast struct {
	capacity  float64
	downloads []download
}

// with returns a forecast that has one more download, which comes last.
func (f forecast) with(d download) forecast {
	return forecast{f.capacity, append(slices.Clip(f.downloads), d)}
}

func (d download) running() bool { return d.bytes > 0 && d.lease > 0 }

// step returns the forecast at the moment when the next download finishes or
// expires, and the time until then. That time is infinite if no download is running.
func (f forecast) step() (forecast, float64) {
	var order []int
	for i, d := range f.downloads {
		if d.running() {
			order = append(order, i)
		}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(f.downloads[a].most, f.downloads[b].most) })
	rates, spare, seconds := make([]float64, len(f.downloads)), f.capacity, math.Inf(1)
	for n, i := range order {
		d := f.downloads[i]
		rates[i] = min(d.most, spare/float64(len(order)-n))
		spare, seconds = spare-rates[i], min(seconds, d.lease, d.bytes/rates[i])
	}
	next := forecast{f.capacity, slices.Clone(f.downloads)}
	for _, i := range order {
		d := &next.downloads[i]
		if d.lease -= seconds; d.bytes/rates[i] <= seconds {
			d.bytes = 0
		} else {
			d.bytes -= rates[i] * seconds
		}
	}
	return next, seconds
}

// finishes returns the time at which each download finishes, or infinity for one whose lease runs out first.
func (f forecast) finishes() []float64 {
	times := slices.Repeat([]float64{math.Inf(1)}, len(f.downloads))
	for now, seconds := 0.0, 0.0; !math.IsInf(now, 1); now += seconds {
		for i, d := range f.downloads {
			if d.bytes <= 0 {
				times[i] = min(times[i], now)
			}
		}
		f, seconds = f.step()
	}
	return times
}

// hasRoomFor reports whether a new export would endanger no download that can finish, and would itself finish if it could do so
// alone. An export that could not finish even alone is not refused for that, because its client may want only part of the file.
func (f forecast) hasRoomFor(newcomer download) bool {
	before, after := f.finishes(), f.with(newcomer).finishes()
	for i, d := range f.downloads {
		if d.running() && after[i] > max(safeLeasePart*d.lease, noticeableDelay*before[i]) {
			return false
		}
	}
	alone := newcomer.bytes / f.capacity
	return after[len(before)] <= max(safeLeasePart*newcomer.lease, noticeableDelay*alone) || alone >= newcomer.lease
}

// isSafeWith reports whether a newcomer could share the cluster with the other downloads from start to end, and
// finish with slack. Unlike [forecast.hasRoomFor], it makes no exception for one that could not finish alone.
func (f forecast) isSafeWith(newcomer download) bool {
	times := f.with(newcomer).finishes()
	return times[len(times)-1] <= safeLeasePart*newcomer.lease && f.hasRoomFor(newcomer)
}

// waitFor returns how long a newcomer must wait for room. It searches among the moments at which downloads end.
func (f forecast) waitFor(newcomer download) float64 {
	if !slices.ContainsFunc(f.downloads, download.running) || f.hasRoomFor(newcomer) {
		return 0
	}
	var futures []forecast
	var times []float64
	for now := 0.0; slices.ContainsFunc(f.downloads, download.running); {
		var seconds float64
		f, seconds = f.step()
		now += seconds
		futures, times = append(futures, f), append(times, now)
	}
	// There is always room at the last of those moments, because the new export would then be alone.
	return times[sort.Search(len(futures)-1, func(i int) bool { return futures[i].hasRoomFor(newcomer) })]
}
