package week

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// view is what a reader sees of some tables, by name. Each has its column names, and then its rows in the order of id.
// A cell is its value's usual text, and empty for a null.
type view map[string][][]string

func (v view) equal(other view) bool {
	return maps.EqualFunc(v, other, func(a, b [][]string) bool { return slices.EqualFunc(a, b, slices.Equal) })
}

func (v view) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(v)) {
		fmt.Fprintf(&text, "%s has %d lines, which begin %.200s\n", name, len(v[name]), fmt.Sprint(v[name][:min(3, len(v[name]))]))
	}
	return text.String()
}

type row map[string]any

// table is keyed by its first column, id.
type table struct {
	columns []client.Column
	rows    map[int]row
}

// ledger writes some tables, and knows what they hold without asking the cluster.
type ledger struct {
	t      *testing.T
	admin  *client.Client
	rng    *rand.Rand
	tables map[string]*table
	nextID int

	granted []string
	// If narrowed is set, the partner has only the accounts of bank 1, and not their memos.
	narrowed bool
}

func newLedger(t *testing.T, admin *client.Client, seed uint64, accounts int) *ledger {
	l := &ledger{t: t, admin: admin, rng: rand.New(rand.NewPCG(seed, 0)), tables: map[string]*table{}, granted: []string{"accounts", "entries"}}
	id := client.Column{Name: "id", Type: schema.Int64}
	l.create("accounts", accounts, id, client.Column{Name: "bank", Type: schema.Int64}, client.Column{Name: "balance", Type: schema.Int64},
		client.Column{Name: "owner", Type: schema.UUID}, client.Column{Name: "memo", Type: schema.String, Nullable: true})
	l.create("entries", accounts/4, id, client.Column{Name: "amount", Type: schema.Int64}, client.Column{Name: "note", Type: schema.String})
	l.create("rates", 10, id, client.Column{Name: "rate", Type: schema.Int64})
	return l
}

func (l *ledger) create(name string, rows int, columns ...client.Column) {
	must.Do(l.admin.CreateTable(l.t.Context(), client.Table{Name: name, PrimaryKey: []string{"id"}, Columns: columns}))
	l.tables[name] = &table{columns, map[int]row{}}
	var ops []client.Op
	for range rows {
		ops = append(ops, l.put(name, l.newRow(name)))
	}
	l.commit(ops)
}

func (l *ledger) newRow(name string) row {
	r := row{}
	for _, c := range l.tables[name].columns {
		r[c.Name] = l.value(c)
	}
	l.nextID++
	r["id"] = l.nextID
	return r
}

func (l *ledger) value(c client.Column) any {
	switch {
	case c.Nullable && l.rng.IntN(8) == 0:
		return nil
	case c.Name == "bank":
		return l.rng.IntN(3)
	case c.Type == schema.Int64:
		return l.rng.IntN(2_000_000) - 1_000_000
	case c.Type == schema.UUID:
		return fmt.Sprintf("%08x-0000-4000-8000-%012x", l.rng.Uint32(), l.rng.Uint64()>>16)
	}
	return fmt.Sprintf("%x%x, \"é\"\n\\.\n%x%x", l.rng.Uint64(), l.rng.Uint64(), l.rng.Uint64(), l.rng.Uint64())
}

func (l *ledger) put(name string, r row) client.Op {
	l.tables[name].rows[r["id"].(int)] = r
	return client.Put(name, must.Get(json.Marshal(r)))
}

func (l *ledger) commit(ops []client.Op) {
	for some := range slices.Chunk(ops, 500) {
		must.Get(l.admin.Commit(l.t.Context(), some...))
	}
}

// trade changes a cell in half of each table's rows, and deletes and adds a few.
func (l *ledger) trade() {
	var ops []client.Op
	for _, name := range slices.Sorted(maps.Keys(l.tables)) {
		t := l.tables[name]
		for _, id := range slices.Sorted(maps.Keys(t.rows)) {
			switch luck := l.rng.IntN(100); {
			case luck < 3:
				delete(t.rows, id)
				ops = append(ops, client.Delete(name, fmt.Appendf(nil, `{"id":%d}`, id)))
			case luck < 50:
				c := t.columns[1+l.rng.IntN(len(t.columns)-1)]
				t.rows[id][c.Name] = l.value(c)
				ops = append(ops, l.put(name, t.rows[id]))
			}
		}
		for range 1 + len(t.rows)/30 {
			ops = append(ops, l.put(name, l.newRow(name)))
		}
	}
	l.commit(ops)
}

func (l *ledger) alter(name string, change client.TableChange) {
	t := l.tables[name]
	t.columns = must.Get(l.admin.AlterTable(l.t.Context(), name, change)).Columns
	for _, r := range t.rows {
		maps.DeleteFunc(r, func(column string, _ any) bool { return slices.Contains(change.Drop, column) })
	}
}

// grant gives the partner some tables, of which accounts is the first.
func (l *ledger) grant(narrowed bool, tables ...string) {
	l.granted, l.narrowed = tables, narrowed
	change := client.KeyChange{Tables: tables, Grants: []client.Grant{}, Widen: true}
	if narrowed {
		where := client.Condition{Column: "bank", Op: "=", Value: []byte("1")}
		change.Tables, change.Grants = tables[1:], []client.Grant{{Table: "accounts", Columns: l.columnsOf("accounts"), Where: []client.Condition{where}}}
	}
	must.Get(l.admin.ChangeKey(l.t.Context(), partner, change))
}

func (l *ledger) columnsOf(name string) (names []string) {
	for _, c := range l.tables[name].columns {
		if !l.narrowed || c.Name != "memo" {
			names = append(names, c.Name)
		}
	}
	return names
}

// view returns what the partner would be given now.
func (l *ledger) view() view {
	v := view{}
	for _, name := range l.granted {
		columns, rows := l.columnsOf(name), l.tables[name].rows
		v[name] = [][]string{columns}
		for _, id := range slices.Sorted(maps.Keys(rows)) {
			if l.narrowed && name == "accounts" && rows[id]["bank"] != 1 {
				continue
			}
			cells := make([]string, len(columns))
			for i, c := range columns {
				if value := rows[id][c]; value != nil {
					cells[i] = fmt.Sprint(value)
				}
			}
			v[name] = append(v[name], cells)
		}
	}
	return v
}

// snapshot takes one of all tables, and returns what the partner would be given of it.
func (l *ledger) snapshot(name string) view {
	must.Get(l.admin.CreateSnapshot(l.t.Context(), client.SnapshotRequest{Name: name, Tables: slices.Sorted(maps.Keys(l.tables))}))
	return l.view()
}
