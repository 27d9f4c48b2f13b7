// Package forecast predicts when downloads that share a cluster will finish, and so whether there is room for another.
package forecast

import (
	"slices"
	"sort"
	"sync"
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

// hasRoomFor reports whether a new export would endanger no download that can finish, and would itself finish if it could do so
// alone. An export that could not finish even alone is not refused for that, because its client may want only part of the file.
func (f Forecast) hasRoomFor(newcomer Download) bool {
	after, alone := f.with(newcomer).latestFinishes(), newcomer.Bytes/f.Capacity
	inTime := after[len(f.Downloads)] <= max(safeLeasePart*newcomer.Lease, noticeableDelay*alone)
	return (inTime || alone >= newcomer.Lease) && f.tolerates(after)
}

// IsSafeWith reports whether a newcomer could share the cluster with the other downloads from start to end, and
// finish with slack. Unlike [Forecast.hasRoomFor], it makes no exception for one that could not finish alone.
func (f Forecast) IsSafeWith(newcomer Download) bool {
	after := f.with(newcomer).latestFinishes()
	return after[len(f.Downloads)] <= safeLeasePart*newcomer.Lease && f.tolerates(after)
}

// latestFinishes is [Forecast.Finishes], or else later times if even those leave every download its slack. They need no sorting.
// Whenever a download's link does not limit it, the cluster is sending all that it can, which cannot last longer than all the bytes take.
func (f Forecast) latestFinishes() []float64 {
	var bytes float64
	for _, d := range f.Downloads {
		bytes += max(d.Bytes, 0)
	}
	times := make([]float64, len(f.Downloads))
	for i, d := range f.Downloads {
		times[i] = bytes/f.Capacity + max(d.Bytes, 0)/d.Most
		if hasSlack := times[i] <= safeLeasePart*d.Lease; !hasSlack {
			return f.Finishes()
		}
	}
	return times
}

// tolerates reports whether each download that finished at a later time would keep its slack, or hardly notice.
func (f Forecast) tolerates(later []float64) bool {
	before := sync.OnceValue(f.Finishes)
	for i, d := range f.Downloads {
		if d.Running() && later[i] > safeLeasePart*d.Lease && later[i] > noticeableDelay*before()[i] {
			return false
		}
	}
	return true
}

// WaitFor returns how long a newcomer must wait for room. It searches among the moments at which downloads end.
func (f Forecast) WaitFor(newcomer Download) float64 {
	if !slices.ContainsFunc(f.Downloads, Download.Running) || f.hasRoomFor(newcomer) {
		return 0
	}
	// There is always room at the last of those moments, because the new export would then be alone.
	times := f.endings()
	return times[sort.Search(len(times)-1, func(i int) bool { return f.after(times[i]).hasRoomFor(newcomer) })]
}
