package follow

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/follow/upstream"
)

func sampleTable(partitioned bool) *upstream.Table {
	return &upstream.Table{Partitioned: partitioned, CameEmpty: map[uint32]uint32{}, Shape: upstream.Shape{
		Key: []string{"id"}, Columns: []upstream.ColumnShape{{Name: "id", Number: 1}, {Name: "n", Number: 2}}, LastColumn: 2, Storage: map[uint32]string{7: "first"},
	}}
}

func TestOnlyProvedChangesNeedNoFreshCopy(t *testing.T) {
	type table = *upstream.Table
	addColumn := func(t table) {
		t.Shape.LastColumn++
		t.Shape.Columns = append(t.Shape.Columns, upstream.ColumnShape{Name: "new", Number: t.Shape.LastColumn})
	}
	passColumn := func(t table) { t.Shape.LastColumn++ }
	giveDefault := func(t table) { t.Defaulted = []string{"new"} }
	giveLabel := func(t table) {
		t.Shape.Columns[len(t.Shape.Columns)-1].Labels = map[uint32]upstream.Label{1: {Text: "x"}}
	}
	writeColumn := func(t table) { t.Shape.Columns[1].Writer++ }
	newFile := func(t table) { t.Shape.Storage[7] = "second" }
	name := func(t table) { t.AlwaysLogged = true }
	attach := func(t table) { t.Shape.Storage[8] = "first" }
	empty := func(t table) { t.CameEmpty[7], t.CameEmpty[8] = 1, 1 }
	detach := func(t table) { delete(t.Shape.Storage, 7) }
	for what, c := range map[string]struct {
		partitioned, copies bool
		steps               []func(table)
	}{
		"nothing":                            {false, false, nil},
		"a new column":                       {false, false, []func(table){addColumn}},
		"one with a default":                 {false, true, []func(table){addColumn, giveDefault}},
		"one of an enum":                     {false, true, []func(table){addColumn, giveLabel}},
		"one after another that has gone":    {false, true, []func(table){passColumn, addColumn}},
		"one beside an altered column":       {false, true, []func(table){addColumn, writeColumn}},
		"one with a new file":                {false, true, []func(table){addColumn, name, newFile}},
		"a column that has come and gone":    {false, true, []func(table){passColumn}},
		"an alteration that was undone":      {false, true, []func(table){writeColumn}},
		"a new label":                        {false, true, []func(table){giveLabel}},
		"a new file of a named table":        {false, false, []func(table){name, newFile}},
		"one of another table":               {false, true, []func(table){newFile}},
		"one with an altered column":         {false, true, []func(table){name, newFile, writeColumn}},
		"one of a partition":                 {true, true, []func(table){name, newFile, empty}},
		"an empty partition":                 {true, false, []func(table){attach, empty}},
		"a partition that may have had rows": {true, true, []func(table){attach}},
		"an empty one in place of another":   {true, true, []func(table){attach, empty, detach}},
	} {
		n, now := tableNote{Shape: sampleTable(c.partitioned).Shape}, sampleTable(c.partitioned)
		for _, step := range c.steps {
			step(now)
		}
		n.reshape(now, 1)
		must.Equal(t, "whether there is a copy for "+what, n.needsCopy(), c.copies)
	}
}
