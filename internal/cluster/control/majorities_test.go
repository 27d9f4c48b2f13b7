package control

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestNoLoadFinishesWhileAPartOfItIsDown(t *testing.T) {
	r := newLeaderRig(t)
	for _, addr := range []string{"b", "c"} {
		r.nodes[r.apply(meta.Command{Join: &meta.Node{Addr: addr, Token: addr}}).Node] = &nodeReport{}
	}
	store := func(id meta.LoadID, name string, on ...base.NodeID) {
		def := schema.Definition{Name: name, PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}}}
		r.apply(meta.Command{BeginLoad: &meta.BeginLoad{ID: id, Definition: def, TS: 1, Create: true, Lease: time.Hour}})
		d := base.Descriptor{ID: NewRangeID(), Generation: base.FirstGeneration, Replicas: meta.FirstReplicas(on, nil)}
		r.inspect(func(m *meta.Machine) { d.Span = base.TableSpan(m.Catalog.Load(id).Table.ID) })
		r.apply(meta.Command{AddPart: &meta.AddPart{Load: id, Range: d}})
		r.apply(meta.Command{Ranges: []meta.Range{{Descriptor: d, Leader: 1, Term: 2}}})
	}
	store("dead~1", "dead", 1, 2, 3)
	store("live~1", "live", 1)
	finish := func(c meta.Command) base.Code { return codeOf(must.Get(r.Leader.apply(r.ctx, &c))) }
	must.Equal(t, "the load that is down", finish(meta.Command{FinishLoad: "dead~1"}), base.Unavailable)
	must.Equal(t, "a restore with it", finish(meta.Command{FinishRestore: &meta.FinishRestore{Loads: []meta.LoadID{"live~1", "dead~1"}}}), base.Unavailable)
	must.Equal(t, "the other load", finish(meta.Command{FinishLoad: "live~1"}), "")
}
