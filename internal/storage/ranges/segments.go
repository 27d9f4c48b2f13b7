package ranges

import (
	"slices"
	"sort"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

//msgp:vartuple Segment

// Segment is a few megabytes of a range's rows, from Start up to the next segment.
// Keeping totals at this grain means that a split never scans more than one segment,
// and that a byte offset in an export leads to within one segment of its row.
type Segment struct {
	Start  base.Key
	Totals base.Totals
	// Oldest is no later than the version of any of its current rows. So a scan of an earlier
	// instant passes over the segment unread, however many rows have been inserted since.
	Oldest base.Timestamp
	// Revision is that of the columns by which its totals are counted. Its rows have no values of the columns that were dropped up to Erased.
	Revision, Erased base.Revision
	// Growth is how much longer its stored rows have become since its totals fell behind the range's columns.
	Growth   int64
	Versions VersionSum `msg:",omitempty" since:"5"` // of its current rows
}

func (s Segment) bytes() int64 { return s.Totals.In[base.NDJSON].Bytes }

func (s Segment) outgrows(bytes int64) bool { return s.bytes() > bytes && s.Totals.Rows >= 2 }

// isHalvedBy reports whether the segment should be cut after its first rows, which have the given totals.
func (s Segment) isHalvedBy(left base.Totals) bool {
	return 2*left.In[base.NDJSON].Bytes >= s.bytes() || left.Rows == s.Totals.Rows-1
}

// segmentOf returns the index of the segment that holds key.
func segmentOf(segments []Segment, key base.Key) int {
	return sort.Search(len(segments), func(i int) bool { return segments[i].Start > key }) - 1
}

// extentOf returns segment i with its end.
func extentOf(segments []Segment, i int, end base.Key) base.Extent {
	if i+1 < len(segments) {
		end = segments[i+1].Start
	}
	return base.Extent{Span: base.Span{Start: segments[i].Start, End: end}, Totals: segments[i].Totals, Revision: segments[i].Revision}
}

func sumOf(segments []Segment) (sum base.Totals) {
	for _, s := range segments {
		sum.Add(s.Totals)
	}
	return sum
}

// count records a change to one row of segment i, and halves that if it has grown too large.
func (r *Range) count(i int, ts base.Timestamp, change base.Totals) {
	s := &r.state.Segments[i]
	s.Totals.Add(change)
	s.Oldest = min(s.Oldest, ts)
	if !s.outgrows(r.state.SegmentBytes) {
		return
	}
	left, versions, at := r.measure(s.Revision, extentOf(r.state.Segments, i, r.span().End).Span, s.isHalvedBy)
	r.cut(i, at, left, versions)
	r.mergeSmallSegments()
}

// measure totals the rows of a span until it has enough. It returns the first key that it left out.
func (r *Range) measure(revision base.Revision, span base.Span, enough func(base.Totals) bool) (sum base.Totals, versions VersionSum, next base.Key) {
	versions = ofNoRows
	table, in := r.columns.At(revision), within(statemachine.RowSpace, span)
	r.store.Scan(in.Start, in.End, func(key, value []byte) bool {
		if enough(sum) {
			next = base.Key(key[len(statemachine.RowSpace):])
			return false
		}
		v := decodeVersion(value)
		sum.Add(table.MeasureStored(v.Row))
		versions = versions.plus(sumOfVersion(v))
		return true
	})
	return sum, versions, next
}

// cut starts a new segment at a key inside segment i, given the totals and the versions to its left.
func cut(segments []Segment, i int, at base.Key, left base.Totals, versions VersionSum) []Segment {
	right := segments[i]
	right.Start, segments[i].Totals = at, left
	right.Totals.Sub(left)
	right.Versions = right.Versions.minus(versions)
	segments[i].Versions = segments[i].Versions.minus(right.Versions)
	return slices.Insert(segments, i+1, right)
}

// cut does that to one of the range's own segments, and dates both parts.
func (r *Range) cut(i int, at base.Key, left base.Totals, versions VersionSum) {
	r.state.Segments = cut(r.state.Segments, i, at, left, versions)
	r.date(i)
	r.date(i + 1)
}

// date raises a segment's Oldest to the version of its oldest row, if that spares some pin a scan.
func (r *Range) date(i int) {
	s := &r.state.Segments[i]
	pins := r.state.Pins[r.firstPinFrom(s.Oldest):] // those that have to scan it
	if !slices.ContainsFunc(pins, func(p Pin) bool { return p.Cuts }) {
		return
	}
	oldest, rows := never, within(statemachine.RowSpace, extentOf(r.state.Segments, i, r.span().End).Span)
	r.store.Scan(rows.Start, rows.End, func(_, value []byte) bool {
		oldest = min(oldest, decodeVersion(value).TS)
		return oldest > pins[0].TS
	})
	if oldest > pins[0].TS {
		// Until the buffer is saved, the store may have older versions than these, and lack their copies in history.
		s.Oldest, r.saveBeforeScan = oldest, true
	}
}

// boundaryAt makes key the start of a segment, and returns that segment's index.
func (r *Range) boundaryAt(key base.Key) int {
	i := segmentOf(r.state.Segments, key)
	start := r.state.Segments[i].Start
	if start == key {
		return i
	}
	left, versions, _ := r.measure(r.state.Segments[i].Revision, base.Span{Start: start, End: key}, func(base.Totals) bool { return false })
	r.cut(i, key, left, versions)
	return i + 1
}

// mergeSmallSegments keeps a table that is used as a queue from collecting empty segments.
func (r *Range) mergeSmallSegments() {
	merged := r.state.Segments[:1]
	for _, s := range r.state.Segments[1:] {
		if !merged[len(merged)-1].absorb(s, r.state.SegmentBytes/4) {
			merged = append(merged, s)
		}
	}
	r.state.Segments = merged
}

// absorb takes in the next segment, if they are of the same revisions and together have at most so many bytes.
func (s *Segment) absorb(next Segment, bytes int64) bool {
	if s.bytes()+next.bytes()+s.Growth+next.Growth > bytes || s.Revision != next.Revision || s.Erased != next.Erased {
		return false
	}
	s.Totals.Add(next.Totals)
	s.Oldest, s.Growth, s.Versions = min(s.Oldest, next.Oldest), s.Growth+next.Growth, s.Versions.plus(next.Versions)
	return true
}

// middle returns the segment boundary that best halves the range, or "" if there is none.
func (r *Range) middle() base.Key {
	segments := r.state.Segments
	rest := sumOf(segments).In[base.NDJSON].Bytes / 2
	for i := 1; i < len(segments); i++ {
		rest -= segments[i-1].bytes()
		if rest <= segments[i].bytes()/2 || i == len(segments)-1 {
			return segments[i].Start
		}
	}
	return ""
}
