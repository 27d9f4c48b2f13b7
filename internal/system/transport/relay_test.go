package transport

import (
	"errors"
	"testing"
	"time"
)

func TestCallsGoRoundACutLink(t *testing.T) {
	t.Parallel()
	unanswered := listen() // so that b cannot dial a
	defer unanswered.Close()
	a, c := startAt(t, listen(), unanswered.Addr().String(), testSecret), start(t)
	b, front := startBehindRelay(t)
	a.mustEcho(t, c.addr, "")
	b.mustEcho(t, c.addr, "") // this connection does not pass b's front
	a.mustEcho(t, b.addr, "")
	via := func() string { return a.relayFor(b.addr) }

	front.inward.stalled.Store(true)
	eventually(t, "a call gets through", func() bool { return a.echo(b.addr, "round") == nil })
	if via() != c.addr || a.Reachable(b.addr) || a.Send(b.addr, methodNote, nil) {
		t.Errorf("calls go by %q, want %s; and messages must not", via(), c.addr)
	}
	if _, err := a.Call(t.Context(), b.addr, methodFail, []byte("its own")); !errors.Is(err, RemoteError("its own")) {
		t.Errorf("a call that fails: %v", err)
	}
	if err := await(t, a.hang(b.addr, 50*time.Millisecond)); err == nil || errors.Is(err, ErrNotSent) {
		t.Errorf("a call that times out: %v", err)
	}

	front.inward.stalled.Store(false)
	eventually(t, "the link is back", func() bool { return a.Reachable(b.addr) && via() == "" })
	front.inward.stalled.Store(true)
	eventually(t, "a call gets through again", func() bool { return a.echo(b.addr, "round") == nil })

	pending := a.hang(b.addr, 0)
	eventually(t, "the request has arrived", func() bool { return b.hung.Load() == 2 })
	b.Close()
	if err := await(t, pending); err == nil || errors.Is(err, ErrNotSent) {
		t.Errorf("a request that ran: %v", err)
	}
	for range 5 {
		if err := a.echo(b.addr, ""); !errors.Is(err, ErrNotSent) || via() != "" {
			t.Errorf("a call to a dead peer: %v, by %q", err, via())
		}
		time.Sleep(probeEvery)
	}
}

func TestNoCallGoesRoundARefusal(t *testing.T) {
	t.Parallel()
	a := startAs(t, Identity{Cluster: "ours", Node: 1}, func(id Identity, _ string) error {
		if id.Node == 2 {
			return errors.New("it has gone back")
		}
		return nil
	})
	b, c := startAs(t, Identity{Cluster: "ours", Node: 2}, nil), startAs(t, Identity{Cluster: "ours", Node: 3}, nil)
	a.mustEcho(t, c.addr, "")
	b.mustEcho(t, c.addr, "")
	for range 10 {
		for from, to := range map[*node]*node{a: b, b: a} {
			if err := from.echo(to.addr, ""); !errors.Is(err, ErrNotSent) {
				t.Fatalf("a call between nodes of which one refuses the other gave %v", err)
			}
		}
		time.Sleep(probeEvery)
	}
}

func TestARelayedCallIsStable(t *testing.T) {
	const want = "\x00\xca\x9a\x3b\x00\x00\x00\x00\x02\x03\x00b:1body"
	if got := (relayed{"b:1", 2, time.Second, []byte("body")}).encode(); string(got) != want {
		t.Errorf("got %q, want %q", got, want)
	}
	for size := range len(want) + 1 {
		if _, ok := decodeRelayed([]byte(want[:size])); ok != (size >= len(want)-len("body")) {
			t.Errorf("of %d bytes: %v", size, ok)
		}
	}
}
