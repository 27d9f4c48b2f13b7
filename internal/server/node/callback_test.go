package node

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// listeningNode returns a node that only hears calls back.
func listeningNode(t *testing.T) *Node {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	n := &Node{Config: Config{Addr: listener.Addr().String()}}
	n.transport = must.Get(transport.New(transport.Config{Addr: n.Addr, Secret: make([]byte, 32)}))
	n.transport.Handle(route.MethodReport, n.serveReport)
	n.transport.Listen(listener)
	t.Cleanup(func() { n.transport.Close() })
	return n
}

func TestACallBackReachesANodeOnceItsNameLeadsToIt(t *testing.T) {
	caller, other, asker := listeningNode(t), listeningNode(t), listeningNode(t)
	name := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer name.Close()
	var behind atomic.Pointer[Node]
	go func() {
		for near, err := name.Accept(); err == nil; near, err = name.Accept() {
			if far, err := net.Dial("tcp", behind.Load().Addr); err == nil {
				go func() { _, _ = io.Copy(far, near); far.Close() }()
				go func() { _, _ = io.Copy(near, far); near.Close() }()
			}
		}
	}()
	for _, n := range []*Node{other, asker} {
		behind.Store(n)
		for end := time.Now().Add(20 * time.Second); !n.reached.Load(); time.Sleep(10 * time.Millisecond) {
			must.Equal(t, "whether there is time left", time.Now().Before(end), true)
			caller.callBack(t.Context(), question{Addr: name.Addr().String(), CallBack: true, Process: n.transport.Process()})
		}
	}
}
