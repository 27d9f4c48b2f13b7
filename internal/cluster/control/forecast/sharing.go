package forecast

import (
	"cmp"
	"math"
	"slices"
)

// An equal share only grows, as downloads end. So a download takes equal shares until its link can take no more, and its link's rate from then on.
// All that take equal shares get the same bytes, so they finish in the order of their lengths. That makes a forecast three sorts and one pass.

// sharing is a forecast that is being worked out. Downloads are named by their indexes.
type sharing struct {
	courses []course
	now     float64

	sharers int     // how many take equal shares
	spare   float64 // the capacity that they share
	served  float64 // the bytes that each of them has had

	// These may still list downloads that have ended, or that no longer take equal shares.
	byBytes, byLink []int
	timed           []ending // those whose times no share can change, earliest first
}

// course is what has become of a download.
type course struct {
	Download         // as it was at since
	since    float64 // when it ended, or its link began to limit it
	phase    phase
}

type phase uint8

const (
	ended phase = iota
	takingShares
	limitedByLink
)

// ending is the moment when a download finishes, or else expires.
type ending struct {
	at       float64
	download int
	finishes bool
}

func byTime(a, b ending) int { return cmp.Compare(a.at, b.at) }

func (f Forecast) begin() *sharing {
	n := len(f.Downloads)
	s := &sharing{courses: make([]course, n), spare: f.Capacity, byBytes: make([]int, 0, n), timed: make([]ending, 0, n)}
	for i, d := range f.Downloads {
		s.courses[i].Download = d
		if !d.Running() {
			continue
		}
		s.courses[i].phase = takingShares
		s.byBytes, s.timed = append(s.byBytes, i), append(s.timed, ending{at: d.Lease, download: i})
		if d.Most < f.Capacity {
			s.byLink = append(s.byLink, i)
		}
	}
	s.sharers = len(s.byBytes)
	slices.SortFunc(s.byBytes, func(a, b int) int { return cmp.Compare(f.Downloads[a].Bytes, f.Downloads[b].Bytes) })
	slices.SortFunc(s.byLink, func(a, b int) int { return cmp.Compare(f.Downloads[a].Most, f.Downloads[b].Most) })
	slices.SortFunc(s.timed, byTime)
	return s
}

func (s *sharing) share() float64 { return s.spare / float64(max(s.sharers, 1)) }

// left returns the bytes that a download has yet to take.
func (s *sharing) left(download int) float64 {
	switch c := s.courses[download]; c.phase {
	case takingShares:
		return max(c.Bytes-s.served, 0)
	case limitedByLink:
		return max(c.Bytes-c.Most*(s.now-c.since), 0)
	default:
		return c.Bytes
	}
}

// enter moves a running download to a later phase.
func (s *sharing) enter(download int, next phase) {
	c := &s.courses[download]
	c.Bytes, c.since = s.left(download), s.now
	if c.phase == takingShares {
		s.sharers--
	} else {
		s.spare += c.Most
	}
	if next == limitedByLink {
		s.spare -= c.Most
	}
	c.phase = next
}

// limitByLinks gives no download more than its link can take.
func (s *sharing) limitByLinks() {
	for ; len(s.byLink) > 0; s.byLink = s.byLink[1:] {
		download := s.byLink[0]
		c := &s.courses[download]
		if c.phase == ended {
			continue
		}
		if c.Most > s.share() {
			return
		}
		s.enter(download, limitedByLink)
		if finish := (ending{s.now + c.Bytes/c.Most, download, true}); finish.at <= c.Lease {
			place, _ := slices.BinarySearchFunc(s.timed, finish, byTime)
			s.timed = slices.Insert(s.timed, place, finish)
		}
	}
}

// next returns the next ending. It reports false if no download is running.
func (s *sharing) next() (ending, bool) {
	s.limitByLinks()
	for len(s.timed) > 0 && s.courses[s.timed[0].download].phase == ended {
		s.timed = s.timed[1:]
	}
	for len(s.byBytes) > 0 && s.courses[s.byBytes[0]].phase != takingShares {
		s.byBytes = s.byBytes[1:]
	}
	if len(s.timed) == 0 {
		return ending{}, false
	}
	if len(s.byBytes) > 0 {
		shortest := s.byBytes[0]
		if at := s.now + s.left(shortest)/s.share(); at <= s.timed[0].at {
			return ending{at, shortest, true}, true
		}
	}
	return s.timed[0], true
}

// runUntil ends the downloads that end by some time, and goes on to that time if any is still running then.
func (s *sharing) runUntil(until float64) *sharing {
	for e, running := s.next(); running; e, running = s.next() {
		at := min(e.at, until)
		s.served, s.now = s.served+s.share()*(at-s.now), at
		if e.at > until {
			break
		}
		c := &s.courses[e.download]
		if e.finishes && c.phase == takingShares {
			s.served = c.Bytes // so that rounding does not part it from others of its length
		}
		s.enter(e.download, ended)
		if e.finishes {
			c.Bytes = 0
		}
	}
	return s
}

// after returns the forecast as it will be in some seconds.
func (f Forecast) after(seconds float64) Forecast {
	s := f.begin().runUntil(seconds)
	later := Forecast{f.Capacity, make([]Download, len(f.Downloads))}
	for i, d := range f.Downloads {
		later.Downloads[i] = Download{s.left(i), d.Lease - seconds, d.Most}
	}
	return later
}

// Finishes returns the time at which each download finishes, or infinity for one whose lease runs out first.
func (f Forecast) Finishes() []float64 {
	times := make([]float64, len(f.Downloads))
	for i, c := range f.begin().runUntil(math.Inf(1)).courses {
		times[i] = c.since
		if c.Bytes > 0 {
			times[i] = math.Inf(1)
		}
	}
	return times
}

// endings returns the moments at which running downloads finish or expire, in order.
func (f Forecast) endings() (times []float64) {
	for i, c := range f.begin().runUntil(math.Inf(1)).courses {
		if f.Downloads[i].Running() {
			times = append(times, c.since)
		}
	}
	slices.Sort(times)
	return slices.Compact(times)
}
