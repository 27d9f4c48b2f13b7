package schema

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestScannedValuesMakeTheirRowAgain(t *testing.T) {
	check(t, func(t *rapid.T) {
		def := drawDefinition(t)
		table := must.Get(Compile(def))
		row := must.Get(table.ParseRow(nil, modelInput(def, drawRow(t, def))))
		values := must.Get(table.NewScanner(table.AppendLine(nil, base.NDJSON, row)).Next())
		if back, err := table.AppendValues(nil, values); !bytes.Equal(back, row) {
			t.Fatalf("got %x and %v, want %x", back, err, row)
		}
	})
}

func TestTheChangedColumnsOfTwoLinesAreThoseThatAreWrittenDifferently(t *testing.T) {
	check(t, func(t *rapid.T) {
		def := drawDefinition(t)
		row, other := drawRow(t, def), drawRow(t, def)
		was := modelLine(def, base.NDJSON, row)
		now, want := was, []int(nil)
		for i, c := range def.Columns {
			if rapid.Bool().Draw(t, "changes") {
				row[c.Name] = other[c.Name]
			}
			if next := modelLine(def, base.NDJSON, row); next != now {
				now, want = next, append(want, i)
			}
		}
		if got := must.Get(Compile(def)).AppendChangedColumns(nil, []byte(was), []byte(now)); !slices.Equal(got, want) {
			t.Fatalf("from %s to %s: got %v, want %v", was, now, got, want)
		}
	})
}
