package history

import (
	"cmp"
	"hash/crc32"
	"maps"
	"slices"
	"sort"
	"time"
)

// View is a page of a scan, or a read of several keys.
type View struct {
	Call
	TS   uint64 `json:",omitempty"`
	Keys []Key  `json:",omitempty"` // that were asked for; nil for a page
	// A page must have every row from First to Last, both included.
	First, Last Key
	Descending  bool   `json:",omitempty"`
	Rows        []Seen `json:",omitempty"` // those that exist, in the answer's order
}

// Seen is a row in a view.
type Seen struct {
	Key
	Version uint64
	CRC     uint32 // of its JSON
}

// covered returns the keys that a view accounts for, in its order. all has every key, in order.
func (v *View) covered(all []Key) []Key {
	if v.Keys != nil {
		return v.Keys
	}
	first, _ := slices.BinarySearchFunc(all, v.First, Key.compare)
	keys := slices.Clone(all[first:max(first, sort.Search(len(all), func(i int) bool { return all[i].compare(v.Last) > 0 }))])
	if v.Descending {
		slices.Reverse(keys)
	}
	return keys
}

// checkViews holds each view to the replay at its timestamp. What it shows then binds later point reads.
func (c *checker) checkViews() {
	all := slices.SortedFunc(maps.Keys(c.rows), Key.compare)
	for _, v := range c.views {
		c.Views++
		var want []Seen
		exactUntil := forever
		for _, key := range v.covered(all) {
			line := c.timeline(key)
			i := line.at(v.TS)
			if s := line.states[i]; s.row != nil {
				want = append(want, Seen{key, s.ts, crc32.ChecksumIEEE(s.row.appendJSONAt(nil, key))})
			}
			line.learn(i, v.End)
			exactUntil = min(exactUntil, line.exactUntil)
		}
		got := v.Rows
		for len(got) > 0 && len(want) > 0 && got[0] == want[0] {
			got, want = got[1:], want[1:]
		}
		if len(got)+len(want) > 0 && !c.excuses(exactUntil, v.Span) {
			c.broke(OneInstant, "%v at %d goes on with %+v, and the replay with %+v", v.Call, v.TS, got[:min(len(got), 2)], want[:min(len(want), 2)])
		}
	}
	c.checkOrderOfViews()
}

// checkOrderOfViews is [checker.checkOrder] for the pairs of which one or both are views.
func (c *checker) checkOrderOfViews() {
	type stamped struct {
		Span
		ts   uint64
		view *View
	}
	var all []stamped
	for _, t := range c.commits {
		all = append(all, stamped{t.span, t.outcome.TS, nil})
	}
	for _, v := range c.views {
		all = append(all, stamped{v.Span, v.TS, v})
	}
	slices.SortStableFunc(all, func(a, b stamped) int { return cmp.Compare(a.ts, b.ts) })
	var sentLast time.Duration
	for _, s := range all {
		sentLast = max(sentLast, s.Start)
		if s.view != nil && s.End < sentLast {
			c.broke(RealTimeOrder, "%v at %d is ordered after a request that was sent at %v", s.view.Call, s.ts, sentLast)
		}
	}
	answeredFirst := forever
	for _, s := range slices.Backward(all) {
		answeredFirst = min(answeredFirst, s.End)
		if s.view != nil && answeredFirst < s.Start {
			c.broke(RealTimeOrder, "%v at %d is ordered before a request that was answered at %v", s.view.Call, s.ts, answeredFirst)
		}
	}
}
