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
	// Those that go first are as many as can finish in turnPart of their leases. If they were all that could finish in time, they
	// would finish together, and an error would lose them all: alone, they may no longer share their rendering.
	// One goes first alone if savedLeasePart of its lease is enough.
	turnPart, savedLeasePart = 0.25, 0.9
	// A download is late only if it would expire at paceMargin times the pace that was measured.
	paceMargin = 1.1
)

// Progress is how far a download has got that waits for the cluster, and not for its link.
type Progress[ID comparable] struct {
	ID          ID
	Sent, Total float64 // bytes
	Lease       float64 // seconds from now
	Age         float64 // seconds since its export was created
	Holdings
}

// Share returns the part of another's share that each download gets which yields.
type Share func(yielding, others int) float64

// Triage decides which downloads yield.
type Triage[ID comparable] struct {
	yielding     []ID
	began, until float64        // of the measurement or the verdict
	sent         map[ID]float64 // when the measurement began
	trends       map[ID]trend
}

// Yielding returns those that yield at some time, in seconds.
// It should be called every second or so. The result never changes.
func (t *Triage[ID]) Yielding(now float64, share Share, all []Progress[ID]) []ID {
	if now < t.until {
		return t.yielding
	}
	var ids []ID
	equal := Forecast{Capacity: float64(len(t.sent))} // its unit is what one share has delivered in a second
	trends := map[ID]trend{}
	for _, p := range all {
		trends[p.ID] = t.trends[p.ID].with(p.Holdings, now, p.Age)
		had, known := t.sent[p.ID]
		if !known || had >= p.Sent {
			continue
		}
		rate := (p.Sent - had) / (now - t.began)
		d := Download{(p.Total - p.Sent) / rate, min(p.Lease, trends[p.ID].secondsLeft(p.Holdings, now, rate/p.Total)), math.Inf(1)}
		if d.Running() {
			ids, equal.Downloads = append(ids, p.ID), append(equal.Downloads, d)
		}
	}
	t.yielding, t.sent, t.trends = nil, map[ID]float64{}, trends
	if yielding, seconds := equal.triage(share); len(yielding) > 0 {
		for _, i := range yielding {
			t.yielding = append(t.yielding, ids[i])
		}
		t.until = now + max(seconds, leastVerdictSeconds)
		return t.yielding
	}
	for _, p := range all {
		if p.Sent > 0 { // the wait for a first byte says nothing of its rate
			t.sent[p.ID] = p.Sent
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
	for i, finish := range (Forecast{paceMargin * f.Capacity, f.Downloads}).Finishes() {
		if math.IsInf(finish, 1) {
			late = append(late, i)
		} else {
			safe = append(safe, f.Downloads[i])
		}
	}
	slices.SortStableFunc(late, func(a, b int) int { return cmp.Compare(need(f.Downloads[a]), need(f.Downloads[b])) })
	// finishes returns when the first few of the late would finish if the rest yielded, or nil unless that is within some part of their leases.
	finishes := func(saved int, part float64) []float64 {
		yielding, others := len(late)-saved, len(safe)+saved
		next := Forecast{Capacity: f.Capacity / (1 + share(yielding, others)*float64(yielding)/float64(others))}
		for _, i := range late[:saved] {
			next.Downloads = append(next.Downloads, f.Downloads[i])
		}
		next.Downloads = append(next.Downloads, safe...)
		times := next.Finishes()[:saved]
		for i, finish := range times {
			if finish > part*next.Downloads[i].Lease {
				return nil
			}
		}
		return times
	}
	if len(late) < 2 || finishes(1, savedLeasePart) == nil {
		return nil, 0
	}
	saved := 1 + sort.Search(len(late)-2, func(n int) bool { return finishes(n+2, turnPart) == nil })
	seconds = slices.Min(finishes(saved, savedLeasePart))
	for _, i := range late[saved:] {
		seconds = min(seconds, f.Downloads[i].Lease/verdictPart)
	}
	return late[saved:], seconds
}
