package node

import (
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// keepTunnels has the transport go round a cut link to any node that a quorum here may not do without.
func (n *Node) keepTunnels(m *member) {
	defer n.transport.Need(nil)
	for wait.For(n.life, watchEvery) == nil {
		var addrs []string
		for _, id := range m.host.Needed() {
			if addr := n.book.Addr(id); addr != "" {
				addrs = append(addrs, addr)
			}
		}
		n.transport.Need(addrs)
	}
}
