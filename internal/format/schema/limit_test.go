package schema

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestNoAdditionTakesARowOverItsLimit(t *testing.T) {
	table := must.Get(Compile(Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []Column{
		{Name: "id", Type: Int64}, {Name: "n", Type: Int64}, {Name: "d", Type: Decimal, Nullable: true}, {Name: "doc", Type: String},
	}}))
	object := func(length int) []byte {
		const start = `{"id":12,"n":9,"d":"0.00","doc":"`
		return fmt.Appendf(nil, `%s%s"}`, start, strings.Repeat("x", length-len(start)-len(`"}`)))
	}
	_, err := table.ParseRow(nil, object(MaxRowBytes+1))
	must.Equal(t, "a row that is too long", base.CodeOf(err), base.TooLarge)

	row := must.Get(table.ParseRow(nil, object(MaxRowBytes)))
	for column, delta := range map[string]string{"n": "-9223372036854775808", "d": `"-` + strings.Repeat("9", 36) + `.99"`} {
		i, number, err := table.ParseDelta(column, []byte(delta))
		must.Do(err)
		row = table.WithNumber(row, i, number)
	}
	for _, format := range []base.Format{base.NDJSON, base.CSV} {
		back, err := table.ParseLine(format, table.AppendLine(nil, format, row))
		if err != nil || string(back) != string(row) {
			t.Errorf("the grown row does not read back from %v: %v", format, err)
		}
	}
}

func TestARowsLimitIsTheSameInEveryOrderOfItsColumns(t *testing.T) {
	id, doc, none := Column{Name: "id", Type: Int64}, Column{Name: "doc", Type: String}, Column{Name: "none", Type: Bool, Nullable: true}
	for _, columns := range [][]Column{{id, doc, none}, {id, none, doc}, {none, doc, id}} {
		table := must.Get(Compile(Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: columns}))
		for over := range 2 {
			_, err := table.ParseRow(nil, fmt.Appendf(nil, `{"id":1,"doc":"%s"}`, strings.Repeat("x", MaxRowBytes+over-len(`{"id":1,"doc":""}`))))
			must.Equal(t, fmt.Sprint("refused with the columns ", columns), err != nil, over > 0)
		}
	}
}
