package transport

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const methodGreet = Open | 1

// startAs starts a node with an identity, unless that names no cluster. It answers an open method and bulk requests too.
func startAs(t *testing.T, id Identity, admit func(Identity, string) error) *node {
	l := listen()
	n := startOutsider(t, l, l.Addr().String(), testSecret)
	n.Handle(methodGreet, func(body []byte, reply func([]byte, error)) { reply(body, nil) })
	n.BulkMux().HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "bulk") })
	if id.Cluster != "" {
		n.Identify(id, admit)
	}
	return n
}

func TestOnlyOpenMethodsPassBetweenNodesThatAreNotFellowMembers(t *testing.T) {
	for want, c := range map[string]struct {
		id    Identity
		admit func(Identity, string) error
	}{
		"belong to different clusters": {Identity{Cluster: "theirs", Node: 2}, nil},
		"not acting as a member":       {},
		"was moved or copied":          {Identity{Cluster: "ours", Node: 2, Lineage: 1}, nil},
		"both claim to be node 1":      {Identity{Cluster: "ours", Node: 1}, nil},
		"node 1 is elsewhere":          {Identity{Cluster: "ours", Node: 2}, func(id Identity, _ string) error { return fmt.Errorf("node %d is elsewhere", id.Node) }},
	} {
		t.Run(want, func(t *testing.T) {
			a, b := startAs(t, Identity{Cluster: "ours", Node: 1}, nil), startAs(t, c.id, c.admit)
			for from, to := range map[*node]*node{a: b, b: a} {
				if reply, err := from.Call(t.Context(), to.addr, methodGreet, []byte("hi")); string(reply) != "hi" {
					t.Errorf("an open call gave %q, %v", reply, err)
				}
				from.Send(to.addr, methodHang, nil)
				_, bulkErr := get(from.BulkClient(), "http://"+to.addr)
				for _, err := range []error{from.echo(to.addr, ""), bulkErr} {
					if !errors.Is(err, ErrNotSent) || !strings.Contains(err.Error(), want) {
						t.Errorf("a call gave %v", err)
					}
				}
				must.Equal(t, "the messages that arrived", to.hung.Load(), 0)
			}
		})
	}
}

func TestAnOpenConnectionCarriesNothingElse(t *testing.T) {
	a, b := startAs(t, Identity{}, nil), startAs(t, Identity{Cluster: "ours", Node: 1}, nil)
	done := make(chan error, 1)
	must.Get(must.Get(a.linkTo(methodGreet.at(b.addr))).request(methodEcho, nil, 0, func(_ []byte, err error) { done <- err }))
	if err := await(t, done); err == nil || !strings.Contains(err.Error(), "no handler") {
		t.Errorf("the call gave %v", err)
	}
}

func TestANodeIsReachedOnceItIsAMember(t *testing.T) {
	a, b := startAs(t, Identity{Cluster: "ours", Node: 1}, nil), startAs(t, Identity{}, nil)
	if err := a.echo(b.addr, ""); err == nil || a.Occupant(b.addr) != 0 {
		t.Fatalf("before that, a call gave %v", err)
	}
	b.Identify(Identity{Cluster: "ours", Node: 2}, nil)
	eventually(t, "calls work", func() bool { return a.echo(b.addr, "") == nil })
	must.Equal(t, "the occupant", a.Occupant(b.addr), 2)
	must.Equal(t, "a bulk answer", must.Get(get(a.BulkClient(), "http://"+b.addr)), "bulk")
}
