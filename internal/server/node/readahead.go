package node

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// TryRead implements [api.Cluster].
func (n *Node) TryRead(key base.Key, done func(schema.Row, base.Timestamp, bool)) bool {
	if t := n.directory.Last().TableByID(key.Table()); t == nil || t.Withheld || n.member.Load().link.OutageAt(key) != nil {
		return false
	}
	return n.member.Load().router.ReadHere(key, func(got route.Reading, err error) {
		done(got.Row, got.TS, err == nil && n.directory.Last().Version >= got.Revoked && !n.isReplaced(key, got.Era))
	})
}
