package ranges

import (
	"bytes"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/keylog"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Instant reads a range as it stood at a pin. The scanner that its methods are given must be a
// fixed view of the store, opened before the range applies another command, and after any save that it has asked for.
// After that, reading needs nothing of the range, and can run beside it.
type Instant struct {
	Range   base.RangeID
	Span    base.Span
	ts      base.Timestamp
	places  *schema.Table
	buckets []Bucket         // all of the range's
	later   []base.Span      // in order: those whose current rows were all written after the instant
	unready []base.Timestamp // the pins that writes may still join
	ready   []base.Timestamp // the others
	written keylog.Log

	followers []follower
}

// At returns the range at ts, if that pin is ready here.
func (r *Range) At(ts base.Timestamp) (Instant, bool) {
	if p := r.pin(ts); p == nil || !p.Ready {
		return Instant{}, false
	}
	in := Instant{Range: r.state.Descriptor.ID, Span: r.span(), ts: ts, places: r.table, buckets: slices.Clone(r.state.Buckets), written: r.written.Clone(), followers: r.followers}
	for _, p := range r.state.Pins {
		if p.Ready {
			in.ready = append(in.ready, p.TS)
		} else {
			in.unready = append(in.unready, p.TS)
		}
	}
	for i, s := range r.state.Segments {
		if s.Oldest <= ts {
			continue
		}
		span := extentOf(r.state.Segments, i, in.Span.End).Span
		if last := len(in.later) - 1; last >= 0 && in.later[last].End == span.Start {
			in.later[last].End = span.End
		} else {
			in.later = append(in.later, span)
		}
	}
	return in, true
}

// Scan yields the rows of span, which must lie within the instant's, in key order.
func (in Instant) Scan(view statemachine.Scanner, span base.Span, yield func(schema.Row) error) error {
	return in.Read(view, span).Scan(span, nil, func(_ base.Timestamp, row schema.Row) error { return yield(row) })
}

//msgp:ignore Reading

// Reading is a span of an instant that can be scanned in parts.
// It holds the span's history in memory, so the span should be no more than a piece.
type Reading struct {
	in   Instant
	view statemachine.Scanner
	span base.Span
	old  oldRecords // the replaced versions; nil until the first scan
	cold oldRecords // the cold cells that those may need
	row  []byte     // the last that was put together
}

// Read opens a span, which must lie within the instant's.
func (in Instant) Read(view statemachine.Scanner, span base.Span) *Reading {
	return &Reading{in: in, view: view, span: span}
}

// Span returns the keys that can be scanned.
func (r *Reading) Span() base.Span { return r.span }

// Vacant reports whether the span is known, without a scan, to have no row at the instant.
func (r *Reading) Vacant() bool {
	if len(r.in.unskipped(r.span)) > 0 {
		return false
	}
	vacant := true
	for _, b := range r.in.buckets {
		if vacant && b.seenAt(r.in.ts) {
			records := within(b.prefix(), r.span)
			r.view.Scan(records.Start, records.End, func(_, _ []byte) bool {
				vacant = false
				return false
			})
		}
	}
	return vacant
}

// unskipped returns the parts of a span in which the instant may see current rows.
func (in Instant) unskipped(span base.Span) (parts []base.Span) {
	for _, later := range in.later {
		if !later.Overlaps(span) {
			continue
		}
		if span.Start < later.Start {
			parts = append(parts, base.Span{Start: span.Start, End: later.Start})
		}
		span.Start = min(later.End, span.End)
	}
	if span.Start < span.End {
		parts = append(parts, span)
	}
	return parts
}

// Scan yields the rows of a part of the span in key order, each with the timestamp of its version. It may have to read any number of
// later versions in between. It tells passed, unless that is nil, the length of each, and stops at the first error of either function.
// A row lasts only until yield returns.
func (r *Reading) Scan(part base.Span, passed func(bytes int) error, yield func(base.Timestamp, schema.Row) error) (err error) {
	if r.old == nil {
		r.load(func(Bucket) bool { return true })
	}
	old := r.old[r.old.before(part.Start):r.old.before(part.End)]
	current := func(key, value []byte) bool {
		key = key[len(statemachine.RowSpace):]
		for ; err == nil && len(old) > 0 && bytes.Compare(old[0].key, key) < 0; old = old[1:] {
			err = r.restore(old[0], nil, yield)
		}
		v := decodeVersion(value)
		switch {
		case err != nil:
		case v.TS <= r.in.ts:
			err = yield(v.TS, v.Row)
			return err == nil
		case len(old) > 0 && bytes.Equal(old[0].key, key):
			err, old = r.restore(old[0], value, yield), old[1:]
		}
		if err == nil && passed != nil {
			err = passed(len(key) + len(value))
		}
		return err == nil
	}
	for _, span := range r.in.unskipped(part) {
		skipped := old[:old.before(span.Start)]
		err, old = r.restoreAll(skipped, yield), old[len(skipped):]
		if rows := within(statemachine.RowSpace, span); err == nil {
			r.view.Scan(rows.Start, rows.End, current)
		}
		if err != nil {
			return err
		}
	}
	return r.restoreAll(old, yield)
}

// LookUp yields some keys of the span, each with its row or nil. All were written between this instant and another.
func (r *Reading) LookUp(keys []base.Key, other base.Timestamp, yield func(base.Key, schema.Row) error) error {
	if other > r.in.ts {
		other = 0
	}
	// Among many pins, most buckets have versions that the other instant saw too.
	recent := r.in.Read(r.view, r.span)
	recent.load(func(b Bucket) bool { return b.Oldest > other })
	for _, key := range keys {
		if err := recent.lookUp(key, yield); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reading) lookUp(key base.Key, yield func(base.Key, schema.Row) error) (err error) {
	found := false
	take := func(_ base.Timestamp, row schema.Row) error {
		found = true
		return yield(key, row)
	}
	if old := r.old.of([]byte(key)); len(old) > 0 {
		return r.restoreAll(old, take)
	}
	// If the current version is from before the instant, it was current at the
	// instant too. Any other current version says nothing about the instant.
	if peeker, ok := r.view.(statemachine.Peeker); ok {
		peeker.Peek(statemachine.RowSpace+string(key), func(value []byte) {
			if v := decodeVersion(value); v.TS <= r.in.ts {
				err = take(v.TS, v.Row)
			}
		})
	}
	if !found {
		err = r.Scan(base.Span{Start: key, End: key + "\x00"}, nil, take)
	}
	if err == nil && !found {
		return yield(key, nil)
	}
	return err
}

// Written returns, in order, the keys of the span that were written between this instant and another, if they are known.
func (r *Reading) Written(other base.Timestamp) (keys []base.Key, known bool) {
	if slices.Contains(r.in.unready, other) {
		return nil, false
	}
	return r.in.written.Between(r.in.ts, other, r.span)
}
