package pull

import (
	"encoding/json"
	"testing"

	"github.com/quarrytide/tidemark/client"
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
