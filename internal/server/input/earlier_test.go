package input

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestARefusedBodyGivesTheKeysThatCanStillBeRead(t *testing.T) {
	table := must.Get(schema.Compile(schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}}}))
	open := func(name string) (*meta.OpenTable, error) {
		if name != "t" {
			return nil, base.Errorf(base.TableNotFound, "there is no table %q", name)
		}
		return &meta.OpenTable{ID: 1, Schema: table}, nil
	}
	const two, one = `{"op":"put","table":"t","row":{"id":2,"dropped":true}}`, `{"op":"add","table":"t","key":{"id":1},"column":"dropped","delta":1}`
	const deleted, rekeyed = `{"op":"delete","table":"gone","key":{"id":3}}`, `{"op":"delete","table":"t","key":{"name":"x"}}`
	for ops, ids := range map[[3]string][]int{
		{two, deleted, one}:                     {2, 1},
		{deleted, two, one}:                     {1, 2},
		{rekeyed, two, one}:                     {1, 2},
		{deleted, deleted, rekeyed}:             nil,
		{two, one, `{"op":"swap","table":"t"}`}: nil,
	} {
		var got, want []base.Key
		keys, _ := ParseOpKeys(fmt.Appendf(nil, `{"ops":[%s,%s,%s]}`, ops[0], ops[1], ops[2]), nil, open)
		for _, op := range keys {
			got = append(got, op.Key)
		}
		for _, id := range ids {
			want = append(want, base.RowKey(1, must.Get(table.ParseKey(fmt.Appendf(nil, `{"id":%d}`, id)))))
		}
		must.Equal(t, fmt.Sprint("the keys of ", ops), got, want)
	}
}

func TestOnlyAnOperationThatOnceSuitedItsTableIsOutdated(t *testing.T) {
	with := func(column string) schema.Definition {
		return schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}, {Name: column, Type: schema.Bool}}}
	}
	dropped := &meta.Evolution{First: with("old"), Changes: []schema.Change{{Drop: []string{"old"}}}, Ceilings: []base.Timestamp{1}}
	view := meta.NewView(meta.Catalog{
		Tables:  []meta.Table{{ID: 2, Definition: schema.Definition{Name: "t"}, Evolution: dropped}},
		Closing: []meta.Table{{ID: 1, Definition: with("older"), Until: 1}},
	})
	open := func(name string) (*meta.OpenTable, error) { return view.Table(name), nil }
	for column, want := range map[string]bool{"older": true, "old": true, "new": false} {
		keys, outdated := ParseOpKeys(fmt.Appendf(nil, `{"ops":[{"op":"put","table":"t","row":{"id":1,%q:true}}]}`, column), view, open)
		must.Equal(t, "the keys, and whether "+column+" is outdated", []any{len(keys), outdated}, []any{1, want})
	}
}
