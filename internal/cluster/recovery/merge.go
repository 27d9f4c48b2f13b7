package recovery

import (
	"slices"
	"strings"
)

// Reader returns the first records of an interval of a replica.
type Reader func(c *Replica, start, end string) (Page, error)

// Merge yields in order the records of an interval, from some replicas of which the best comes first. later says whether one version replaces another.
// If a record's present version is not known, it yields each that it may have, to be set aside.
func Merge(read Reader, replicas []*Replica, start, end string, later func(a, than []byte) bool, yield func(key string, value []byte, aside bool) error) error {
	for start < end && len(replicas) > 0 {
		var keys []string
		pages, next := make([]Page, len(replicas)), end
		for i, c := range replicas {
			page, err := read(c, start, next)
			if err != nil {
				return err
			}
			pages[i], next, keys = page, page.Next, append(keys, page.Keys...)
			for _, u := range page.Unsure {
				keys = append(keys, u.Key)
			}
		}
		slices.Sort(keys)
		for _, key := range slices.Compact(keys) {
			if key >= next {
				break
			}
			versions, aside := choose(key, replicas, pages, later)
			for i, value := range versions {
				if slices.ContainsFunc(versions[:i], func(v []byte) bool { return slices.Equal(v, value) }) {
					continue
				}
				if err := yield(key, value, aside); err != nil {
					return err
				}
			}
		}
		start = next
	}
	return nil
}

// choose returns a record's version, if it has one, or else those to set aside. It asks the replicas down to the first that is certain
// of the record or of its absence. That one decides if it has come far enough. Otherwise the latest version stands, unless a replica doubts it.
func choose(key string, replicas []*Replica, pages []Page, later func(a, than []byte) bool) (versions [][]byte, aside bool) {
	var latest [][]byte // one at most
	var shadowed, checked, unsure bool
	enough := *replicas[0]
	for i, c := range replicas {
		page := &pages[i]
		if at, found := slices.BinarySearchFunc(page.Unsure, key, func(u Unsure, key string) int { return strings.Compare(u.Key, key) }); found {
			u := page.Unsure[at]
			if !unsure && latest == nil {
				enough = Replica{Descriptor: c.Descriptor, Term: u.Term, Index: u.Index}
			}
			versions, unsure = append(versions, u.Versions...), true
			continue
		}
		own, marked, certain := page.find(key)
		certain = certain && !c.Stateless // nothing says how far that had come
		switch far := compare(*c, enough) <= 0; {
		case certain && far:
			return own, false
		case own == nil:
		case latest == nil || later(own[0], latest[0]):
			latest, shadowed, checked = own, marked, page.Checked
		case page.Checked && !later(latest[0], own[0]) && (!checked || shadowed && far): // one that lags would not know
			shadowed, checked = marked, true
		}
		if certain {
			break
		}
	}
	return append(latest, versions...), shadowed || unsure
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
