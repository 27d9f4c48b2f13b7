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
	// A file is built again once this part of its rows has changed, and its log is made again once as many writes there are repeats.
	stalePart = 4
	// MaxAge is how long a file may outlast a row that it has, even if none can be built in its place.
	MaxAge = 6 * time.Hour
)

// Patience returns how long a file may outlast a row before it is built again for that alone, on a node that has so many bytes of NDJSON in its copies.
// That takes under a twentieth of a core, up to 36 GB.
func Patience(textBytes int64) time.Duration {
	return min(time.Minute+time.Duration(textBytes>>20)*5*time.Minute>>10, MaxAge/2)
}

// Survey is what a range's copy needs.
type Survey struct {
	// Wanted has the files to build, each as the segments that it should have.
	Wanted []base.Extent
	// Unlogged files need a log, and Bloated ones a shorter one.
	Unlogged, Bloated []*File
	// Expired files may have rows that were replaced or deleted too long ago. They must go, even if none can be built in their place.
	Expired []*File
	// TextBytes is the length of the range's rows as NDJSON.
	TextBytes int64
}

// Surveyor has what a survey goes by, besides the range.
type Surveyor struct {
	Now      time.Time
	Patience time.Duration
	// FileBytes bounds the [sorted.Weight] of a file.
	FileBytes int64
}

// lag is how far a file is behind its range.
type lag struct {
	logged, bloated, stale, spent bool
	since                         time.Time // zero if it is not known to be behind
}

func (f *File) lag(tells func(*Log) bool) lag {
	l := f.Log()
	if l == nil {
		return lag{}
	}
	told := tells(l)
	l.mu.Lock()
	defer l.mu.Unlock()
	return lag{told && !l.ended, stalePart*l.repeated > l.whole+leastWeight, stalePart*l.changed > l.whole, l.isSpent(), l.dirtied}
}

// dirtySince returns a time before which none of the file's rows was replaced, or zero if that is up to its next log.
func (f *File) dirtySince() time.Time {
	if lag := f.lag(func(*Log) bool { return true }); lag.logged || !lag.since.IsZero() {
		return lag.since
	}
	return f.Built
}

// Survey compares a range's segments with the files that overlap them. tells reports whether the range tells a log of its writes.
func (by Surveyor) Survey(p *Plan, segments []base.Extent, files []*File, tells func(*Log) bool) (s Survey) {
	s.TextBytes = layout.Sum(segments).In[base.NDJSON].Bytes
	sound := make([]bool, len(segments))
	for _, f := range files {
		first := slices.IndexFunc(segments, func(e base.Extent) bool { return e.Span.Start == f.Span.Start })
		last := slices.IndexFunc(segments, func(e base.Extent) bool { return e.Span.End == f.Span.End })
		var own []base.Extent // none if the range has split within it
		if first >= 0 && last >= first {
			own = segments[first : last+1]
		}
		measured := !slices.ContainsFunc(p.Projections, func(wanted schema.Projection) bool { return !slices.Contains(f.Projections, wanted) })
		// Equal totals do not show that a file is up to date. They only make it worth the scan for its next log, which will tell.
		awaitsScan := own != nil && measured && !p.Dormant && layout.Sum(own) == f.Totals
		lag := f.lag(tells)
		if lag.since.IsZero() && !lag.logged && !awaitsScan {
			lag.since = f.Built
		}
		dirty, age := !lag.since.IsZero(), by.Now.Sub(lag.since).Abs()
		if dirty && (age > MaxAge || p.Over) {
			s.Expired = append(s.Expired, f)
			continue
		}
		fit := own != nil && measured && !lag.stale && (!dirty || age <= by.Patience)
		for i := 0; fit && i < len(own); i++ {
			sound[first+i] = true
		}
		switch {
		case lag.bloated && !lag.spent && own != nil:
			s.Bloated = append(s.Bloated, f)
		case fit && !lag.logged:
			s.Unlogged = append(s.Unlogged, f)
		}
	}
	s.Wanted = slices.DeleteFunc(by.join(p, segments, sound), func(e base.Extent) bool {
		return e.Totals.Rows == 0 && !slices.ContainsFunc(files, func(f *File) bool { return f.Span.Overlaps(e.Span) })
	})
	return s
}

// join returns the segments that have no sound file, joined into as few as may be.
func (by Surveyor) join(p *Plan, segments []base.Extent, sound []bool) (wanted []base.Extent) {
	open := false
	for i, segment := range segments {
		switch {
		case sound[i] || segment.Revision != p.Kind.Revision: // its totals could not check a file
			open = false
		case open && sorted.Weight(wanted[len(wanted)-1].Totals)+sorted.Weight(segment.Totals) <= by.FileBytes:
			last := &wanted[len(wanted)-1]
			last.Span.End = segment.Span.End
			last.Totals.Add(segment.Totals)
		default:
			wanted, open = append(wanted, segment), true
		}
	}
	return wanted
}
