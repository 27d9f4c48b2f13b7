package e2e

import (
	"errors"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAnUpdateSetsSomeColumnsAndAFailureNamesItsOperation(t *testing.T) {
	t.Parallel()
	c := newClient(t, startCluster(t, 1), client.Config{})
	for _, name := range []string{"t", "other"} {
		must.Do(c.CreateTable(t.Context(), client.Table{Name: name, PrimaryKey: []string{"id"}, Columns: []client.Column{
			{Name: "id", Type: "int64"}, {Name: "n", Type: "int64"}, {Name: "memo", Type: "string", Nullable: true}, {Name: "at", Type: "timestamp", Nullable: true},
		}}))
	}
	one, two := []byte(`{"id":1}`), []byte(`{"id":2}`)
	update := func(key []byte, set string) client.Op { return client.Update("t", key, []byte(set)) }
	put := client.Put("t", []byte(`{"id":1,"n":10,"memo":"a"}`))
	for want, ops := range map[string][]client.Op{
		`{"id":1,"n":10,"memo":"b","at":null}`:  {update(one, `{"memo":"b"}`)},
		`{"id":1,"n":11,"memo":null,"at":null}`: {update(one, `{"memo":null}`), client.Add("t", one, "n", 1)},
		`{"id":1,"n":7,"memo":"c","at":null}`:   {client.Add("t", one, "n", 1), update(one, `{"n":5,"memo":"b"}`), client.Add("t", one, "n", 2), update(one, `{"memo":"c"}`)},
		`{"id":1,"n":3,"memo":"a","at":null}`:   {update(one, `{"memo":"b"}`), put, update(one, `{"n":3}`)},
	} {
		ops[0] = ops[0].If(must.Get(c.Commit(t.Context(), put)))
		must.Get(c.Commit(t.Context(), ops...))
		must.Equal(t, "the row", string(must.Get(c.Get(t.Context(), "t", one)).Row), want)
	}

	version := must.Get(c.Commit(t.Context(), put))
	for why, tc := range map[string]struct {
		op   client.Op
		code client.Code
	}{
		"a missing row":        {update(two, `{"n":1}`), client.ConditionFailed},
		"another version":      {update(one, `{"n":1}`).If(version + 1), client.ConditionFailed},
		"an empty set":         {update(one, `{}`), client.BadRequest},
		"a key column":         {update(one, `{"id":1}`), client.BadRequest},
		"an unknown column":    {update(one, `{"m":1}`), client.BadRequest},
		"a null":               {update(one, `{"n":null}`), client.BadRequest},
		"another type":         {update(one, `{"n":"1"}`), client.BadRequest},
		"the year zero":        {update(one, `{"at":"0000-01-01T00:00:00Z"}`), client.BadRequest},
		"too long a row":       {update(one, `{"memo":"`+strings.Repeat("x", 1<<20)+`"}`), client.TooLarge},
		"the second add":       {client.Add("t", one, "n", -12).AtLeast(0), client.ConditionFailed},
		"an add after nothing": {client.Add("t", two, "n", 1), client.ConditionFailed},
	} {
		for _, last := range []string{"t", "other"} { // which commit in one round, and in two
			id := client.NewIdempotencyKey()
			for range 2 {
				_, err := c.CommitWithKey(t.Context(), id, client.Add("t", one, "n", 1), tc.op, client.Delete(last, []byte(`{"id":0}`)))
				failure, _ := errors.AsType[*client.Error](err)
				if failure == nil || failure.Code != tc.code || failure.OpIndex == nil || *failure.OpIndex != 1 {
					t.Errorf("%s gave %#v, and not %s at operation 1", why, failure, tc.code)
				}
			}
		}
	}
	must.Equal(t, "the version after the failures", must.Get(c.Get(t.Context(), "t", one)).Version, version)
}

func TestOpIndexNamesAnOperationThatFails(t *testing.T) {
	t.Parallel()
	c := newClient(t, startCluster(t, 1), client.Config{})
	for _, name := range []string{"t", "other"} {
		must.Do(c.CreateTable(t.Context(), client.Table{Name: name, PrimaryKey: []string{"id"}, Columns: []client.Column{
			{Name: "id", Type: "int64"}, {Name: "a", Type: "string"}, {Name: "b", Type: "string"}, {Name: "c", Type: "string"},
		}}))
	}
	long := strings.Repeat("x", 600_000) // a row has room for one
	set := func(column, text string) client.Op {
		return client.Update("t", []byte(`{"id":1}`), []byte(`{"`+column+`":"`+text+`"}`))
	}
	version, small := must.Get(c.Commit(t.Context(), client.Put("t", []byte(`{"id":1,"a":"`+long+`","b":"","c":""}`)))), set("c", "ok")
	for why, tc := range map[string]struct {
		ops     []client.Op
		failing int
	}{
		"a long update last":        {[]client.Op{small, set("b", long)}, 1},
		"a long update first":       {[]client.Op{set("b", long), small}, 0},
		"a long update among many":  {[]client.Op{small, small, small, set("b", long), small}, 3},
		"room that is taken back":   {[]client.Op{set("a", ""), set("b", long), set("a", long), small}, 2},
		"an old version first":      {[]client.Op{small.If(version - 1), small.If(version)}, 0},
		"an old version after more": {[]client.Op{small.If(version), small.If(version), small.If(version - 1)}, 2},
	} {
		for _, last := range []string{"t", "other"} { // which commit in one round, and in two
			_, err := c.Commit(t.Context(), append(tc.ops, client.Delete(last, []byte(`{"id":0}`)))...)
			failure, _ := errors.AsType[*client.Error](err)
			if failure == nil || failure.OpIndex == nil || *failure.OpIndex != tc.failing {
				t.Errorf("%s gave %v, and did not name operation %d", why, err, tc.failing)
			}
		}
	}
}
