package node

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/export/render"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/server/ingest"
	"github.com/quarrytide/tidemark/internal/server/node/catalog"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/server/node/operator"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// facade joins a node's parts into the [api.Cluster] and the [export.Source].
type facade struct {
	*node
	*directory.Directory
	*catalog.Client
	*operator.Service
}

func (n *node) facade() *facade { return &facade{n, n.directory, n.catalog, n.operator} }

// Now implements [api.Cluster].
func (n *node) Now() base.Time { return n.clock.Now() }

func (n *node) MayHaveExpired(key *meta.Key) bool { return n.clock.MayHaveExpired(key) }

// Locate implements [export.Source].
func (n *node) Locate(key base.Key) (meta.Range, bool) { return n.ranges.Find(key) }

// RangeCount implements [api.Cluster].
func (n *node) RangeCount(table base.TableID) int { return n.ranges.Count(table) }

// Scan implements [export.Source].
func (n *node) Scan(ts base.Timestamp, span base.Span, read func(render.Rows) error) error {
	if m := n.member.Load(); m != nil {
		return m.rows.Scan(ts, span, read)
	}
	return render.ErrNotHere
}

// Current implements [export.Source].
func (n *node) Current(span base.Span, follower render.Follower, read func([]base.Extent, render.Rows) error) error {
	if m := n.member.Load(); m != nil {
		return m.rows.Current(span, follower, read)
	}
	return render.ErrNotHere
}

// Observed implements [export.Source].
func (n *node) Observed() (spans []base.Span, known bool) {
	if n.member.Load() == nil || n.folder.Role() != meta.ExportNode {
		return nil, false
	}
	for _, r := range n.host().Replicas() {
		spans = append(spans, r.Descriptor().Span)
	}
	return spans, true
}

// Init implements [api.Cluster].
func (n *node) Init(ctx context.Context, admin meta.Key) error { return n.joiner.Init(ctx, admin) }

// The methods below are called only after a successful View, so the node is a member.

// SplitTable implements [api.Cluster].
func (n *node) SplitTable(ctx context.Context, keys []base.Key) error {
	return n.member.Load().splitter.SplitTable(ctx, keys)
}

// Ranges implements [api.Cluster].
func (n *node) Ranges(table base.TableID) []meta.Range { return n.member.Load().router.Ranges(table) }

// Pieces implements [export.Source].
func (n *node) Pieces(ctx context.Context, ts base.Timestamp, section base.Extent) ([]base.Extent, error) {
	router := n.member.Load().router
	if pieces, ok := router.OwnPieces(ts, section); ok {
		return pieces, nil
	}
	return router.Pieces(ctx, ts, section.Span)
}

// BeginPart implements [api.Cluster].
func (n *node) BeginPart(ctx context.Context, load meta.LoadID, p ingest.UploadHeader) (ingest.UploadID, error) {
	if err := n.member.Load().splitter.CheckRoomAt(p.Span.Start); err != nil {
		return "", err
	}
	return n.member.Load().ingest.BeginPart(ctx, load, p)
}

// AddRows implements [api.Cluster].
func (n *node) AddRows(ctx context.Context, load meta.LoadID, id ingest.UploadID, batch int64, rows []byte) error {
	return n.member.Load().ingest.AddRows(ctx, load, id, batch, rows)
}

// EndPart implements [api.Cluster].
func (n *node) EndPart(ctx context.Context, load meta.LoadID, id ingest.UploadID) (bool, error) {
	return n.member.Load().ingest.EndPart(ctx, load, id)
}

// Read implements [api.Cluster].
func (n *node) Read(ctx context.Context, key base.Key) (schema.Row, base.Timestamp, base.NodeID, error) {
	return n.member.Load().rows.Read(ctx, key)
}

// TryRead implements [api.Cluster].
func (n *node) TryRead(key base.Key, done func(schema.Row, base.Timestamp, bool)) bool {
	return n.member.Load().rows.TryRead(key, done)
}

// ReadPage implements [api.Cluster].
func (n *node) ReadPage(ctx context.Context, q ranges.Query) (txn.Page, error) {
	return n.member.Load().rows.ReadPage(ctx, q)
}

// ReadKeys implements [api.Cluster].
func (n *node) ReadKeys(ctx context.Context, keys []base.Key, mostBytes int) (map[base.Key]ranges.Found, base.Timestamp, error) {
	return n.member.Load().rows.ReadKeys(ctx, keys, mostBytes)
}

// ReachesMetaGroup implements [api.Cluster].
func (n *node) ReachesMetaGroup() bool {
	return n.member.Load().rows.ReachesMetaGroup()
}

// Stranded implements [api.Cluster].
func (n *node) Stranded(key base.Key) bool {
	return n.member.Load().rows.Stranded(key)
}

// Commit implements [api.Cluster].
func (n *node) Commit(ctx context.Context, req txn.Request) (base.Timestamp, error) {
	return n.member.Load().rows.Commit(ctx, req)
}
