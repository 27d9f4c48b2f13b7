package control

import (
	"context"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// toldRanges notes the namings that it is sent.
type toldRanges struct {
	willingRanges
	told map[base.TableID][]ranges.TableRun
}

func (c *toldRanges) Send(ctx context.Context, patience time.Duration, commands ...ranges.Command) []txn.Reply {
	for _, command := range commands {
		c.told[command.Key.Table()] = command.Naming.Runs
	}
	return c.willingRanges.Send(ctx, patience, commands...)
}

func TestTheRangesOfAFinishedLoadAreToldSoBeforeItsClient(t *testing.T) {
	r, tables := newLeaderRig(t), &toldRanges{told: map[base.TableID][]ranges.TableRun{}}
	r.Cluster = tables
	for _, id := range []meta.LoadID{"a~1", "b~1", "c~1"} {
		def := schema.Definition{Name: id.Table(), PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}}}
		r.apply(meta.Command{BeginLoad: &meta.BeginLoad{ID: id, Definition: def, TS: 1, Create: true, Lease: time.Hour}})
		d := base.Descriptor{ID: NewRangeID(), Generation: base.FirstGeneration, Replicas: meta.FirstReplicas([]base.NodeID{1}, nil)}
		r.inspect(func(m *meta.Machine) { d.Span = base.TableSpan(m.Catalog.Load(id).Table.ID) })
		r.apply(meta.Command{AddPart: &meta.AddPart{Load: id, Range: d}})
		r.apply(meta.Command{Ranges: []meta.Range{{Descriptor: d, Leader: 1, Term: 2}}})
	}
	finish := func() map[base.TableID][]ranges.TableRun {
		r.report(time.Now(), meta.Load{})
		r.nodes[1].catalog = 1 << 40
		resp := must.Get(r.revoke(r.ctx, &meta.Command{FinishRestore: &meta.FinishRestore{Loads: []meta.LoadID{"a~1", "c~1"}}}))
		must.Equal(t, "the refusal", codeOf(resp.Result), "")
		return tables.told
	}
	must.Do(r.Book.Transport.Raise(4))
	must.Equal(t, "the tables that are told at version 4", len(finish()), 0)
	must.Do(r.Book.Transport.Raise(5))
	both := []ranges.TableRun{{First: 1, Last: 1}, {First: 3, Last: 3}}
	must.Equal(t, "what is told at a repeat", finish(), map[base.TableID][]ranges.TableRun{1: both, 3: both})
}
