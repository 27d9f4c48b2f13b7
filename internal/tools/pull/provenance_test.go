package pull

import (
	"encoding/json"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestASliceIsNamedByItsConditionsInAnyOrder(t *testing.T) {
	name := func(text string) string {
		var where []client.Condition
		must.Do(json.Unmarshal([]byte(text), &where))
		return sliceOf(where)
	}
	slice := name(`[{"column":"a","op":"in","value":["<",  "y"]},{"column":"b","op":"is null"}]`)
	must.Equal(t, "the same slice", name(`[{"column":"b","op":"is null"},{"column":"a","op":"in","value":["y","\u003c"]}]`), slice)
	must.Equal(t, "another value", name(`[{"column":"a","op":"in","value":["<","z"]},{"column":"b","op":"is null"}]`) == slice, false)
	must.Equal(t, "the whole table", name(`[]`), "")
}

func TestChangesUnderTwoGrantsLeadToDifferentCopies(t *testing.T) {
	copyUnder := func(key, slice string) string {
		r := run{state: state{Export: &client.Export{Table: "ledger", SnapshotTS: 5, Owner: key, SliceID: slice}}}
		return r.stepFromBase(t.Context()).To.String()
	}
	known.Bug(t, "changes-of-another-grant", func() error {
		if name := copyUnder("bank-1", "a"); name == copyUnder("bank-2", "b") {
			return known.Broken("both lead to %q, so load would apply either to the other's copy", name)
		}
		return nil
	})
}
