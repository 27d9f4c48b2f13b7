package raftnet

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// KeepTunnels has the transport go round a cut link to any node that a quorum here may not do without.
func (n *Network) KeepTunnels(ctx context.Context, host *replica.Host) {
	defer n.book.Transport.Need(nil)
	for wait.For(ctx, time.Second) == nil {
		var addrs []string
		for _, id := range host.Needed() {
			if addr := n.book.Addr(id); addr != "" {
				addrs = append(addrs, addr)
			}
		}
		n.book.Transport.Need(addrs)
	}
}
