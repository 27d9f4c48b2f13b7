package whole

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/server/node"
)

func TestADrainEndsThoughNoNodeCanDialTheOnlyTaker(t *testing.T) {
	var walled atomic.Value // an address
	dropDials := func(cfg *node.Config) {
		dial := cfg.Dial
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr == walled.Load() {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return dial(ctx, network, addr)
		}
	}
	Run(t, Options{Storage: 4, Tune: dropDials}, func(c *Cluster) {
		c.Clients.Rest(true)
		time.Sleep(time.Minute) // so that no idle connection for snapshots is left
		walled.Store(addrOf(c.Storage[1].Name()))
		leaver := c.Storage[3]
		id := c.ID(leaver)
		c.Remove(id)
		c.awaitDrain(id)
		walled.Store("")
		c.Clients.Rest(false)
		c.Retire(leaver)
	})
}
