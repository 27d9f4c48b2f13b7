package whole

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
)

// modelColumn is a nullable column of text. No two have the same birth.
type modelColumn struct {
	name  string
	birth int
}

type modelCell struct {
	id     int
	column modelColumn
}

// modelTable is a naive table of counters, at one instant.
type modelTable struct {
	birth   int // of its rows, which a replacement begins anew
	columns []modelColumn
	counts  map[int]int
	cells   map[modelCell]string // as JSON
}

func newModelTable(birth int, columns []modelColumn) modelTable {
	return modelTable{birth, slices.Clone(columns), map[int]int{}, map[modelCell]string{}}
}

func (t modelTable) clone() modelTable {
	return modelTable{t.birth, slices.Clone(t.columns), maps.Clone(t.counts), maps.Clone(t.cells)}
}

func (t modelTable) definition(name string) client.Table {
	def := client.Table{Name: name, PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "int64"}, {Name: "n", Type: "int64"}}}
	for _, c := range t.columns {
		def.Columns = append(def.Columns, client.Column{Name: c.name, Type: "string", Nullable: true})
	}
	return def
}

// column returns the zero column if none has the name.
func (t modelTable) column(name string) modelColumn {
	if i := slices.IndexFunc(t.columns, func(c modelColumn) bool { return c.name == name }); i >= 0 {
		return t.columns[i]
	}
	return modelColumn{}
}

func (t modelTable) only(granted []modelColumn) modelTable {
	t.columns = slices.DeleteFunc(slices.Clone(t.columns), func(c modelColumn) bool { return !slices.Contains(granted, c) })
	return t
}

// row has nulls outside the key if there is no such row.
func (t modelTable) row(id int) string {
	count, exists := t.counts[id]
	fields := []string{fmt.Sprintf(`"id":%d`, id), `"n":null`}
	if exists {
		fields[1] = fmt.Sprintf(`"n":%d`, count)
	}
	for _, c := range t.columns {
		fields = append(fields, fmt.Sprintf("%q:%s", c.name, cmp.Or(t.cells[modelCell{id, c}], "null")))
	}
	return "{" + strings.Join(fields, ",") + "}\n"
}

func (t modelTable) text() string {
	var rows strings.Builder
	for _, id := range slices.Sorted(maps.Keys(t.counts)) {
		rows.WriteString(t.row(id))
	}
	return rows.String()
}

const modelRows = 5

func (t modelTable) changesSince(earlier modelTable) string {
	var rows strings.Builder
	for id := range modelRows {
		if _, exists := t.counts[id]; t.row(id) != earlier.row(id) {
			fmt.Fprintf(&rows, `{"_op":%q,%s`, map[bool]string{true: "upsert", false: "delete"}[exists], t.row(id)[1:])
		}
	}
	return rows.String()
}

func (t modelTable) put(id, value int) {
	t.counts[id] = value
	for _, c := range t.columns {
		t.cells[modelCell{id, c}] = fmt.Sprintf(`"%s of step %d, at %d"`, c.name, c.birth, value)
	}
}

func (t modelTable) remove(id int) {
	delete(t.counts, id)
	maps.DeleteFunc(t.cells, func(c modelCell, _ string) bool { return c.id == id })
}

// restored returns the table with a backup's rows, and whether some values have passed to another column of their name.
func (t modelTable) restored(birth int, backup modelTable) (next modelTable, revives bool) {
	next = newModelTable(birth, t.columns)
	maps.Copy(next.counts, backup.counts)
	for _, now := range t.columns {
		was := backup.column(now.name)
		revives = revives || was.name != "" && was != now
		for id := range next.counts {
			next.cells[modelCell{id, now}] = backup.cells[modelCell{id, was}]
		}
	}
	return next, revives
}
