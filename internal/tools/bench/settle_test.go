package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// look is what a cluster of one node shows at one time.
type look struct{ underReplicated, compactions, missingObservers, preloading, unbuilt int }

// inProcess answers every request however long that takes, so a client that is held up does not repeat one.
type inProcess struct{ http.Handler }

func (p inProcess) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	p.ServeHTTP(w, r)
	return w.Result(), nil
}

// awaitLooks runs [AwaitSettled] against a node that shows the next look at each request for its status,
// and the last look from then on. It returns how many times the status was asked for.
func awaitLooks(ctx context.Context, t *testing.T, looks ...look) (int, error) {
	var asked atomic.Int64
	current := func() look { return looks[min(int(asked.Load()), len(looks))-1] }
	mux := http.NewServeMux()
	mux.HandleFunc("/v1/status", func(w http.ResponseWriter, r *http.Request) {
		asked.Add(1)
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(client.Status{UnderReplicated: current().underReplicated, Nodes: []client.Node{{ID: 1, URL: "http://" + r.URL.Host}}})
	})
	mux.HandleFunc("/metrics", func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(w, "tidemark_store_bytes 7\ntidemark_store_compactions %d\ntidemark_observers_missing %d\n", current().compactions, current().missingObservers)
		_, _ = fmt.Fprintf(w, "tidemark_store_preloading %d\ntidemark_export_standing_pending %d\n", current().preloading, current().unbuilt)
	})
	node := httptest.NewServer(mux)
	defer node.Close()
	cfg := client.Config{URLs: []string{node.URL}, Key: "key"}
	c := must.Get(client.New(client.Config{URLs: cfg.URLs, Key: cfg.Key, Transport: inProcess{mux}}))
	defer c.Close()
	err := AwaitSettled(ctx, c, cfg, t.Errorf)
	return int(asked.Load()), err
}

func TestAClusterIsSettledOnlyAfterSeveralCalmLooksInARow(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	for name, busy := range map[string]look{
		"under-replicated": {underReplicated: 1}, "compacting": {compactions: 2}, "lacking observers": {missingObservers: 3},
		"preloading": {preloading: 1}, "building a standing copy": {unbuilt: 9},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			asked, err := awaitLooks(t.Context(), t, look{}, busy, look{})
			must.Do(err)
			must.Equal(t, "the looks taken", asked, 2+settledLooks)
		})
	}
}

func TestTheWaitForABusyClusterEndsWithItsContext(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), lookEvery/2)
	defer cancel()
	if _, err := awaitLooks(ctx, t, look{compactions: 1}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the wait ended with %v", err)
	}
}
