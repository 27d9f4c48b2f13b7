package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAClientFollowsAMoveAndNeverGoesBackToTheOriginal(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	r := newRig(t, 1)
	original, clone := r.Nodes()[0], r.startSibling().Nodes()[0]
	const given = "127.0.0.1:1" // stands for a load balancer, and is never dialled
	var leadsTo sync.Map
	leadsTo.Store(given, original.Addr)
	c := newClient(t, r.Cluster, client.Config{URLs: []string{"http://" + given}, RetryFor: time.Minute, DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
		to, _ := leadsTo.LoadOrStore(addr, addr)
		return new(net.Dialer).DialContext(ctx, network, to.(string))
	}})
	noError(t, c.CreateTable(t.Context(), counters("counters")))
	write := func(from, to int) {
		for id := from; id < to; id++ {
			must.Get(c.Status(t.Context())) // which tells it of the node's own address
			must.Get(c.Commit(t.Context(), client.Put("counters", fmt.Appendf(nil, `{"id":%d,"n":1}`, id))))
		}
	}
	write(0, 5)

	noError(t, errors.Join(original.Stop(), clone.Stop(), os.RemoveAll(clone.Dir), os.CopyFS(clone.Dir, os.DirFS(original.Dir)), clone.Start()))
	leadsTo.Store(given, clone.Addr)
	write(5, 10)
	r.insist(clone, http.MethodPost, "/v1/tables/counters/count", "").is(200).has("rows", "10")

	noError(t, clone.Stop())
	r.revive()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second) // which is time for two probes of the original
	defer cancel()
	_, err := c.Commit(ctx, client.Put("counters", []byte(`{"id":10,"n":1}`)))
	must.Equal(t, "a write succeeded while the clone was down", err == nil, false)
	r.insist(original, http.MethodPost, "/v1/tables/counters/count", "").is(200).has("rows", "5")
}
