package recovery

import (
	"slices"
	"strings"
)

// Reader returns the first records of an interval of a replica.
type Reader func(c *Replica, start, end string) (Page, error)

// choice is what becomes of one record.
type choice struct {
	// versions has its present one, or none if it is absent. If that is unknown, it has those that the record may have.
	versions [][]byte
	unknown  bool
	from     *Replica // whose prepared writes go with it
}

// merge yields in order the records of an interval, from some replicas of which the best comes first, and so many at the end are [Stretch.Ahead].
// later says whether one version replaces another.
func merge(read Reader, replicas []*Replica, ahead int, start, end string, later func(a, than []byte) bool, yield func(key string, c choice) error) error {
	for start < end && len(replicas) > 0 {
		var keys []string
		pages, next := make([]Page, len(replicas)), end
		for i, c := range replicas {
			page, err := read(c, start, next)
			if err != nil {
				return err
			}
			pages[i], next, keys = page, page.Next, append(keys, page.Keys...)
			first, _ := slices.BinarySearch(c.locked, start)
			last, _ := slices.BinarySearch(c.locked, next)
			keys = append(keys, c.locked[first:last]...)
			for _, u := range page.Unsure {
				keys = append(keys, u.Key)
			}
		}
		slices.Sort(keys)
		for _, key := range slices.Compact(keys) {
			if key >= next {
				break
			}
			behind := len(replicas) - ahead
			c := choose(key, replicas[:behind], pages[:behind], later)
			if ahead > 0 {
				c = c.broughtForward(key, replicas[behind:], pages[behind:], later)
			}
			if err := yield(key, c); err != nil {
				return err
			}
		}
		start = next
	}
	return nil
}

// choose asks the replicas down to the first that is certain of a record or of its absence. That one decides, unless the record may have changed since:
// if a later entry names it, or if that replica has a prepared write to it, whose commit would name no row.
// If none can be certain, as without a state, the latest version stands, unless it is from a replica that lags or it is tainted on some replica.
func choose(key string, replicas []*Replica, pages []Page, later func(a, than []byte) bool) choice {
	var latest, guessed [][]byte // one at most of the first
	var tainted, checked bool
	var unsure []*Unsure
	best := replicas[0]
	for i, c := range replicas {
		page := &pages[i]
		if u := page.unsure(key); u != nil {
			guessed, unsure = append(guessed, u.Versions...), append(unsure, u)
			continue
		}
		own, shadowed, certain := page.find(key)
		certain = certain && !c.Stateless // nothing says how far that had come
		switch level := compare(*c, *best) <= 0 && !c.trails(best); {
		case certain && !pages[0].namesAfter(key, c.Index) && (level || c.Descriptor.ID == best.Descriptor.ID && follows(pages[0].Log, c) && !c.locks(key)):
			return choice{versions: own, from: c}
		case own == nil:
		case latest == nil || later(own[0], latest[0]):
			latest, tainted, checked = own, shadowed || !level, page.Checked
		case page.Checked && level && !later(latest[0], own[0]) && (!checked || tainted):
			tainted, checked = shadowed, true
		}
		if certain {
			break
		}
	}
	stands := func(u *Unsure) bool { return len(u.Latest) == 0 || later(u.Latest, latest[0]) }
	c := choice{versions: latest, unknown: latest == nil || tainted || slices.ContainsFunc(unsure, stands) || best.locks(key), from: best}
	if c.unknown {
		c.versions = withVersions(c.versions, guessed)
	}
	return c
}

func withVersions(versions, more [][]byte) [][]byte {
	for _, version := range more {
		if !slices.ContainsFunc(versions, func(v []byte) bool { return slices.Equal(v, version) }) {
			versions = append(versions, version)
		}
	}
	return versions
}

func (p *Page) namesAfter(key string, index uint64) bool {
	u := p.unsure(key)
	return u != nil && u.Index > index
}

// follows reports whether a log goes on from a replica's last entry.
func follows(marks []Entry, c *Replica) bool {
	return slices.ContainsFunc(marks, func(e Entry) bool { return e.Term == c.Term && e.Index >= c.Index }) && marks[0].Index <= c.Index
}

func (c *Replica) locks(key string) bool {
	_, found := slices.BinarySearch(c.locked, key)
	return found
}

func (p *Page) unsure(key string) *Unsure {
	if i, found := slices.BinarySearchFunc(p.Unsure, key, func(u Unsure, key string) int { return strings.Compare(u.Key, key) }); found {
		return &p.Unsure[i]
	}
	return nil
}

// find returns a key's one version or none, whether that is shadowed, and whether the replica is certain of it.
func (p *Page) find(key string) (version [][]byte, shadowed, certain bool) {
	if i, found := slices.BinarySearch(p.Keys, key); found {
		_, shadowed = slices.BinarySearch(p.Shadowed, key)
		return p.Values[i : i+1 : i+1], shadowed, p.Checked && !shadowed
	}
	_, deleted := slices.BinarySearch(p.Deleted, key)
	return nil, false, p.Checked && (deleted || !slices.ContainsFunc(p.Hidden, func(in Interval) bool { return in.Start <= key && key < in.End }))
}
