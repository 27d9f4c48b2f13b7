package meta

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// ExpiriesSince is the version from which commands carry the voters' wall clocks, and leases can have [Expiries].
const ExpiriesSince base.Version = 5

// Expiry is the end of a lease by one voter's wall clock.
type Expiry struct {
	Node base.NodeID
	At   time.Time
}

// Expiries stand in for the ExpiresAt of a lease or an overlap that began while no majority of the voters agreed on the time of day.
// Each clock is then compared only with itself, so a right one never leaves more than there is, whichever of them that is.
// They are replaced, and never changed.
type Expiries []Expiry

// bounds returns the earliest and the latest expiry by a node's clock, leaving out any after notAfter unless that is zero. A node that has none of its own may share any.
func (x Expiries) bounds(node base.NodeID, notAfter time.Time) (first, last time.Time) {
	hasOwn := slices.ContainsFunc(x, func(e Expiry) bool { return e.Node == node })
	for _, e := range x {
		if hasOwn && e.Node != node || !notAfter.IsZero() && e.At.After(notAfter) {
			continue
		}
		if first.IsZero() || e.At.Before(first) {
			first = e.At
		}
		if e.At.After(last) {
			last = e.At
		}
	}
	return first, last
}

// most reports whether something is true of most voters' clocks. It is not, unless one of the expiries must be from a right clock.
func (x Expiries) most(w WallClocks, holds func(base.NodeID, time.Time) bool) bool {
	count := 0
	for i, node := range w.Nodes {
		if holds(node, w.Readings[i]) {
			count++
		}
	}
	return count > w.Voters/2 && 2*len(x) >= w.Voters
}

// allow is [WallClocks.allow], for clocks that were read some time ago.
func (x Expiries) allow(w WallClocks, ago, left time.Duration) bool {
	return x.most(w, func(node base.NodeID, reading time.Time) bool {
		first, _ := x.bounds(node, reading.Add(ago+left+goneBack))
		return first.After(reading.Add(ago))
	})
}

func (x Expiries) havePassed(w WallClocks) bool {
	return x.most(w, func(node base.NodeID, reading time.Time) bool {
		_, last := x.bounds(node, time.Time{})
		return !reading.Before(last)
	})
}

// left returns what most voters' clocks leave by their own expiries, if they agree on that.
func (x Expiries) left(w WallClocks) (time.Duration, bool) {
	var lefts []time.Duration
	for _, e := range x {
		if i := slices.Index(w.Nodes, e.Node); i >= 0 {
			lefts = append(lefts, e.At.Sub(w.Readings[i]))
		}
	}
	slices.Sort(lefts)
	return agreed(lefts, w.Voters, func(a, b time.Duration) time.Duration { return a - b })
}

// earliest returns the expiries of whichever of two leases ends first, if either has any. Each lease's ExpiresAt goes with its own.
func (x Expiries) earliest(at time.Time, y Expiries, yAt time.Time) (both Expiries) {
	by := func(of Expiries, otherwise time.Time, node base.NodeID) time.Time {
		if first, _ := of.bounds(node, time.Time{}); len(of) > 0 {
			return first
		}
		return otherwise
	}
	for _, e := range slices.Concat(x, y) {
		if !slices.ContainsFunc(both, func(has Expiry) bool { return has.Node == e.Node }) {
			both = append(both, Expiry{e.Node, slices.MinFunc([]time.Time{by(x, at, e.Node), by(y, yAt, e.Node)}, time.Time.Compare)})
		}
	}
	return both
}

// agreed returns the middle of a majority of some sorted values, if those are within [Agreement].
func agreed[T any](sorted []T, voters int, sub func(a, b T) time.Duration) (middle T, found bool) {
	for i, span := 0, voters/2; i+span < len(sorted); i++ {
		if sub(sorted[i+span], sorted[i]) <= Agreement {
			return sorted[i+span/2], true
		}
	}
	return middle, false
}

// Agreed returns the time of day, if most of the clocks show it.
func (w WallClocks) Agreed() (time.Time, bool) { return agreed(w.Readings, w.Voters, time.Time.Sub) }

// fits reports whether a date is right. It may be a little early, since a request is dated before its pin is made.
func fits(date, right time.Time) bool {
	return date.Sub(right) <= Agreement && right.Sub(date) <= goneBack
}

// expiries returns those of a lease that begins now, or nil if most clocks bear out the date of its request.
func (w WallClocks) expiries(dated time.Time, leeway, length time.Duration) (x Expiries) {
	if now, sure := w.Agreed(); sure && leeway == 0 && fits(dated, now) {
		return nil
	}
	for i, node := range w.Nodes {
		x = append(x, Expiry{node, w.Readings[i].Add(length)})
	}
	return x
}

// settleExpiries gives a lease one expiry again, once most clocks agree on the time of day and it is known how much is left.
func (m *Machine) settleExpiries() {
	now, sure := m.walls.Agreed()
	settle := func(x *Expiries, expiresAt *time.Time, leeway *time.Duration, deadline base.Time, crossedGap bool) bool {
		if !sure || len(*x) == 0 {
			return false
		}
		left := deadline.Sub(m.Now)
		if crossedGap {
			byWalls, known := x.left(m.walls)
			left = min(left, byWalls)
			if !known {
				return false
			}
		}
		if right := now.Add(left); right.Sub(*expiresAt).Abs() > Agreement {
			*expiresAt = right
		}
		*x, *leeway = nil, 0
		m.changed()
		return true
	}
	for i := range m.Catalog.Exports {
		e := &m.Catalog.Exports[i]
		settle(&e.Expiries, &e.ExpiresAt, &e.Leeway, e.Deadline, e.CrossedGap)
	}
	for i := range m.Catalog.Snapshots {
		s := &m.Catalog.Snapshots[i]
		settle(&s.Expiries, &s.ExpiresAt, &s.Leeway, s.Deadline, s.CrossedGap)
	}
	m.changeOldSecrets(func(s *OldSecret) bool {
		return settle(&s.Expiries, &s.ExpiresAt, new(time.Duration), s.Deadline, s.CrossedGap)
	})
}

// hasPassed reports whether most voters' wall clocks are past an expiry.
func (m *Machine) hasPassed(at time.Time, x Expiries) bool {
	if len(x) > 0 {
		return x.havePassed(m.walls)
	}
	return !m.passed.Before(at)
}
