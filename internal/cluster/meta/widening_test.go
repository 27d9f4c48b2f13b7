package meta

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// newGrantRig has the table "w", and the partner "k" with a grant on it.
func newGrantRig(t *testing.T, format base.Version, granted schema.Slice) *rig {
	r := newRig(t)
	r.expect("", Command{Format: format, CreateTable: &CreateTable{Range: 3, Nodes: []base.NodeID{1}, Definition: schema.Definition{
		Name: "w", PrimaryKey: []string{"id"},
		Columns: []schema.Column{{Name: "id", Type: schema.Int64}, {Name: "a", Type: schema.Int64}, {Name: "b", Type: schema.Int64, Nullable: true}},
	}}})
	r.expect("", Command{CreateKey: &Key{Name: "k", Role: Partner, Grants: []Grant{{Table: "w", Slice: granted}}}})
	return r
}

func TestAGrantWidensOnlyIfTheChangeSaysSo(t *testing.T) {
	where := func(op schema.Operator, value string) []schema.Condition {
		return []schema.Condition{{Column: "a", Op: op, Value: []byte(value)}}
	}
	all := []string{"id", "a", "b"}
	to := func(columns []string, where []schema.Condition) KeyChange {
		return KeyChange{Grants: &[]Grant{{Table: "w", Slice: schema.Slice{Columns: columns, Where: where}}}}
	}
	granted := schema.Slice{Columns: all, Where: where(schema.In, "[7,8]")}
	for name, c := range map[string]struct {
		change KeyChange
		widens bool
	}{
		"fewer columns":                   {to(all[:1], granted.Where), false},
		"fewer rows":                      {to(all, where(schema.Equal, "7")), false},
		"another spelling":                {to(all, where(schema.In, "[8, 7]")), false},
		"a further table":                 {KeyChange{Tables: &[]string{"t"}}, false},
		"no table":                        {KeyChange{Grants: &[]Grant{}}, false},
		"fewer columns, but no condition": {to(all[:1], nil), true},
		"other rows":                      {to(all, where(schema.Equal, "9")), true},
		"the columns that are yet to be":  {to(nil, granted.Where), true},
		"the whole table":                 {KeyChange{Tables: &[]string{"t", "w"}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			c.change.Name = "k"
			r := newGrantRig(t, WideningSince, granted)
			if c.widens {
				was := r.keyNamed("k").ETag()
				r.expect(base.BadRequest, r.from("unsaid", Command{ChangeKey: &c.change}))
				must.Equal(t, "the key after the refusal", r.keyNamed("k").ETag(), was)
			}
			old := newGrantRig(t, WideningSince-1, granted) // an old log must replay as it ran
			old.expect("", old.from("old", Command{ChangeKey: &c.change}))
			c.change.Widen = c.widens
			r.expect("", r.from("said", Command{ChangeKey: &c.change}))
		})
	}
}

func TestAnOutdatedListGivesBackNoTable(t *testing.T) {
	for name, lose := range map[string]func(*rig){
		"revoked": func(r *rig) {
			r.expect("", r.from("revoke", Command{ChangeKey: &KeyChange{Name: "k", Grants: &[]Grant{}}}))
		},
		"deleted": func(r *rig) { r.expect("", r.from("delete", Command{DeleteTable: "w"})) },
		"another key": func(r *rig) {
			r.expect("", r.from("delete", Command{DeleteKey: "k"}))
			r.expect("", r.from("create", Command{CreateKey: &Key{Name: "k", Role: Partner, Tables: []string{"t"}}}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			send := func(want base.Code, format base.Version, widen, tagged bool) {
				r := newGrantRig(t, format, schema.Slice{Columns: []string{"id"}})
				lose(r)
				c := r.from("outdated", Command{ChangeKey: &KeyChange{Name: "k", Tables: &[]string{"t", "w"}, Widen: widen}})
				if tagged {
					c.Origin.IfMatch = []ETag{r.keyNamed("k").ETag()}
				}
				r.expect(want, c)
			}
			send(base.BadRequest, staleListsSince, false, false)
			send("", staleListsSince, true, false)
			send("", staleListsSince, false, true)
			send("", staleListsSince-1, false, false) // an old log must replay as it ran
		})
	}
	r := newGrantRig(t, staleListsSince, schema.Slice{})
	r.expect("", r.from("the first change", Command{ChangeKey: &KeyChange{Name: "k", Tables: &[]string{"t"}}}))
}

func TestAnOutdatedListingLoosensNoLimit(t *testing.T) {
	soon := time.Date(2999, 1, 1, 0, 0, 0, 0, time.UTC)
	limits := KeyChange{Name: "k", ExpiresAt: &soon, MaxExports: new(2), MaxLease: new(time.Hour)}
	for _, looser := range []KeyChange{{ExpiresAt: new(soon.Add(time.Hour))}, {ExpiresAt: new(time.Time)}, {MaxExports: new(3)}, {MaxLease: new(2 * time.Hour)}} {
		r, same := newGrantRig(t, staleListsSince, schema.Slice{}), limits
		r.expect("", r.from("limit", Command{ChangeKey: &limits}))
		looser.Name, looser.Grants, same.Grants = "k", new(r.keyNamed("k").Grants), &[]Grant{}
		r.expect(base.BadRequest, r.from("with a list", Command{ChangeKey: &looser}))
		r.expect("", r.from("a list with the same limits", Command{ChangeKey: &same}))
		looser.Grants = nil
		r.expect("", r.from("by itself", Command{ChangeKey: &looser}))
	}
}

// modelGrant is a slice, with what it shows of every row whose a and b are from -1 to 4, or whose b is null.
type modelGrant struct {
	schema.Slice
	passes []func(row map[string]int) bool
}

func (g modelGrant) narrowed(random *rand.Rand) modelGrant {
	column, n := []string{"a", "b"}[random.IntN(2)], random.IntN(4)
	ops := []struct {
		op     schema.Operator
		value  string
		passes func(int) bool
	}{
		{"=", fmt.Sprint(n), func(v int) bool { return v == n }},
		{"!=", fmt.Sprint(n), func(v int) bool { return v != n }},
		{"<", fmt.Sprint(n), func(v int) bool { return v < n }},
		{"<=", fmt.Sprint(n), func(v int) bool { return v <= n }},
		{">", fmt.Sprint(n), func(v int) bool { return v > n }},
		{">=", fmt.Sprint(n), func(v int) bool { return v >= n }},
		{"in", fmt.Sprintf("[1,%d]", n), func(v int) bool { return v == 1 || v == n }},
		{schema.IsNotNull, "", func(int) bool { return true }},
		{schema.IsNull, "", func(int) bool { return false }},
	}
	o := ops[random.IntN(len(ops))]
	condition := schema.Condition{Column: column, Op: o.op}
	if o.value != "" {
		condition.Value = []byte(o.value)
	}
	g.Where = append(slices.Clip(g.Where), condition)
	g.passes = append(slices.Clip(g.passes), func(row map[string]int) bool {
		if v, present := row[column]; present {
			return o.passes(v)
		}
		return o.op == schema.IsNull
	})
	return g
}

func randomGrant(random *rand.Rand) (g modelGrant) {
	g.Columns = [][]string{nil, {"id"}, {"id", "a"}, {"id", "b"}}[random.IntN(4)]
	for range random.IntN(3) {
		g = g.narrowed(random)
	}
	return g
}

func (g modelGrant) cells() (shown []string) {
	for a := -1; a <= 4; a++ {
		for b := -2; b <= 4; b++ {
			row := map[string]int{"a": a, "b": b}
			if b == -2 {
				delete(row, "b")
			}
			for _, column := range []string{"id", "a", "b", "later"} {
				hidden := slices.ContainsFunc(g.passes, func(passes func(map[string]int) bool) bool { return !passes(row) })
				if !hidden && (g.Columns == nil || slices.Contains(g.Columns, column)) {
					shown = append(shown, fmt.Sprint(a, b, column))
				}
			}
		}
	}
	return shown
}

func TestNoChangeThatIsLetThroughShowsAFurtherCell(t *testing.T) {
	random, r, passed := rand.New(rand.NewPCG(1, 2)), newGrantRig(t, WideningSince, schema.Slice{}), 0
	to := func(g modelGrant, widen bool) *KeyChange {
		return &KeyChange{Name: "k", Grants: &[]Grant{{Table: "w", Slice: g.Slice}}, Widen: widen}
	}
	for range 3000 {
		was, next := randomGrant(random), randomGrant(random)
		must.Equal(t, "a change that may widen", r.changeKey(to(was, true), &Origin{Sent: r.now}).Err, nil)
		if r.changeKey(to(next, false), &Origin{Sent: r.now}).Err != nil {
			next = was.narrowed(random)
			must.Equal(t, fmt.Sprintf("a further condition, as in %q", next.Where), r.changeKey(to(next, false), &Origin{Sent: r.now}).Err, nil)
			continue
		}
		passed++
		shown := was.cells()
		if slices.ContainsFunc(next.cells(), func(cell string) bool { return !slices.Contains(shown, cell) }) {
			t.Fatalf("%q became %q", was.Slice, next.Slice)
		}
	}
	if passed < 300 {
		t.Errorf("only %d changes were let through", passed)
	}
}
