// Package forecast predicts when downloads that share a cluster will finish, and so whether there is room for another.
package forecast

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

// Download is an export as a forecast sees it. Times are in seconds from now.
type Download struct {
	Bytes float64 // that it has yet to take
	Lease float64
	Most  float64 // bytes a second that its link can take; infinite if that is not what limits it
}

// Forecast models downloads that share a cluster which can send at most capacity bytes a second.
// Each download gets an equal share, and what a slow link cannot take goes to the others.
type Forecast struct {
	Capacity  float64
	Downloads []Download
}

// with returns a forecast that has one more download, which comes last.
func (f Forecast) with(d Download) Forecast {
	return Forecast{f.Capacity, append(slices.Clip(f.Downloads), d)}
}

// Running reports whether the download has neither finished nor expired.
func (d Download) Running() bool { return d.Bytes > 0 && d.Lease > 0 }

// step returns the forecast at the moment when the next download finishes or
// expires, and the time until then. That time is infinite if no download is running.
func (f Forecast) step() (Forecast, float64) {
	var order []int
	for i, d := range f.Downloads {
		if d.Running() {
			order = append(order, i)
		}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(f.Downloads[a].Most, f.Downloads[b].Most) })
	rates, spare, seconds := make([]float64, len(f.Downloads)), f.Capacity, math.Inf(1)
	for n, i := range order {
		d := f.Downloads[i]
		rates[i] = min(d.Most, spare/float64(len(order)-n))
		spare, seconds = spare-rates[i], min(seconds, d.Lease, d.Bytes/rates[i])
	}
	next := Forecast{f.Capacity, slices.Clone(f.Downloads)}
	for _, i := range order {
		d := &next.Downloads[i]
		if d.Lease -= seconds; d.Bytes/rates[i] <= seconds {
			d.Bytes = 0
		} else {
			d.Bytes -= rates[i] * seconds
		}
	}
	return next, seconds
}

// Finishes returns the time at which each download finishes, or infinity for one whose lease runs out first.
func (f Forecast) Finishes() []float64 {
	times := slices.Repeat([]float64{math.Inf(1)}, len(f.Downloads))
	for now, seconds := 0.0, 0.0; !math.IsInf(now, 1); now += seconds {
		for i, d := range f.Downloads {
			if d.Bytes <= 0 {
				times[i] = min(times[i], now)
			}
		}
		f, seconds = f.step()
	}
	return times
}

// hasRoomFor reports whether a new export would endanger no download that can finish, and would itself finish if it could do so
// alone. An export that could not finish even alone is not refused for that, because its client may want only part of the file.
func (f Forecast) hasRoomFor(newcomer Download) bool {
	before, after := f.Finishes(), f.with(newcomer).Finishes()
	for i, d := range f.Downloads {
		if d.Running() && after[i] > max(safeLeasePart*d.Lease, noticeableDelay*before[i]) {
			return false
		}
	}
	alone := newcomer.Bytes / f.Capacity
	return after[len(before)] <= max(safeLeasePart*newcomer.Lease, noticeableDelay*alone) || alone >= newcomer.Lease
}

// IsSafeWith reports whether a newcomer could share the cluster with the other downloads from start to end, and
// finish with slack. Unlike [Forecast.hasRoomFor], it makes no exception for one that could not finish alone.
func (f Forecast) IsSafeWith(newcomer Download) bool {
	times := f.with(newcomer).Finishes()
	return times[len(times)-1] <= safeLeasePart*newcomer.Lease && f.hasRoomFor(newcomer)
}

// WaitFor returns how long a newcomer must wait for room. It searches among the moments at which downloads end.
func (f Forecast) WaitFor(newcomer Download) float64 {
	if !slices.ContainsFunc(f.Downloads, Download.Running) || f.hasRoomFor(newcomer) {
		return 0
	}
	var futures []Forecast
	var times []float64
	for now := 0.0; slices.ContainsFunc(f.Downloads, Download.Running); {
		var seconds float64
		f, seconds = f.step()
		now += seconds
		futures, times = append(futures, f), append(times, now)
	}
	// There is always room at the last of those moments, because the new export would then be alone.
	return times[sort.Search(len(futures)-1, func(i int) bool { return futures[i].hasRoomFor(newcomer) })]
}
