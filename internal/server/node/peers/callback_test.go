package peers

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// listeningNode returns a node that only hears calls back.
func listeningNode(t *testing.T) *Service {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	s := New(t.Context(), Config{Addr: listener.Addr().String(), Log: func() *raftlog.Log { return nil }})
	s.cfg.Transport = must.Get(transport.New(transport.Config{Addr: s.cfg.Addr, Secret: make([]byte, 32)}))
	s.cfg.Transport.Handle(route.MethodReport, s.ServeReport)
	s.cfg.Transport.Listen(listener)
	t.Cleanup(func() { s.cfg.Transport.Close() })
	return s
}

func TestACallBackReachesANodeOnceItsNameLeadsToIt(t *testing.T) {
	caller, other, asker := listeningNode(t), listeningNode(t), listeningNode(t)
	name := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer name.Close()
	var behind atomic.Pointer[Service]
	go func() {
		for near, err := name.Accept(); err == nil; near, err = name.Accept() {
			if far, err := net.Dial("tcp", behind.Load().cfg.Addr); err == nil {
				go func() { _, _ = io.Copy(far, near); far.Close() }()
				go func() { _, _ = io.Copy(near, far); near.Close() }()
			}
		}
	}()
	for _, s := range []*Service{other, asker} {
		behind.Store(s)
		for end := time.Now().Add(20 * time.Second); !s.reached.Load(); time.Sleep(10 * time.Millisecond) {
			must.Equal(t, "whether there is time left", time.Now().Before(end), true)
			caller.callBack(t.Context(), question{Addr: name.Addr().String(), CallBack: true, Process: s.cfg.Transport.Process()})
		}
	}
}
