package recovery

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// Only a replica with a state has locks, and can apply its log. But one without may have come further, and then has the only copy of the writes in between.
// So each row of the former is brought forward by what the latter has stored, or else is left out if that may have changed it.

// marksOf returns those of a stateless replica's log of some range, or nil.
func (c *Replica) marksOf(id base.RangeID) []Entry {
	if i := slices.IndexFunc(c.Logs, func(l Log) bool { return l.Range == id }); i >= 0 {
		return c.Logs[i].Marks
	}
	return nil
}

func compareEnds(a, b []Entry) int {
	if len(a) == 0 || len(b) == 0 {
		return len(a) - len(b)
	}
	x, y := a[len(a)-1], b[len(b)-1]
	return cmp.Or(cmp.Compare(x.Term, y.Term), cmp.Compare(x.Index, y.Index))
}

// trails reports whether a stateless replica lacks entries that have left another's log too, so that nothing says what those did to its rows.
func (c *Replica) trails(furthest *Replica) bool {
	own, theirs := c.marksOf(c.Of), furthest.marksOf(furthest.Of)
	return len(theirs) > 0 && (len(own) == 0 || own[len(own)-1].Index < theirs[0].Index || own[len(own)-1].Term < theirs[0].Term)
}

// precedes reports whether the range that the map gives a stateless replica's keys has come out of this one's, by a split or a recovery.
func (c *Replica) precedes(stateless *Replica) bool {
	return c.Descriptor.ID != stateless.Of && c.Descriptor.Span.Start <= stateless.Descriptor.Span.Start
}

// aheadAmong returns [Stretch.Ahead], given the best replica first.
func aheadAmong(replicas []*Replica) (ahead []*Replica) {
	if len(replicas) == 0 || replicas[0].Stateless {
		return nil
	}
	best := replicas[0]
	for _, c := range replicas {
		if c.Stateless && (best.precedes(c) && c.marksOf(c.Of) != nil || compareEnds(c.marksOf(best.Descriptor.ID), []Entry{{best.Term, best.Index}}) > 0) {
			ahead = append(ahead, c)
		}
	}
	slices.SortStableFunc(ahead, func(a, b *Replica) int {
		return cmp.Or(compareEnds(b.marksOf(b.Of), a.marksOf(a.Of)), compareEnds(b.marksOf(best.Descriptor.ID), a.marksOf(best.Descriptor.ID)))
	})
	return ahead
}

// broughtForward returns what becomes of a row, given the pages of the replicas that are ahead of those from which it was chosen.
func (c choice) broughtForward(key string, ahead []*Replica, pages []Page, later func(a, than []byte) bool) choice {
	// If the furthest log goes on from the chosen replica, it names every row that has changed since, but for those that this one has locked.
	followed := !c.from.precedes(ahead[0]) && follows(ahead[0].marksOf(c.from.Descriptor.ID), c.from)
	logged := pages[0].unsure(key)
	if followed && !c.unknown && logged != nil && logged.Range == c.from.Descriptor.ID && logged.Index <= c.from.Index {
		return c
	}
	row, all, tainted := c.versions, slices.Clip(c.versions), c.unknown
	exceeds := func(version []byte) bool { return len(row) == 0 || later(version, row[0]) }
	for i := range pages {
		stored, shadowed, _ := pages[i].find(key)
		if u := pages[i].unsure(key); u != nil {
			all = withVersions(all, u.Versions)
		} else if stored != nil && exceeds(stored[0]) && (i == 0 || logged != nil || len(c.versions) > 0) { // or else the furthest judges whether it exists
			row, tainted = stored, c.unknown || shadowed || c.from.locks(key)
		}
		all = withVersions(all, stored)
	}
	stored, _, certain := pages[0].find(key)
	switch {
	case !followed && (!certain || stored == nil && (len(row) > 0 || c.from.locks(key))): // an archive does not say where it has bad blocks
		tainted = true
	case logged != nil:
		tainted = tainted || exceeds(logged.Latest)
	case certain && stored == nil: // it has been deleted, unless its insertion has left the log
		tainted = tainted || len(row) > 0
	}
	switch {
	case tainted:
		return choice{versions: all, unknown: true, from: ahead[0]}
	case len(row) > 0 && (len(c.versions) == 0 || later(row[0], c.versions[0])):
		return choice{versions: row, from: ahead[0]}
	}
	return c
}
