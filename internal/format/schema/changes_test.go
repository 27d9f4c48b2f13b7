package schema

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func keyedByID(others ...Column) *Table {
	return must.Get(Compile(Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: append(others, Column{Name: "id", Type: Int64})}))
}

func TestATablesOwnOpColumnMustBeLeftOutOfItsChanges(t *testing.T) {
	table := keyedByID(Column{Name: OpColumn, Type: Bool}, Column{Name: "memo", Type: String})
	_, err := must.Get(table.Select()).Changes()
	must.Equal(t, "refusal", base.AsError(err).Message, `changes begin with a column "_op", and table "t" has one of its own: name the columns that you want, without that one`)

	filter := must.Get(must.Get(table.Select(Slice{Columns: []string{"id", "memo"}})).Changes()).NewFilter()
	row := func(op bool, memo string) Row {
		return must.Get(table.ParseRow(nil, fmt.Appendf(nil, `{"id":1,"_op":%t,"memo":%q}`, op, memo)))
	}
	line := func(was, now Row) string {
		return string(filter.Table().AppendLine(nil, base.CSV, filter.AppendChange(nil, was, now)))
	}
	must.Equal(t, "an update", line(row(true, "a"), row(true, "")), "upsert,\"\",1\n")
	must.Equal(t, "a delete", line(row(true, "a"), nil), "delete,,1\n")
	must.Equal(t, "bytes of a hidden change", len(filter.AppendChange(nil, row(true, "a"), row(false, "a"))), 0)
}

func TestTablesAndRowsAtTheLimitsHaveChanges(t *testing.T) {
	var columns []Column
	for i := range MaxColumns - 1 {
		columns = append(columns, Column{Name: fmt.Sprint(i), Type: String})
	}
	must.Equal(t, "columns", must.Get(keyedByID(columns...).Changes()).Width(), MaxColumns+1)

	table := keyedByID(columns[0])
	longest := must.Get(table.ParseRow(nil, []byte(`{"0":"`+strings.Repeat("x", MaxRowBytes-len(`{"0":"","id":1}`))+`","id":1}`)))
	changes, change := must.Get(table.Changes()), table.AppendChange(nil, nil, longest)
	must.Equal(t, "the change, read back", must.Get(changes.ParseLine(base.NDJSON, changes.AppendLine(nil, base.NDJSON, change))), change)
}
