package ranges

import (
	"iter"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

//msgp:ignore PendingQuery
//msgp:vartuple Query QueryResult Found

// A read of several rows shows just the transactions at or below one timestamp. That is issued first, and each range's leader is confirmed after it. Then:
//   - Later writes are undone, from the versions that they replaced; see [recent].
//   - The read waits for each holder of a row, or of a key with no row yet, that could commit at or below it.
//     One that is prepared after the read came cannot, since an attempt gets its timestamp after its prepares.
//   - A one-phase write has its timestamp beforehand. So the read waits for one that is on its way into the log, and bars the others; see [marks].

// Query asks for rows as they were at a timestamp.
type Query struct {
	TS         base.Timestamp
	Span       base.Span
	Keys       []base.Key // in order, and within Span; nil for all
	Descending bool       // not with Keys
	// The answer ends once it has so many rows, or so many bytes of stored rows.
	Rows, Bytes int
}

// touches reports whether the query asks for some key of a span.
func (q *Query) touches(s base.Span) bool {
	if q.Keys == nil {
		return q.Span.Overlaps(s)
	}
	i, _ := slices.BinarySearch(q.Keys, s.Start)
	return i < len(q.Keys) && q.Keys[i] < s.End
}

func (q *Query) asksFor(key base.Key) bool {
	_, listed := slices.BinarySearch(q.Keys, key)
	return listed || q.Keys == nil && q.Span.Contains(key)
}

// Divide returns the part of the query's span up to and including a key, in the query's order, and the rest.
func (q *Query) Divide(last base.Key) (read, rest base.Span) {
	if q.Descending {
		return base.Span{Start: last, End: q.Span.End}, base.Span{Start: q.Span.Start, End: last}
	}
	return base.Span{Start: q.Span.Start, End: last.Next()}, base.Span{Start: last.Next(), End: q.Span.End}
}

// QueryResult answers a query.
type QueryResult struct {
	// Status is OK, Moved, Wait for a query that should be sent again, or Stale for one that needs a later timestamp.
	Status Status
	Rows   []Found
	Full   bool // a limit ended it, so there may be more after the last row
}

// Found is a row that exists.
type Found struct {
	Key base.Key
	TS  base.Timestamp
	Row []byte `msg:",zerocopy"`
}

// PendingQuery is a query at a leader that was confirmed after its timestamp was issued. Each try is a [Range.Begin] and a [PendingQuery.Finish].
type PendingQuery struct {
	Query
	begun     bool
	barrier   uint64               // the last prepare before the first try
	differing map[base.Key]Version // the rows that must not be taken from the store
	unsettled []base.Span          // where a write at or below the timestamp may yet come
}

// Begin returns, with OK, the records that the caller must fix before the next command, and pass to [PendingQuery.Finish].
func (r *Range) Begin(l *PendingQuery) (statemachine.Selection, Status) {
	if l.Span.Start < r.span().Start || l.Span.End > r.span().End || r.state.Descriptor.Frozen {
		return statemachine.Selection{}, Moved
	}
	r.keepRecent()
	if l.TS < r.recent.horizon {
		return statemachine.Selection{}, Stale
	}
	if !l.begun {
		l.begun, l.barrier = true, r.state.Prepares
		r.marks.add(l.Query)
	}
	l.differing, l.unsettled = map[base.Key]Version{}, r.marks.beneath(&l.Query)
	for key, held := range r.locksIn(&l.Query) {
		if held.preview != nil {
			l.differing[key] = held.preview.current
		}
		if held.mayChange(l.TS, l.barrier) {
			l.unsettled = append(l.unsettled, base.Span{Start: key, End: key.Next()})
		}
	}
	for _, old := range slices.Backward(r.recent.since(l.TS)) {
		if old.until > l.TS && l.asksFor(old.key) {
			l.differing[old.key] = old.Version
		}
	}
	records := statemachine.Selection{Interval: within(statemachine.RowSpace, l.Span), Descending: l.Descending, Most: l.Rows + len(l.differing)}
	for _, key := range l.Keys {
		records.Keys = append(records.Keys, statemachine.RowSpace+string(key))
	}
	return records, OK
}

func (r *Range) locksIn(q *Query) iter.Seq2[base.Key, *lock] {
	keys := slices.Values(q.Keys)
	if q.Keys == nil {
		keys = maps.Keys(r.locks)
	}
	return func(yield func(base.Key, *lock) bool) {
		for key := range keys {
			if q.Span.Contains(key) && r.locks[key] != nil && !yield(key, r.locks[key]) {
				return
			}
		}
	}
}

// An answer begins with room for usualRows, which it copies into blocks of blockBytes.
const usualRows, blockBytes = 128, 4 << 10

// Finish may run while commands are applied. After Wait, try again once [Range.Settled] says so.
func (l *PendingQuery) Finish(stored statemachine.Records) (queryResult QueryResult, _ error) {
	changes := make([]statemachine.Record, 0, len(l.differing))
	for _, key := range slices.Sorted(maps.Keys(l.differing)) {
		change := statemachine.Record{Key: statemachine.RowSpace + string(key)}
		if v := l.differing[key]; v.Row != nil {
			change.Value = v.encode()
		}
		changes = append(changes, change)
	}
	if l.Descending {
		slices.Reverse(changes)
	}
	size, read := 0, l.Span
	queryResult.Rows = make([]Found, 0, min(l.Rows, usualRows))
	var spare []byte
	err := stored.Under(changes, l.Descending)(func(key, value []byte) bool {
		v := decodeVersion(value)
		if len(spare) < len(v.Row) {
			spare = make([]byte, max(len(v.Row), min(len(v.Row)*(l.Rows-len(queryResult.Rows)), blockBytes)))
		}
		n := copy(spare, v.Row)
		queryResult.Rows, size, spare = append(queryResult.Rows, Found{base.Key(key[len(statemachine.RowSpace):]), v.TS, spare[:n:n]}), size+n, spare[n:]
		queryResult.Full = len(queryResult.Rows) == l.Rows || size >= l.Bytes
		return !queryResult.Full
	})
	if queryResult.Full {
		read, _ = l.Divide(queryResult.Rows[len(queryResult.Rows)-1].Key)
	}
	l.unsettled = filter(l.unsettled, read.Overlaps)
	if len(l.unsettled) > 0 {
		return QueryResult{Status: Wait}, err
	}
	return queryResult, err
}

// Settled reports whether all is known that the last try had to wait for.
// With inquire, the holders that it waits for count among the range's [Range.Blockers].
func (r *Range) Settled(l *PendingQuery, inquire bool) bool {
	l.unsettled = slices.DeleteFunc(l.unsettled, func(s base.Span) bool {
		if !r.locks[s.Start].mayChange(l.TS, l.barrier) {
			return r.marks.beneath(&Query{TS: l.TS, Span: s}) == nil
		}
		if inquire && r.recent != nil {
			r.recent.awaited[s.Start] = max(r.recent.awaited[s.Start], l.TS)
		}
		return false
	})
	return len(l.unsettled) == 0
}

// shown returns the queue whose row readers see.
func (l *lock) shown() *queue {
	if l.preview != nil {
		return l.preview
	}
	return &l.queue
}

// mayChange reports whether readers may yet be shown a write at or below ts, given that no prepare after barrier can make one.
func (l *lock) mayChange(ts base.Timestamp, barrier uint64) bool {
	if l == nil {
		return false
	}
	q := l.shown()
	return len(q.committed) > 0 && q.committed[0].ts <= ts ||
		slices.ContainsFunc(q.undecided, func(h holder) bool { return h.mark <= barrier && h.mayCommitBy(ts) })
}

// mayCommitBy is for a holder that is undecided.
func (h holder) mayCommitBy(ts base.Timestamp) bool { return h.ts < ts && h.txn.knownAbove < ts }
