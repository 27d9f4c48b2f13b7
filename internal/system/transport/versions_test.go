package transport

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const nextVersion = base.LatestVersion + 1

// startWith starts a member. Its bulk handler answers with its version.
func startWith(t testing.TB, cfg Config) *node {
	l := listen()
	cfg.Addr = l.Addr().String()
	n := &node{Transport: must.Get(New(cfg))}
	t.Cleanup(func() { n.Close() })
	n.Handle(methodEcho, func(body []byte, reply func([]byte, error)) { reply(body, nil) })
	n.BulkMux().HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, n.Version()) })
	n.public = n.Listen(l)
	n.Identify(Identity{Cluster: "ours", Node: base.NodeID(lastNode.Add(1))}, nil)
	return n
}

// exchanges are the ways in which something passes from a to b, and back.
var exchanges = map[string]func(a, b *node) error{
	"call":  func(a, b *node) error { return a.echo(b.addr, "") },
	"reply": func(a, b *node) error { return b.echo(a.addr, "") },
	"bulk request": func(a, b *node) error {
		had, err := get(a.BulkClient(), "http://"+b.addr)
		if err == nil && had != fmt.Sprint(a.Version()) {
			panic("the handler ran at version " + had)
		}
		return err
	},
	"bulk response": func(a, b *node) error { _, err := get(b.BulkClient(), "http://"+a.addr); return err },
}

// eachExchange raises one node, before or after it has met another, and then has something pass to that one.
func eachExchange(t *testing.T, other func() Config, check func(t *testing.T, b *node, err error)) {
	for name, exchange := range exchanges {
		for _, connected := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", connected ", connected), func(t *testing.T) {
				a, b := startWith(t, Config{Secret: testSecret, Latest: nextVersion}), startWith(t, other())
				if connected {
					must.Equal(t, "before the raise", exchange(a, b), nil)
				}
				must.Do(a.Raise(nextVersion))
				check(t, b, exchange(a, b))
			})
		}
	}
}

func TestAVersionGoesAheadOfAllThatIsSentAtIt(t *testing.T) {
	var saved atomic.Uint32
	eachExchange(t, func() Config {
		saved.Store(0)
		return Config{Secret: testSecret, Latest: nextVersion, Raising: func(v base.Version) error { saved.Store(uint32(v)); return nil }}
	}, func(t *testing.T, b *node, err error) {
		must.Equal(t, "the error", err, nil)
		must.Equal(t, "the versions", []base.Version{b.Version(), base.Version(saved.Load())}, []base.Version{nextVersion, nextVersion})
	})
}

func TestNothingReachesANodeThatCannotTakeTheVersion(t *testing.T) {
	for name, cfg := range map[string]Config{
		"an old release": {Secret: testSecret},
		"a full disk":    {Secret: testSecret, Latest: nextVersion, Raising: func(base.Version) error { return errors.New("no room") }},
	} {
		t.Run(name, func(t *testing.T) {
			eachExchange(t, func() Config { return cfg }, func(t *testing.T, b *node, err error) {
				must.Equal(t, "it got through", err == nil, false)
				must.Equal(t, "the version", b.Version(), base.OldestVersion)
			})
		})
	}
}

func TestAnOldReleaseIsToldWhyItIsRefused(t *testing.T) {
	a, old := startWith(t, Config{Secret: testSecret, Latest: nextVersion}), startWith(t, Config{Secret: testSecret})
	must.Do(a.Raise(nextVersion))
	_, _, err := old.Knock(t.Context(), a.addr)
	if want := fmt.Sprintf("the cluster is at version %d, and the release at %s knows only", nextVersion, old.addr); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %s", err, want)
	}
}
