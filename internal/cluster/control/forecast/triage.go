package forecast

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// If the pace falls far enough, downloads that share it equally all get most of their bytes, and all expire. So some of those
// then yield, which means that they get a small share of whatever the others can use, and all that they cannot.
//
//   - Each download is judged by its own rate while none yielded, since a byte of one may cost many times as much as another's.
//   - None yields that would finish at that rate, and none unless another is saved by it.
//   - A verdict soon lapses, since the pace may have changed again.

const (
	// measuringSeconds is how long all have equal shares before a verdict.
	measuringSeconds = 10
	// A verdict stands until the first of the saved should have finished, but for no more than one part in
	// verdictPart of any lease that it puts at risk. It always stands for leastVerdictSeconds.
	verdictPart, leastVerdictSeconds = 8, 2 * measuringSeconds
	// savedLeasePart of its lease must be enough for a download to be saved. The rest is for measuring.
	savedLeasePart = 0.9
	// A download is late only if it would expire at doubt times the pace that was measured.
	doubt = 1.1
)

// Progress is how far a download has got that waits for the cluster, and not for its link.
type Progress[ID comparable] struct {
	ID          ID
	Sent, Total float64 // bytes
	Lease       float64 // seconds from now
	Own, Shared Holding // against its own budget, and against that of the fullest node
}

// secondsLeft returns how long the export will last, given its progress some seconds ago.
func (p Progress[ID]) secondsLeft(earlier Progress[ID], seconds float64) float64 {
	return min(p.Lease, p.Own.secondsLeft(earlier.Own, seconds), p.Shared.secondsLeft(earlier.Shared, seconds))
}

// Share returns the part of another's share that each download gets which yields.
type Share func(yielding, others int) float64

// Triage decides which downloads yield.
type Triage[ID comparable] struct {
	yielding     []ID
	began, until float64             // of the measurement or the verdict
	earlier      map[ID]Progress[ID] // when the measurement began
}

// Yielding returns those that yield at some time, in seconds.
// It should be called every second or so. The result never changes.
func (t *Triage[ID]) Yielding(now float64, share Share, all []Progress[ID]) []ID {
	if now < t.until {
		return t.yielding
	}
	var ids []ID
	equal := Forecast{Capacity: float64(len(t.earlier))} // its unit is what one share has delivered in a second
	for _, p := range all {
		earlier, known := t.earlier[p.ID]
		if !known || earlier.Sent >= p.Sent {
			continue
		}
		seconds := now - t.began
		if d := (Download{(p.Total - p.Sent) * seconds / (p.Sent - earlier.Sent), p.secondsLeft(earlier, seconds), math.Inf(1)}); d.Running() {
			ids, equal.Downloads = append(ids, p.ID), append(equal.Downloads, d)
		}
	}
	t.yielding, t.earlier = nil, map[ID]Progress[ID]{}
	if yielding, seconds := equal.triage(share); len(yielding) > 0 {
		for _, i := range yielding {
			t.yielding = append(t.yielding, ids[i])
		}
		t.until = now + max(seconds, leastVerdictSeconds)
		return t.yielding
	}
	for _, p := range all {
		if p.Sent > 0 { // the wait for a first byte says nothing of its rate
			t.earlier[p.ID] = p
		}
	}
	t.began, t.until = now, now+measuringSeconds
	return nil
}

// triage returns the downloads that should yield, and for how long.
func (f Forecast) triage(share Share) (yielding []int, seconds float64) {
	need := func(d Download) float64 { return d.Bytes / d.Lease }
	if !slices.ContainsFunc(f.Downloads, func(d Download) bool { return need(d)*float64(len(f.Downloads)) > f.Capacity }) {
		return nil, 0
	}
	var safe []Download
	var late []int
	for i, finish := range (Forecast{doubt * f.Capacity, f.Downloads}).Finishes() {
		if math.IsInf(finish, 1) {
			late = append(late, i)
		} else {
			safe = append(safe, f.Downloads[i])
		}
	}
	slices.SortStableFunc(late, func(a, b int) int { return cmp.Compare(need(f.Downloads[a]), need(f.Downloads[b])) })
	// finishes returns when the first few of the late would finish if the rest yielded, or nil unless that is in time.
	finishes := func(saved int) []float64 {
		yielding, others := len(late)-saved, len(safe)+saved
		next := Forecast{Capacity: f.Capacity / (1 + share(yielding, others)*float64(yielding)/float64(others))}
		for _, i := range late[:saved] {
			next.Downloads = append(next.Downloads, f.Downloads[i])
		}
		next.Downloads = append(next.Downloads, safe...)
		times := next.Finishes()[:saved]
		for i, finish := range times {
			if finish > savedLeasePart*next.Downloads[i].Lease {
				return nil
			}
		}
		return times
	}
	saved := sort.Search(len(late)-1, func(n int) bool { return finishes(n+1) == nil })
	if saved == 0 {
		return nil, 0
	}
	seconds = slices.Min(finishes(saved))
	for _, i := range late[saved:] {
		seconds = min(seconds, f.Downloads[i].Lease/verdictPart)
	}
	return late[saved:], seconds
}
