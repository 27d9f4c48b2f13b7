// Package layout finds the section and the piece at an offset of an instant.
//
// Invariants:
//   - A list of sections or pieces is used only if it has no gap and adds up to the totals of the whole.
//   - A node remembers the pieces of a bounded number of sections, however many instants there are.
package layout

import (
	"context"
	"fmt"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

const (
	// fetchTimeout bounds one request for sections or pieces, but not the scan that divides a long piece.
	fetchTimeout = 10 * time.Second
	// keptSections bounds the sections whose pieces a node remembers, over all instants: about 40 MB with
	// ranges of the default size. A partner needs only those that it is in, and those that are rendered ahead of it.
	keptSections = 4096
)

// Source lists the parts of pinned tables, and of what recipes make of them.
type Source interface {
	// Sections returns the table's ranges as they were when it was pinned, or the sections of a recipe's measurement.
	// They never change. It asks the meta group, so callers should keep the answer.
	Sections(ctx context.Context, at Instant) ([]base.Extent, error)
	// Pieces returns the extents that tile a section. Each holds a few megabytes of rows at most,
	// or none. They never change. It asks replicas, so callers should keep the answer.
	Pieces(ctx context.Context, at Instant, section base.Extent) ([]base.Extent, error)
}

// Instant is a table at a timestamp, or what a recipe makes of that.
type Instant struct {
	TS     base.Timestamp
	Table  base.TableID
	Recipe base.RecipeID
}

// InstantOf returns what an export has the rows of.
func InstantOf(e *meta.Export) Instant { return Instant{e.TS, e.Table, e.RecipeID()} }

// Whole returns the instant without its recipe.
func (at Instant) Whole() Instant { return Instant{TS: at.TS, Table: at.Table} }

// tilingKey names a tiling: the sections of an instant or, if section is set, the pieces of the section that starts there.
type tilingKey struct {
	Instant
	section   base.Key
	recounted base.Revision // see [Layouts.Recounted]
}

// Layouts remembers the sections of each instant that is being read, and the pieces of those that were used last.
type Layouts struct {
	source   Source
	flights  singleflight.Group
	sections sync.Map // instant to *tiling
	pieces   *lru.Cache[tilingKey, *Tiling]
}

// New returns layouts that ask source for what they lack.
func New(source Source, scale memory.Scale) *Layouts {
	pieces, err := lru.New[tilingKey, *Tiling](scale.Count(keptSections))
	if err != nil {
		panic(err) // the size is above zero
	}
	return &Layouts{source: source, pieces: pieces}
}

// Sections returns the sections of an instant whose rows make the given extent.
func (l *Layouts) Sections(ctx context.Context, at Instant, whole base.Extent) (*Tiling, error) {
	if t, ok := l.sections.Load(at); ok {
		return t.(*Tiling), nil
	}
	list := func(ctx context.Context) ([]base.Extent, error) { return l.source.Sections(ctx, at) }
	return l.fetch(ctx, tilingKey{Instant: at}, tilerOf(whole, list), func(t *Tiling) { l.sections.Store(at, t) })
}

// Pieces returns the pieces of one section of an instant.
func (l *Layouts) Pieces(ctx context.Context, at Instant, section base.Extent) (*Tiling, error) {
	list := func(ctx context.Context) ([]base.Extent, error) { return l.source.Pieces(ctx, at, section) }
	return l.ofSection(ctx, tilingKey{Instant: at, section: section.Span.Start}, tilerOf(section, list))
}

// Recounted returns other pieces of a section, some of which list has counted by other columns than the write path did. So list must have checked their totals.
// They suit rows that are read with the columns of some later revision than the first.
func (l *Layouts) Recounted(ctx context.Context, at Instant, section base.Span, readAs base.Revision, list func(context.Context) ([]base.Extent, error)) (*Tiling, error) {
	return l.ofSection(ctx, tilingKey{at, section.Start, readAs}, func(ctx context.Context) (*Tiling, error) {
		extents, err := list(ctx)
		if err != nil {
			return nil, err
		}
		return newTiling(base.Extent{Span: section, Totals: Sum(extents)}, extents)
	})
}

// Sum returns the totals of some extents.
func Sum(extents []base.Extent) (sum base.Totals) {
	for _, e := range extents {
		sum.Add(e.Totals)
	}
	return sum
}

func (l *Layouts) ofSection(ctx context.Context, key tilingKey, build tiler) (*Tiling, error) {
	if t, ok := l.pieces.Get(key); ok {
		return t, nil
	}
	return l.fetch(ctx, key, build, func(t *Tiling) { l.pieces.Add(key, t) })
}

type tiler func(context.Context) (*Tiling, error)

// tilerOf makes a tiling of the parts of whole that list returns.
func tilerOf(whole base.Extent, list func(context.Context) ([]base.Extent, error)) tiler {
	return func(ctx context.Context) (*Tiling, error) {
		extents, err := list(ctx)
		if err != nil {
			return nil, err
		}
		return newTiling(whole, extents)
	}
}

// Expect begins to list a section's pieces, unless they are known, and does not wait for them.
func (l *Layouts) Expect(ctx context.Context, at Instant, section base.Extent) {
	ended, cancel := context.WithCancel(ctx)
	cancel()
	_, _ = l.Pieces(ended, at, section) // whoever needs them gets any error
}

// fetch builds a tiling. Concurrent callers share one request, which continues even if a caller gives up.
func (l *Layouts) fetch(ctx context.Context, key tilingKey, build tiler, keep func(*Tiling)) (*Tiling, error) {
	result := l.flights.DoChan(fmt.Sprintf("%d %d %x %x %d", key.TS, key.Table, key.Recipe, key.section, key.recounted), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fetchTimeout)
		defer cancel()
		return contain.Value(func() (*Tiling, error) {
			t, err := build(ctx)
			if err == nil {
				keep(t)
			}
			return t, err
		})
	})
	select {
	case r := <-result:
		t, _ := r.Val.(*Tiling)
		return t, r.Err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// Retain forgets the sections of the instants that have no active export in v. Their lists of pieces are left to be evicted by newer ones.
func (l *Layouts) Retain(v *meta.View) {
	active := map[Instant]bool{}
	for e := range v.Served {
		active[InstantOf(e)] = true
		for ts := range e.Holds {
			active[Instant{TS: ts, Table: e.Table}] = true
		}
	}
	for at := range l.sections.Range {
		if !active[at.(Instant)] {
			l.sections.Delete(at)
		}
	}
}
