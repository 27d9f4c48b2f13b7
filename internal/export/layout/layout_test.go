package layout

import (
	"context"
	"fmt"
	"runtime"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

// onePiece has one piece in each section, and counts how often it is asked for that.
type onePiece struct {
	Source
	asked int
}

func (s *onePiece) Pieces(_ context.Context, _ Instant, section base.Extent) ([]base.Extent, error) {
	s.asked++
	return []base.Extent{section}, nil
}

// production lists 37,000 sections of 46 pieces, with keys of 40 bytes.
type production struct{}

const productionSections, productionPieces = 37_000, 46

func tile(span base.Span, parts int, rows int64) []base.Extent {
	extents := make([]base.Extent, parts)
	for i := range extents {
		key := func(i int) base.Key { return base.Key(fmt.Sprintf("%.20s%020d", span.Start, i)) }
		extents[i] = base.Extent{Span: base.Span{Start: key(i), End: key(i + 1)}, Totals: base.Totals{Rows: rows}}
	}
	extents[0].Span.Start, extents[parts-1].Span.End = span.Start, span.End
	return extents
}

func (production) Sections(_ context.Context, at Instant) ([]base.Extent, error) {
	return tile(base.TableSpan(at.Table), productionSections, productionPieces), nil
}

func (production) Pieces(_ context.Context, _ Instant, section base.Extent) ([]base.Extent, error) {
	return tile(section.Span, productionPieces, 1), nil
}

// BenchmarkFortyInstants reports the memory of a node that has been through every piece of 40 instants. Run it with -benchtime 1x.
func BenchmarkFortyInstants(b *testing.B) {
	l := New(production{}, memory.Scale{})
	for ts := range base.Timestamp(40) {
		at := Instant{TS: ts, Table: 1}
		sections := must.Get(l.Sections(b.Context(), at, base.Extent{Span: base.TableSpan(1), Totals: base.Totals{Rows: productionSections * productionPieces}}))
		for i := range sections.Len() {
			must.Get(l.Pieces(b.Context(), at, sections.Extent(i)))
		}
	}
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	b.ReportMetric(float64(m.HeapAlloc)/1e6, "live-MB")
	runtime.KeepAlive(l)
}

func TestOnlyTheLastSectionsPiecesAreKept(t *testing.T) {
	source := new(onePiece)
	l := New(source, memory.Scale{})
	visit := func(ts base.Timestamp) {
		must.Get(l.Pieces(t.Context(), Instant{TS: ts, Table: 1}, base.Extent{Span: base.TableSpan(1)}))
	}
	for ts := range base.Timestamp(keptSections + 1) {
		visit(ts)
	}
	visit(1)
	must.Equal(t, "requests, after another look at a recent section", source.asked, keptSections+1)
	visit(0)
	must.Equal(t, "requests, after another look at the oldest", source.asked, keptSections+2)
}
