package raftnet

import (
	"bytes"
	"net"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

func TestAnOldEntryThatIsTooLargeForALiveConnectionStillArrives(t *testing.T) {
	var nodes []*Network
	var members []meta.Node
	for id := range base.NodeID(2) {
		l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		links := must.Get(transport.New(transport.Config{Addr: l.Addr().String(), Secret: []byte("a secret for the test")}))
		defer links.Close()
		links.Identify(transport.Identity{Cluster: "c", Node: id + 1}, nil)
		links.Listen(l)
		nodes, members = append(nodes, New(route.NewBook(links), nil)), append(members, meta.Node{ID: id + 1, Addr: l.Addr().String()})
	}
	nodes[0].book.Learn(members)
	arrived := make(chan []byte, 1)
	nodes[1].book.Transport.BulkMux().Handle("POST "+bigFramePath, serveBigFrames(func(frame []byte) { arrived <- frame }))

	frame := bytes.Repeat([]byte("x"), transport.MaxBody+1)
	must.Equal(t, "it is sent", nodes[0].Send(2, transport.Heavy, frame), true)
	select {
	case got := <-arrived:
		must.Equal(t, "it arrives whole", bytes.Equal(got, frame), true)
	case <-time.After(5 * time.Minute):
		t.Fatal("it did not arrive")
	}
}
