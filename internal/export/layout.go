package export

import (
	"context"
	"fmt"
	"maps"
	"sort"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/meta"
)

// instant is a table at a timestamp.
type instant struct {
	ts    base.Timestamp
	table base.TableID
}

// fileID is everything that an export's bytes depend on.
type fileID struct {
	instant
	format base.Format
}

func fileOf(e *meta.Export) fileID { return fileID{instant{e.TS, e.Table}, e.Format} }

// pieceID names the renderings of a piece at all instants. A piece's span seldom changes between them.
type pieceID struct {
	format base.Format
	span   base.Span
}

// tiling is a run of extents with no gap between them, which can be searched by offset.
type tiling struct {
	extents []base.Extent
	ends    [2][]int64 // by format, the offset at which each extent ends
	parts   []lazyTiling
}

// newTiling checks that extents add up to whole, so that a short list cannot pass for a full one.
func newTiling(whole base.Extent, extents []base.Extent) (*tiling, error) {
	t := &tiling{extents: extents}
	var sum base.Totals
	at := whole.Span.Start
	for _, e := range extents {
		if e.Span.Start != at {
			return nil, fmt.Errorf("the pinned table has a gap at key %x", at)
		}
		at = e.Span.End
		sum.Add(e.Totals)
		for f := range t.ends {
			t.ends[f] = append(t.ends[f], sum.In[f].Bytes)
		}
	}
	if at != whole.Span.End || sum != whole.Totals {
		return nil, fmt.Errorf("the parts of keys %x to %x end at %x with totals %v, not %v",
			whole.Span.Start, whole.Span.End, at, sum, whole.Totals)
	}
	return t, nil
}

// find returns the index and the first offset of the extent that holds an offset.
func (t *tiling) find(f base.Format, offset int64) (i int, start int64) {
	i = sort.Search(len(t.extents), func(i int) bool { return t.ends[f][i] > offset })
	return i, t.ends[f][i] - t.extents[i].Totals.In[f].Bytes
}

// lazyTiling is a tiling that is fetched when first needed, once for all who wait.
type lazyTiling struct {
	value  atomic.Pointer[tiling]
	flight singleflight.Group
}

// get returns the tiling. fetch outlives a caller that gives up, so it must bound its own waiting.
func (l *lazyTiling) get(ctx context.Context, fetch func() (*tiling, error)) (*tiling, error) {
	if t := l.value.Load(); t != nil {
		return t, nil
	}
	result := l.flight.DoChan("", func() (any, error) {
		t, err := fetch()
		if err == nil {
			l.value.Store(t)
		}
		return nil, err
	})
	select {
	case r := <-result:
		if r.Err != nil {
			return nil, r.Err
		}
		return l.value.Load(), nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// layouts holds the sections of each instant that is being read. Their parts are the pieces.
type layouts struct {
	mu       sync.Mutex
	sections map[instant]*lazyTiling
}

func (l *layouts) of(at instant) *lazyTiling {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sections == nil {
		l.sections = map[instant]*lazyTiling{}
	}
	if l.sections[at] == nil {
		l.sections[at] = new(lazyTiling)
	}
	return l.sections[at]
}

func (l *layouts) retain(keep map[instant]bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.sections, func(at instant, _ *lazyTiling) bool { return !keep[at] })
}
