package replica

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// trio is three hosts on disks in memory, on the real clock. It is their [Network], which only carries frames and reads' questions.
type trio struct {
	Network
	hosts     [4]atomic.Pointer[Host]
	confirmer *Confirmer
}

func (n *trio) Alive(base.NodeID) bool { return true }
func (n *trio) Revoked() uint64        { return 0 }

func (n *trio) Send(to base.NodeID, _ transport.Lane, frame []byte) bool {
	h := n.hosts[to].Load()
	if h != nil {
		h.Receive(frame)
	}
	return h != nil
}

func (n *trio) Question(to base.NodeID, question []byte, _ time.Duration, done func([]byte, error)) {
	done(n.confirmer.Answer(n.hosts[to].Load(), question), nil)
}

func startTrio(b *testing.B) (n *trio, leader *Replica) {
	n = &trio{}
	n.confirmer = NewConfirmer(n)
	d := base.Descriptor{ID: firstRange, Span: base.Span{Start: "a", End: "z"}, Generation: base.FirstGeneration}
	for id := range base.NodeID(3) {
		d.Replicas = append(d.Replicas, base.Replica{ID: base.NewReplicaID(base.FirstGeneration, id+1)})
	}
	began, quiet := time.Now(), slog.New(slog.DiscardHandler)
	for id := base.NodeID(3); id > 0; id-- {
		disk := vfs.NewMem()
		h := must.Get(Start(Config{
			Node: id, Network: n, Logger: quiet, Clock: func() time.Duration { return time.Since(began) }, LogBytes: 1 << 30, TrustDisks: true,
			Log: must.Get(raftlog.Open(disk, "/log", 1<<20)), Open: openNotebook, Changed: func() {}, Fail: panicWith,
			Store: must.Get(store.Open(store.Config{FS: disk, Dir: "/store", CacheBytes: 1 << 20, Logger: quiet, Fail: panicWith})),
		}))
		b.Cleanup(func() { h.Close(); must.Do(h.Store.Close(), h.Log.Close()) })
		n.hosts[id].Store(h)
		h.Bootstrap(d, statemachine.Encode(nil, &d))
	}
	for leader = n.hosts[1].Load().Replica(firstRange); propose(leader, "keep 1") != nil; {
		time.Sleep(pollEvery)
	}
	b.ReportAllocs()
	return n, leader
}

func BenchmarkWrite(b *testing.B) {
	_, leader := startTrio(b)
	for b.Loop() {
		must.Do(<-submit(leader, "keep 1"))
	}
}

func BenchmarkRead(b *testing.B) {
	n, leader := startTrio(b)
	for b.Loop() {
		must.Get(n.confirmer.Confirm(b.Context(), leader))
	}
}
