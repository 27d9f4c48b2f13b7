package lake

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestLinesAreCutAfterAnyKey(t *testing.T) {
	f := &filler{schema: must.Get(schema.Compile(schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}}}))}
	rapid.Check(t, func(t *rapid.T) {
		ids, last := rapid.SliceOfNDistinct(rapid.IntRange(-200, 200), 1, 30, rapid.ID).Draw(t, "ids"), rapid.IntRange(-201, 201).Draw(t, "last")
		var text []byte
		var want int
		for _, id := range slices.Sorted(slices.Values(ids)) {
			text = fmt.Appendf(text, "{\"id\":%d}\n", id)
			if id <= last {
				want = len(text)
			}
		}
		if got := must.Get(f.upTo(text, must.Get(f.schema.ParseKey(fmt.Appendf(nil, `{"id":%d}`, last))))); got != want {
			t.Fatalf("cut at %d, and not at %d", got, want)
		}
	})
}
