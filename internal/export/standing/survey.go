package standing

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/export/sorted"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	// A file is built again once this part of its rows has changed.
	stalePart = 4
	// MaxAge is how long a file may outlast a row that it has.
	MaxAge = 6 * time.Hour
)

// Survey is what a range's copy needs.
type Survey struct {
	// Wanted has the files to build, each as the segments that it should have.
	Wanted []base.Extent
	// Expired files may have rows that were replaced or deleted too long ago. They must go, even if none can be built in their place.
	Expired []*File
}

// Sampler counts some of a segment's rows, and those among them that were written after a time.
type Sampler func(segment base.Span, after base.Timestamp) (rows, later int64)

// Survey compares a range's segments with the files that overlap them.
func (p *Plan) Survey(segments []base.Extent, files []*File, now time.Time, sample Sampler) (s Survey) {
	sound := make([]bool, len(segments))
	for _, f := range files {
		first := slices.IndexFunc(segments, func(e base.Extent) bool { return e.Span.Start == f.Span.Start })
		last := slices.IndexFunc(segments, func(e base.Extent) bool { return e.Span.End == f.Span.End })
		var own []base.Extent // none if the range has split within it
		if first >= 0 && last >= first {
			own = segments[first : last+1]
		}
		changed := own == nil || layout.Sum(own) != f.Totals
		measured := !slices.ContainsFunc(p.Projections, func(wanted schema.Projection) bool { return !slices.Contains(f.Projections, wanted) })
		switch {
		case changed && now.Sub(f.Built).Abs() > MaxAge:
			s.Expired = append(s.Expired, f)
		case own != nil && measured && (!changed || !isStale(f, own, sample)):
			for i := range own {
				sound[first+i] = true
			}
		}
	}
	open := false
	for i, segment := range segments {
		switch {
		case sound[i] || segment.Revision != p.Kind.Revision: // its totals could not check a file
			open = false
		case open && sorted.Weight(s.Wanted[len(s.Wanted)-1].Totals)+sorted.Weight(segment.Totals) <= sorted.BatchBytes:
			last := &s.Wanted[len(s.Wanted)-1]
			last.Span.End = segment.Span.End
			last.Totals.Add(segment.Totals)
		default:
			s.Wanted, open = append(s.Wanted, segment), true
		}
	}
	s.Wanted = slices.DeleteFunc(s.Wanted, func(e base.Extent) bool {
		return e.Totals.Rows == 0 && !slices.ContainsFunc(files, func(f *File) bool { return f.Span.Overlaps(e.Span) })
	})
	return s
}

// isStale estimates whether too many of a file's rows are dead, or too many of its segments' rows are missing from it.
func isStale(f *File, segments []base.Extent, sample Sampler) bool {
	var live, kept int64
	for _, segment := range segments {
		rows, later := sample(segment.Span, f.Newest)
		live += segment.Totals.Rows
		kept += segment.Totals.Rows * (rows - later) / max(rows, 1)
	}
	most := max(live, f.Totals.Rows)
	return stalePart*(most-min(kept, f.Totals.Rows)) > most
}
