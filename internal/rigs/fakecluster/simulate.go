package fakecluster

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/memnet"
)

// Simulate is [memnet.Simulate]. The clusters that the test makes are reached through memory.
func Simulate(t *testing.T, test func(*testing.T)) { memnet.Simulate(t, test) }

// Serve starts a server that the cluster's clients can reach. The caller must close it.
func (c *Cluster) Serve(handler http.Handler) *httptest.Server {
	server := c.network.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c.network != nil {
			time.Sleep(time.Millisecond) // clients judge nodes by their times, so those must not be zero
		}
		handler.ServeHTTP(w, r)
	}))
	server.Start()
	return server
}

// Dial connects to one of the cluster's nodes, whether or not it is simulated.
func (c *Cluster) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	return c.network.Dial(ctx, network, addr)
}
