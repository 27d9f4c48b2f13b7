package node

import (
	"context"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/ingest"
)

func (n *Node) startIngest(m *member) *ingest.Service {
	return ingest.Start(n.life, ingest.Config{
		Host: m.host, Ranges: &n.ranges, Book: n.book, Cluster: m.link, Governor: n.governor, Logger: n.Logger,
		View: n.directory.View, Refresh: n.directory.Refresh, HasRoom: m.keeper.HasRoom,
		Propose: func(ctx context.Context, c *meta.Command) (meta.Result, error) {
			resp, err := n.catalog.Ask(ctx, &control.Request{Command: c})
			return resp.Result, err
		},
	})
}

// BeginPart implements [api.Cluster].
func (n *Node) BeginPart(ctx context.Context, load meta.LoadID, p ingest.Part) (ingest.UploadID, error) {
	if err := n.member.Load().splitter.CheckRoomAt(p.Span.Start); err != nil {
		return "", err
	}
	return n.member.Load().ingest.BeginPart(ctx, load, p)
}

// AddRows implements [api.Cluster].
func (n *Node) AddRows(ctx context.Context, load meta.LoadID, id ingest.UploadID, batch int64, rows []byte) error {
	return n.member.Load().ingest.AddRows(ctx, load, id, batch, rows)
}

// EndPart implements [api.Cluster].
func (n *Node) EndPart(ctx context.Context, load meta.LoadID, id ingest.UploadID) (bool, error) {
	return n.member.Load().ingest.EndPart(ctx, load, id)
}

// formerKeys returns a row's keys in the tables that its own has replaced so lately that a repeat's outcome may be there.
func (n *Node) formerKeys(key base.Key) (former []base.Key) {
	view := n.directory.Last()
	t := view.TableByID(key.Table())
	if t == nil {
		return nil
	}
	for _, p := range t.Predecessors {
		if old := base.RowKey(p.ID, key.PrimaryKey()); n.Now() < p.Until && !n.isRangeLost(view, old) {
			former = append(former, old)
		}
	}
	return former
}

// isRangeLost reports whether most voters of a key's range are on nodes that have been replaced, or are removed and down.
// Such a range has lost its outcomes along with its rows, which is a common reason to replace a table.
func (n *Node) isRangeLost(view *meta.View, key base.Key) bool {
	r, known := n.ranges.Find(key)
	return known && !r.Descriptor.HasQuorum(func(id base.NodeID) bool {
		member := view.Node(id)
		return member != nil && (member.Staying() || !member.Lost && !slices.Contains(n.book.Down(), id))
	})
}
