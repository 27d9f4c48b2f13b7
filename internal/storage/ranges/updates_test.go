package ranges

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
)

func update(id int, n int64) Write {
	return Write{Key: key(id), Sets: must.Get(table.ParseAssignments(fmt.Appendf(nil, `{"n":%d}`, n), false))}
}

func TestUpdatesShareAKeyOnlyWhileEveryOrderSucceeds(t *testing.T) {
	r := newRig(t)
	r.write(10, put(1, 100), put(2, 0))
	r.expect(OK, prepare(1, add(1, 1), del(2), put(3, 0)))
	r.expect(OK, prepare(2, update(1, 50)))
	r.expect(OK, prepare(3, debit(1, 50)))
	for why, w := range map[string]Write{
		"an add could overflow": update(1, math.MaxInt64), "a debit could fall short": update(1, 49), "an update could miss its row": del(1),
		"the row may be deleted": update(2, 1), "the row may not be put": update(3, 1),
	} {
		must.Equal(t, why, r.apply(prepare(9, w)).Reply.(*Result).Status, Die)
	}
	r.expect(OK, commit(1, 40))
	r.expect(OK, commit(2, 30))
	r.expect(OK, commit(3, 20))
	r.wantRow(1, "1,51@40")
	must.Equal(t, "an update of the deleted row", r.expect(Failed, prepare(9, update(2, 1))).Failure.Code, base.ConditionFailed)
}

func TestNoUpdatesTakeARowPastItsLimitTogether(t *testing.T) {
	def := schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{
		{Name: "id", Type: schema.Int64}, {Name: "a", Type: schema.String}, {Name: "b", Type: schema.String},
	}}
	texts := must.Get(schema.Compile(def))
	set := func(column string, bytes int) Write {
		return Write{Key: key(1), Sets: must.Get(texts.ParseAssignments(fmt.Appendf(nil, `{%q:%q}`, column, strings.Repeat("x", bytes)), false))}
	}
	const half = schema.MaxRowBytes / 2
	r := openRig(t, machinetest.NewStore(t), EmptyState(base.Descriptor{ID: 2, Span: base.TableSpan(1)}, def, 1<<20))
	r.write(10, Write{Key: key(1), Replace: true, Row: must.Get(texts.ParseRow(nil, []byte(`{"id":1,"a":"","b":""}`)))})
	r.expect(OK, prepare(1, set("a", half)))
	r.expect(Die, prepare(2, set("b", half)))
	r.expect(OK, commit(1, 20))
	must.Equal(t, "the second, when prepared", r.expect(Failed, prepare(2, set("b", half))).Failure.Code, base.TooLarge)
	must.Equal(t, "the second, in one round", r.expect(Failed, onePhase(30, set("b", half))).Failure.Code, base.TooLarge)
	r.write(40, set("b", half-100))
}
