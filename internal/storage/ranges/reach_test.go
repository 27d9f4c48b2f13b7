package ranges

import (
	"math"
	"testing"

	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestWhichWritesHaveAReach(t *testing.T) {
	const count, amount, half = 1, 2, math.MaxInt64/2 + 1
	wide := must.Get(schema.Compile(schema.Definition{Name: "wide", PrimaryKey: []string{"id"}, Columns: []schema.Column{
		{Name: "id", Type: schema.Int64}, {Name: "count", Type: schema.Int64, Nullable: true}, {Name: "amount", Type: schema.Decimal},
	}}))
	set := func(cells string) *Write {
		return &Write{Replace: true, Row: must.Get(wide.ParseRow(nil, []byte(`{"id":1,`+cells+`}`)))}
	}
	adding := func(w *Write, column int, deltas ...int64) *Write {
		for _, delta := range deltas {
			w.Adds = append(w.Adds, Add{Column: column, Delta: schema.Number{Hi: delta >> 63, Lo: uint64(delta)}})
		}
		return w
	}
	plus := func(column int, deltas ...int64) *Write { return adding(&Write{}, column, deltas...) }
	const zeros, null = `"count":0,"amount":"0"`, `"count":null,"amount":"0"`
	const nines = `"count":0,"amount":"999999999999999999999999999999999999.99"`

	for name, test := range map[string]struct {
		writes []*Write
		want   bool
	}{
		"puts, deletes and nulls with no add":    {[]*Write{set(null), {Replace: true}, set(nines), set(nines)}, true},
		"an add and a delete":                    {[]*Write{plus(count, 1), {Replace: true}}, false},
		"an add and a null":                      {[]*Write{plus(count, 1), set(null)}, false},
		"an add and a null elsewhere":            {[]*Write{plus(amount, 1), set(null)}, true},
		"adds that cancel":                       {[]*Write{plus(count, half), plus(count, -half)}, true},
		"two adds of one write":                  {[]*Write{plus(count, 1, half), plus(count, half)}, false},
		"too far below":                          {[]*Write{plus(count, -half), plus(count, -half, -1)}, false},
		"a decimal beyond int64":                 {[]*Write{plus(amount, half, half), plus(amount, -half, -half, -half)}, true},
		"a decimal beyond its digits":            {[]*Write{set(nines), plus(amount, 1)}, false},
		"the add of a write that then puts":      {[]*Write{adding(set(zeros), count, half), plus(count, half)}, false},
		"the put of a write that has just added": {[]*Write{adding(set(null), amount, 1), plus(count, 1)}, false},
	} {
		must.Equal(t, name, reachOf(wide, append(test.writes, set(zeros))) != nil, test.want)
	}
}
