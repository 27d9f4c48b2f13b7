package heartbeat

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestOnlyTheSpansOfALoadThatHaveNoPartAreNew(t *testing.T) {
	all := base.TableSpan(2)
	var ranges meta.RangeMap
	for i, span := range []base.Span{{Start: all.Start, End: all.Start + "b"}, {Start: all.Start + "d", End: all.Start + "f"}, base.TableSpan(3)} {
		ranges.Update(meta.Range{Descriptor: base.Descriptor{ID: base.RangeID(10 + i), Span: span, Generation: base.FirstGeneration}})
	}
	loads := []meta.HiddenTable{{Table: meta.Table{ID: 2}}, {Table: meta.Table{ID: 3}}, {Table: meta.Table{ID: 4}}}
	must.Equal(t, "the spans", unloaded(loads, ranges), []base.Span{{Start: all.Start + "b", End: all.Start + "d"}, {Start: all.Start + "f", End: all.End}, base.TableSpan(4)})
}
