package layout

import (
	"context"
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

func (s *onePiece) Pieces(_ context.Context, _ base.Timestamp, section base.Span) ([]base.Extent, error) {
	s.asked++
	return []base.Extent{{Span: section}}, nil
}

func TestOnlyTheLastSectionsPiecesAreKept(t *testing.T) {
	source := new(onePiece)
	l := New(source, memory.Scale{})
	visit := func(ts base.Timestamp) {
		must.Get(l.Pieces(t.Context(), Instant{ts, 1}, base.Extent{Span: base.TableSpan(1)}))
	}
	for ts := range base.Timestamp(keptSections + 1) {
		visit(ts)
	}
	visit(1)
	must.Equal(t, "requests, after another look at a recent section", source.asked, keptSections+1)
	visit(0)
	must.Equal(t, "requests, after another look at the oldest", source.asked, keptSections+2)
}
