package transport

import (
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func startRun(t *testing.T, node base.NodeID, run uint64) *node {
	return startAs(t, Identity{Cluster: "ours", Node: node, Run: run}, nil)
}

func (n *node) isRefusedBy(t *testing.T, other *node, reason string) {
	t.Helper()
	eventually(t, "it is refused with "+reason, func() bool {
		err := n.echo(other.addr, "")
		return err != nil && strings.Contains(err.Error(), reason)
	})
}

func TestANewRunWaitsUntilTheLastHasStoppedAnswering(t *testing.T) {
	a, original, clone := startRun(t, 1, 1), startRun(t, 2, 1), startRun(t, 2, 2)
	original.mustEcho(t, a.addr, "")
	clone.isRefusedBy(t, a, "another process may still be running as node 2, at "+original.addr)
	original.mustEcho(t, a.addr, "")
	original.Close()
	eventually(t, "the clone is heard", func() bool { return clone.echo(a.addr, "") == nil })
	clone.Close()
	startRun(t, 2, 1).isRefusedBy(t, a, "a later run of node 2 has begun, at "+clone.addr)
}

// The original talks to one member, and the clone to another. Both must not make a majority.
func TestWhoeverHearsOfANewRunNoLongerHearsTheOld(t *testing.T) {
	for range 20 {
		a, c, original, clone := startRun(t, 1, 1), startRun(t, 3, 1), startRun(t, 2, 1), startRun(t, 2, 2)
		a.mustEcho(t, c.addr, "")
		original.mustEcho(t, c.addr, "")
		must.Get(get(original.BulkClient(), "http://"+c.addr))
		a.Close() // it has heard of the original, and starts again without that
		a = startRun(t, 1, 2)
		clone.mustEcho(t, a.addr, "")
		eventually(t, "the first node is heard again", func() bool { return a.echo(c.addr, "") == nil })

		if err := original.echo(c.addr, ""); err == nil {
			t.Fatal("a member that has answered the clone's peer still answers the original")
		}
		if _, err := get(original.BulkClient(), "http://"+c.addr); err == nil {
			t.Fatal("it still takes the original's bulk requests")
		}
		must.Equal(t, "the run that it knows", c.Run(2), base.Run{Number: 2, Process: clone.Process(), Addr: clone.addr})
	}
}
