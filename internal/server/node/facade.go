package node

import (
	"context"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/node/catalog"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
)

// facade joins a node's parts into the [api.Cluster] and the [export.Source].
type facade struct {
	*Node
	*directory.Directory
	*catalog.Client
}

func (n *Node) cluster() *facade { return &facade{n, n.directory, n.catalog} }

// Now implements [api.Cluster].
func (n *Node) Now() base.Time { return n.clock.Now() }

// Locate implements [export.Source].
func (n *Node) Locate(key base.Key) (meta.Range, bool) { return n.ranges.Find(key) }

// RangeCount implements [api.Cluster].
func (n *Node) RangeCount(table base.TableID) int { return n.ranges.Count(table) }

// The methods below are called only after a successful View, so the node is a member.

// SplitTable implements [api.Cluster].
func (n *Node) SplitTable(ctx context.Context, keys []base.Key) error {
	return n.member.Load().splitter.SplitTable(ctx, keys)
}
