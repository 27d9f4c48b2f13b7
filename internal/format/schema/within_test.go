package schema_test

import (
	"encoding/json"
	"math/rand/v2"
	"testing"

	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/slicetest"
)

func TestASelectionIsWithinOnlyOneThatHasAllOfItsRows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	def := slicetest.Definition("t", random)
	table := must.Get(schema.Compile(def))
	var rows []schema.Row
	for range 200 {
		rows = append(rows, must.Get(table.ParseRow(nil, slicetest.Row(def, random))))
	}
	for range 3000 {
		a, b := schema.Slice{Where: slicetest.Slice(def, random).Where}, schema.Slice{Where: slicetest.Slice(def, random).Where}
		inner, outer := must.Get(table.Select(a)).NewFilter(), must.Get(table.Select(b)).NewFilter()
		pair := must.Get(json.Marshal([]schema.Slice{a, b}))
		if !must.Get(table.Select(a, b)).Within(outer.Selection) {
			t.Fatalf("both of %s together are not within the second", pair)
		}
		for i := 0; i < len(rows) && inner.Within(outer.Selection); i++ {
			if inner.Passes(rows[i]) && !outer.Passes(rows[i]) {
				t.Fatalf("the first of %s is not within the second", pair)
			}
		}
	}
}
