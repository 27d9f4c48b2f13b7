package split

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

func TestASplitIsRefusedIfTheNodesCouldNotHoldItsRanges(t *testing.T) {
	s := New(Config{Ranges: new(route.Map), Directory: directory.New(directory.Config{}), Memory: must.Get(memory.NewPlan(1<<40, memory.LeastLimit, 0)).Scale})
	s.cfg.Directory.Publish(meta.NewView(meta.Catalog{Nodes: []meta.Node{{ID: 1}, {ID: 2}, {ID: 3}}}))
	s.cfg.Ranges.Update(meta.Range{Descriptor: base.Descriptor{ID: 2, Span: base.TableSpan(1), Generation: 1}})
	keys := make([]base.Key, 12_500)
	for i := range keys {
		keys[i] = base.RowKey(1, fmt.Append(nil, i))
	}
	must.Equal(t, "code", base.CodeOf(s.SplitTable(t.Context(), keys)), base.TooLarge)
	must.Do(s.checkRangeCount(len(keys) - 1))
	must.Equal(t, "the ranges of 64 large nodes", mostRanges(64, memory.Scale{}) > 2_000_000, true)
}

func TestALoadMayHaveAsManyRangesAsTheTableThatItReplaces(t *testing.T) {
	s := New(Config{Ranges: new(route.Map), Directory: directory.New(directory.Config{}), Memory: must.Get(memory.NewPlan(1<<40, memory.LeastLimit, 0)).Scale})
	table := func(id base.TableID, name string) meta.Table {
		return meta.Table{ID: id, Definition: schema.Definition{Name: name, PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}}}}
	}
	s.cfg.Directory.Publish(meta.NewView(meta.Catalog{Tables: []meta.Table{table(1, "old")}, Loads: []meta.HiddenTable{{Table: table(2, "old")}, {Table: table(3, "new")}}}))
	fill := func(id base.TableID) {
		for i := range 13_000 {
			span := base.Span{Start: base.RowKey(id, fmt.Appendf(nil, "%05d", i)), End: base.RowKey(id, fmt.Appendf(nil, "%05d", i+1))}
			s.cfg.Ranges.Update(meta.Range{Descriptor: base.Descriptor{ID: 2, Span: span, Generation: 1}})
		}
	}
	fill(1)
	must.Do(s.CheckRoomAt(base.RowKey(2, []byte("a"))))
	must.Equal(t, "a new table", base.CodeOf(s.CheckRoomAt(base.RowKey(3, []byte("a")))), base.TooLarge)
	fill(2)
	must.Equal(t, "one range more", base.CodeOf(s.CheckRoomAt(base.RowKey(2, []byte("a")))), base.TooLarge)
}
