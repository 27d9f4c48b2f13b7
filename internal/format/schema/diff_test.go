package schema

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/quarrytide/tidemark/internal/format/splice"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestJustTheCellsThatDifferAreFoundAndSpliced(t *testing.T) {
	check(t, func(t *rapid.T) {
		def := drawDefinition(t)
		table, values, others := must.Get(Compile(def)), drawRow(t, def), drawRow(t, def)
		parse := func(values map[string]any) Row { return must.Get(table.ParseRow(nil, modelInput(def, values))) }
		old, changed := parse(values), maps.Clone(values)
		row := old
		var want, got []int
		for place, c := range def.Columns {
			if rapid.Bool().Draw(t, "changes") {
				changed[c.Name] = others[c.Name]
			}
			if next := parse(changed); !bytes.Equal(next, row) {
				row, want = next, append(want, place)
			}
		}
		for c := range table.ChangedCells(old, row) {
			got = append(got, c.Place)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("the places are %v, and not %v", got, want)
		}
		script, _ := table.AppendSplice(nil, old, row, math.MaxInt)
		if made := must.Get(splice.Apply(nil, old, script)); !bytes.Equal(made, row) {
			t.Fatalf("the script makes %x, and not %x", made, row)
		}
	})
}

func TestAScriptFitsAnyRowThatHasTheCellsWhichItKeeps(t *testing.T) {
	check(t, func(t *rapid.T) {
		def := drawDefinition(t)
		table, values := must.Get(Compile(def)), drawRow(t, def)
		parse := func() Row { return must.Get(table.ParseRow(nil, modelInput(def, values))) }
		row, replaced := parse(), map[string]bool{}
		var script []byte
		for range 3 {
			old, others := row, drawRow(t, def)
			for _, c := range def.Columns {
				if before := row; rapid.Bool().Draw(t, "changes") {
					values[c.Name] = others[c.Name]
					row = parse()
					replaced[c.Name] = replaced[c.Name] || !bytes.Equal(before, row)
				}
			}
			next, _ := table.AppendSplice(nil, old, row, math.MaxInt)
			script = must.Get(splice.Compose(nil, script, next))
		}
		for name, value := range drawRow(t, def) {
			if replaced[name] {
				values[name] = value
			}
		}
		if made := table.SpliceCells(parse(), script); !bytes.Equal(made, row) {
			t.Fatalf("the script makes %x, and not %x", made, row)
		}
	})
}

func TestCellsKeepTheirPlacesThroughChangesOfColumns(t *testing.T) {
	first := must.Get(Compile(Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []Column{{Name: "id", Type: Int64}, {Name: "gone", Type: String}, {Name: "n", Type: Int64}}}))
	later := must.Get(first.Alter(Change{Drop: []string{"gone"}, Add: []Column{{Name: "added", Type: Bool, Nullable: true}}}))
	old := must.Get(first.ParseRow(nil, []byte(`{"id":1,"gone":"x","n":5}`)))
	row := later.ToStored(must.Get(later.ParseRow(nil, []byte(`{"id":1,"n":5}`))))
	for _, table := range []*Table{first, later} {
		must.Equal(t, "the changes", slices.Collect(table.ChangedCells(old, row)), []CellChange{
			{Place: 1, At: 1, Old: []byte("\x04x"), New: []byte{0}}, {Place: 3, At: 4, Old: []byte{}, New: []byte{cellNull}},
		})
	}
	script, _ := later.AppendSplice(nil, row, old, 2)
	must.Equal(t, "the old row, made from the new", must.Get(splice.Apply(nil, row, script)), []byte(old))
	script, _ = later.AppendSplice(nil, old, row, math.MaxInt)
	must.Equal(t, "the new row, made cell by cell", later.SpliceCells(old, script), row)
	_, ok := later.AppendSplice(nil, row, old, 1)
	must.Equal(t, "whether two bytes fit in one", ok, false)
}
