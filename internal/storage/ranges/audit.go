package ranges

import (
	"iter"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Audits implements [statemachine.Auditor].
func (r *Range) Audits(in statemachine.Interval) (audits []statemachine.Audit) {
	add := func(in statemachine.Interval, passes func(iter.Seq[[]byte]) bool) {
		audits = append(audits, statemachine.Audit{Interval: in, Passes: passes})
	}
	if in == within(statemachine.RowSpace, r.span()) {
		for i, s := range r.state.Segments {
			add(within(statemachine.RowSpace, extentOf(r.state.Segments, i, r.span().End).Span), func(versions iter.Seq[[]byte]) bool {
				return totalsOf(r.columns.At(s.Revision), versions) == s.Totals
			})
			// A conversion changes rows and leaves their versions.
			if now := r.columns.Revision(); s.Versions != 0 && s.Revision == now && s.Erased >= r.columns.LastDrop(now) {
				audits[i].Proves = func(certain, guessed iter.Seq[[]byte]) bool {
					all := slices.Values(slices.AppendSeq(slices.Collect(certain), guessed))
					return r.noneIsDeleted(guessed) && sumOfVersions(all) == s.Versions && audits[i].Passes(all)
				}
				audits[i].Splice = func(earlier, script []byte) []byte {
					return r.columns.At(now).SpliceCells(decodeVersion(earlier).Row, script)
				}
			}
		}
	}
	if prefix, shelved := statemachine.BucketOf(in.Start); shelved {
		if i := slices.IndexFunc(r.state.Buckets, func(b Bucket) bool { return b.prefix() == prefix }); i >= 0 && r.isExact(r.state.Buckets[i]) {
			add(in, func(values iter.Seq[[]byte]) bool { return r.fills(r.state.Buckets[i], values) })
		}
	}
	if most, known := r.mostRecords(in); known {
		add(in, func(values iter.Seq[[]byte]) bool { return int64(len(slices.Collect(values))) == most })
		audits[0].Bound = true
	}
	return audits
}

// noneIsDeleted reports whether the rows that have had some versions are sure to exist. A sum of versions leaves out the keys,
// so a deleted row could otherwise stand in for a hidden one of the same transaction.
func (r *Range) noneIsDeleted(versions iter.Seq[[]byte]) bool {
	for value := range versions {
		if decodeVersion(value).TS < r.state.HighestDelete {
			return false
		}
	}
	return true
}

// fills reports whether some records have all the bytes of an exact bucket.
func (r *Range) fills(b Bucket, values iter.Seq[[]byte]) bool {
	for value := range values {
		if kindOf(value) == plainRow {
			b.Bytes -= r.columns.MeasureStored(decodeVersion(value).Row).In[base.NDJSON].Bytes
		} else {
			b.Cells -= int64(len(value))
		}
	}
	return b.Bytes == b.Undone && b.Cells == 0
}

func totalsOf(table *schema.Table, versions iter.Seq[[]byte]) (sum base.Totals) {
	for value := range versions {
		sum.Add(table.MeasureStored(decodeVersion(value).Row))
	}
	return sum
}

func sumOfVersions(versions iter.Seq[[]byte]) VersionSum {
	sum := ofNoRows
	for value := range versions {
		sum = sum.plus(sumOfVersion(decodeVersion(value)))
	}
	return sum
}

// isExact reports whether a bucket's bytes are the sum of its versions. They are unless the range has split since the bucket began,
// or its columns have changed since its oldest pin: see [Range.heldBytes].
func (r *Range) isExact(b Bucket) bool {
	revision := r.columns.Revision()
	unsplit := func(p Pin) bool { return p.TS <= b.Newest && (!p.Ready || p.Section.Span == r.span()) }
	unaltered := func(p Pin) bool { return p.TS <= b.Oldest && p.Revision == revision }
	return slices.ContainsFunc(r.state.Pins, unsplit) && (revision == 0 || slices.ContainsFunc(r.state.Pins, unaltered))
}

// mostRecords bounds the number of an instant's runs of pieces.
func (r *Range) mostRecords(in statemachine.Interval) (most int64, known bool) {
	for _, p := range r.state.Pins {
		switch {
		case in != within(piecePrefix(p.TS), r.span()):
		case !p.Ready:
			return 0, true
		default:
			return 1, p.Cuts // which tells it from a pin of disk format 1
		}
	}
	return 0, false
}
