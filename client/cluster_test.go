package client_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/api"
)

// machines are three addresses, each of which leads to a node of some cluster. All clusters take the same key, and list all three.
type machines struct {
	*fakecluster.Cluster
	mu    sync.Mutex
	wrote [3]bool
}

// lead says what is at each address: a cluster's name, "old" for a release that gives none, or "down". The cluster "moved" was once "a".
func (m *machines) lead(to string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.wrote = [3]bool{}
	m.SetFault(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		var handler http.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/status" {
				_ = json.NewEncoder(w).Encode(client.Status{Nodes: []client.Node{{URL: m.Nodes[0].URL}, {URL: m.Nodes[1].URL, PublicURL: m.Nodes[2].URL}}})
				return
			}
			m.mu.Lock()
			m.wrote[node] = m.wrote[node] || r.URL.Path == "/v1/txn"
			m.mu.Unlock()
			serve(w, r)
		})
		switch name := (api.ClusterName{Present: strings.Fields(to)[node]}); name.Present {
		case "down":
			panic(http.ErrAbortHandler)
		case "old":
		default:
			name.Former = map[string][]string{"moved": {"first", "a"}}[name.Present]
			handler = api.InCluster(handler, func() api.ClusterName { return name })
		}
		handler.ServeHTTP(w, r)
	})
}

func TestAClientKeepsToItsCluster(t *testing.T) {
	for name, tc := range map[string]struct {
		given         int
		before, after string
		writes        [3]bool
	}{
		"a member stayed with the original":          {1, "moved a a", "moved a a", [3]bool{0: true}},
		"only the original's members are up":         {1, "moved a a", "down a a", [3]bool{}},
		"the original has an older release":          {1, "moved old old", "down old old", [3]bool{}},
		"the clone has yet to take its name":         {1, "none a a", "down a a", [3]bool{}},
		"a learned machine is reused":                {1, "a a a", "down b a", [3]bool{2: true}},
		"one given machine is reused":                {3, "a a a", "b a b", [3]bool{1: true}},
		"every machine is reused":                    {3, "a a a", "b b b", [3]bool{}},
		"the given machine is reused for a clone":    {1, "a a a", "moved a down", [3]bool{1: true}},
		"one is, while the cluster is down":          {2, "a a a", "moved down down", [3]bool{}},
		"the cluster moves behind its URL":           {1, "a a a", "moved down down", [3]bool{0: true}},
		"the cluster has an older release":           {1, "old old old", "down old down", [3]bool{1: true}},
		"the given node is the last to be upgraded":  {1, "old old old", "down down a", [3]bool{2: true}},
		"a given node has yet to be upgraded":        {2, "a down down", "down old down", [3]bool{1: true}},
		"a node that had no cluster has now its own": {1, "none down down", "a down down", [3]bool{0: true}},
	} {
		t.Run(name, func(t *testing.T) {
			fakecluster.Simulate(t, func(t *testing.T) {
				m := &machines{Cluster: fakecluster.New(t, 3)}
				var urls []string
				for _, n := range m.Nodes[:tc.given] {
					urls = append(urls, n.URL)
				}
				c := m.Client(t, client.Config{URLs: urls})
				m.lead(tc.before)
				must.Get(c.Status(t.Context()))
				time.Sleep(time.Second) // for the probes
				m.lead(tc.after)
				for range 10 {
					_, err := c.Commit(t.Context(), client.Put("ledger", []byte(`{"id":1,"memo":""}`)))
					if committed := err == nil; committed != (tc.writes != [3]bool{}) {
						t.Fatalf("a commit gave the error %v", err)
					}
				}
				m.mu.Lock()
				defer m.mu.Unlock()
				must.Equal(t, "the machines that took writes", m.wrote, tc.writes)
			})
		})
	}
}

func TestAClusterThatRefusesAClientsKeyDoesNotBecomeItsOwn(t *testing.T) {
	fakecluster.Simulate(t, func(t *testing.T) {
		m := &machines{Cluster: fakecluster.New(t, 3)}
		c := m.Client(t, client.Config{URLs: []string{m.Nodes[0].URL, m.Nodes[1].URL}})
		m.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if r.URL.Path != "/healthz" { // the stranger answers only what needs no key
				panic(http.ErrAbortHandler)
			}
			api.InCluster(serve, func() api.ClusterName { return api.ClusterName{Present: "b"} }).ServeHTTP(w, r)
		})
		if _, err := c.Status(t.Context()); err == nil {
			t.Fatal("the stranger has served the client")
		}
		m.lead("a down down")
		must.Get(c.Commit(t.Context(), client.Put("ledger", []byte(`{"id":1,"memo":""}`))))
	})
}
