package node

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/meta"
	"github.com/quarrytide/tidemark/internal/must"
	"github.com/quarrytide/tidemark/internal/route"
)

func TestAReplicaIsNotFoundedOnHalfOfATable(t *testing.T) {
	whole := base.Descriptor{ID: 2, Span: base.TableSpan(1), Generation: base.FirstGeneration}
	var known route.Map
	known.Update(meta.Range{Descriptor: whole})
	first, ok := firstRange(&known, 1)
	must.Equal(t, "a new table has its first range", ok, true)
	must.Equal(t, "that range", first, whole)

	right := base.Descriptor{ID: 3, Span: base.Span{Start: base.RowKey(1, []byte("m")), End: whole.Span.End}, Generation: whole.Generation + 1}
	known.Update(meta.Range{Descriptor: right})
	_, ok = firstRange(&known, 1)
	must.Equal(t, "it still has, when only the right half of a split is known", ok, false)
}
