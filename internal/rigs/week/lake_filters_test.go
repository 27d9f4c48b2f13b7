package week

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAFilterOnAnyColumnOfADeltaTableFindsItsRows(t *testing.T) {
	r := newRig(t, 1, 4)
	for name, key := range map[string]client.Column{"plain": {Name: "id", Type: "int64"}, "odd": {Name: "a, `b`", Type: "int64"}, "named": {Name: "id", Type: "string"}} {
		columns := []client.Column{{Name: "memo", Type: "string", Nullable: true}, key, {Name: "n", Type: "int64"}, {Name: "day", Type: "date"}}
		must.Do(r.admin.CreateTable(t.Context(), client.Table{Name: name, PrimaryKey: []string{key.Name}, Columns: columns}))
		for i, memo := range []any{"x", "y", nil} {
			row := map[string]any{"memo": memo, key.Name: i, "n": i, "day": fmt.Sprint("2027-01-0", i+1)}
			if key.Type == "string" {
				row[key.Name] = fmt.Sprint(i)
			}
			r.commit([]client.Op{client.Put(name, must.Get(json.Marshal(row)))})
		}
	}
	r.grant(false, "plain", "odd", "named")
	l := newLake(r)
	const check = `
import datetime, polars, pyarrow.compute as pc
for name, key in ("plain", 1), ("odd", 1), ("named", "1"):
    t = table(name)
    for column, value in ("memo", "x"), (t.schema().fields[1].name, key), ("n", 2), ("day", datetime.date(2027, 1, 1)):
        found = t.to_pyarrow_table(filters=[(column, "=", value)]).num_rows, polars.scan_delta(t).filter(polars.col(column) == value).collect().height
        assert found == (1, 1), (name, column, found)
    assert t.to_pyarrow_dataset().count_rows(filter=pc.field("memo").is_null()) == 1, name`
	l.take(0)
	l.py(check)

	l.py(`table("plain").alter.set_table_properties({"delta.dataSkippingStatsColumns": "memo"})`)
	l.says(l.take(0), "someone has altered it")
	l.py(check)
}
