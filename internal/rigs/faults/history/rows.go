package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// state is what a row was between two writes.
type state struct {
	ts  uint64
	row *Row // nil if absent
	// earliest is when the last of the writes up to this one was sent. Nobody can see it before.
	earliest time.Duration
	// certain is when some client was first told of this state. A client that asks later must see nothing older.
	certain time.Duration
}

func (s state) version() uint64 {
	if s.row == nil {
		return 0
	}
	return s.ts
}

// timeline is one row's states in timestamp order, beginning with its absence.
type timeline struct {
	states []state
	reads  []*Read
	// exactUntil is when the first transaction that was never settled was sent to the row.
	exactUntil time.Duration
}

func (c *checker) timeline(key Key) *timeline {
	if c.rows[key] == nil {
		c.rows[key] = &timeline{states: []state{{}}, exactUntil: forever}
	}
	return c.rows[key]
}

// at returns the index of the state at a timestamp.
func (l *timeline) at(ts uint64) int {
	return sort.Search(len(l.states), func(i int) bool { return l.states[i].ts > ts }) - 1
}

// learn notes that state i was known at some time. All earlier states were then known too, which keeps certain in ascending order.
func (l *timeline) learn(i int, when time.Duration) {
	for ; l.states[i].certain > when; i-- {
		l.states[i].certain = when
	}
}

// possible returns the states that a request may have met, and the index of the first.
func (l *timeline) possible(during Span) (first int, states []state) {
	first = sort.Search(len(l.states), func(i int) bool { return l.states[i].certain > during.Start }) - 1
	end := sort.Search(len(l.states), func(i int) bool { return l.states[i].earliest > during.End })
	return first, l.states[first:max(first, end)]
}

// replay applies the commits in timestamp order.
func (c *checker) replay() {
	for _, t := range c.commits {
		for _, op := range t.Ops {
			line := c.timeline(op.Key)
			last := line.states[len(line.states)-1]
			row, code := op.apply(last.row, last.version())
			if code != "" {
				if !c.excuses(line.exactUntil, t.span) {
					c.broke(Conditions, "row %v had version %d, so %s was due to %v", op.Key, last.version(), code, t)
				}
				row = op.Row
			}
			line.states = append(line.states, state{t.outcome.TS, row, max(last.earliest, t.span.Start), forever})
			line.learn(len(line.states)-1, t.span.End)
		}
	}
}

// checkReads places each read at the oldest state that explains it, which leaves later reads the most room. It
// takes the reads in the order in which they ended, so every read that precedes another is placed before it.
func (c *checker) checkReads(key Key, line *timeline) {
	slices.SortFunc(line.reads, func(a, b *Read) int { return cmp.Compare(a.End, b.End) })
	for _, r := range line.reads {
		c.Reads++
		first, states := line.possible(r.Span)
		i := slices.IndexFunc(states, func(s state) bool {
			if s.row == nil {
				return !r.OK()
			}
			return s.ts == r.Version && string(s.row.AppendJSON(nil, key.ID)) == r.Row
		})
		at := line.at(r.Version)
		switch stale := r.OK() && at < first; {
		case i >= 0 && (r.OK() || r.End < line.exactUntil): // a later absence may be the work of an unsettled transaction
			line.learn(first+i, r.End)
			continue
		case i >= 0, !stale && c.excuses(line.exactUntil, r.Span):
			line.learn(at, r.End)
			continue
		}
		nearest := line.states[at]
		c.broke(Linearizable, "read of %v %v gave version %d %s; the write at %d was known since %v, and the replay at that version has %+v from %d",
			key, r.Call, r.Version, r.Row, line.states[first].ts, line.states[first].certain, nearest.row, nearest.ts)
	}
}

// checkFailure looks for a state, at some moment while a transaction ran, that justifies its failure.
func (c *checker) checkFailure(t *txn) {
	if t.outcome == nil || t.outcome.OK() {
		return
	}
	exactUntil := forever
	for _, op := range t.Ops {
		line := c.timeline(op.Key)
		exactUntil = min(exactUntil, line.exactUntil)
		_, states := line.possible(t.span)
		for _, s := range states {
			if _, code := op.apply(s.row, s.version()); code == t.outcome.Code {
				return
			}
		}
	}
	if !c.excuses(exactUntil, t.span) {
		c.broke(Conditions, "no state of its rows explains the failure of %v", t)
	}
}
