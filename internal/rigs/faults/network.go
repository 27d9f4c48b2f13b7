package faults

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/host"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// relayHost is the loopback address that nodes advertise. They listen on 127.0.0.1, where clients
// go, so only what they send each other passes through the relays.
const relayHost = "127.0.0.2"

// cut says whether what one node sends to another is held up. Nodes go by their numbers.
type cut func(from, to int) bool

// network relays the nodes' connections to each other, and so can partition them without
// privileges. As with TCP over a broken link, bytes that are held up arrive late or never.
type network struct {
	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup
	delay   atomic.Int64 // a [time.Duration] that each read takes to pass
	links   sync.Map     // has each open *link as a key
	census  census

	mu    sync.Mutex
	nodes []*localcluster.Node
	cut   cut
}

func newNetwork() *network {
	n := &network{}
	n.ctx, n.stop = context.WithCancel(context.Background())
	return n
}

// SlowLinks has the nodes of a cluster that is yet to start talk through relays, until stop is called.
// After slow(d), a connection carries one buffer in each d, so its bytes come late and queue up.
func SlowLinks(cfg *localcluster.Config) (slow func(time.Duration), stop func()) {
	n := newNetwork()
	cfg.Advertise, cfg.OnNew = relayHost, n.attach
	return func(d time.Duration) { n.delay.Store(int64(d)) }, n.close
}

func (n *network) close() {
	n.stop()
	n.workers.Wait()
}

// partition replaces the cut; nil heals.
func (n *network) partition(c cut) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut = c
}

// identify looks up who dialed each open connection. Otherwise the next partition does, and holds up every link meanwhile.
func (n *network) identify() {
	for l := range n.links.Range {
		n.dialer(l.(*link))
	}
}

func (n *network) state() ([]*localcluster.Node, cut) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.nodes, n.cut
}

func relayAddr(node *localcluster.Node) string {
	_, port, _ := net.SplitHostPort(node.Addr)
	return net.JoinHostPort(relayHost, port)
}

// attach puts a relay in front of a node.
func (n *network) attach(node *localcluster.Node) error {
	l, err := net.Listen("tcp", relayAddr(node))
	if err != nil {
		return err
	}
	context.AfterFunc(n.ctx, func() { l.Close() })
	n.mu.Lock()
	n.nodes = append(n.nodes, node)
	n.mu.Unlock()
	n.workers.Go(func() {
		for {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			n.workers.Go(func() { n.relay(conn, node) })
		}
	})
	return nil
}

func (n *network) relay(near net.Conn, to *localcluster.Node) {
	defer near.Close()
	far, err := net.Dial("tcp", to.Addr)
	if err != nil {
		return
	}
	ctx, hangUp := context.WithCancel(n.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { near.Close(); far.Close() })
	l := &link{Conn: near, accepted: time.Now()}
	n.links.Store(l, nil)
	defer n.links.Delete(l)
	from := func() int { return n.dialer(l) }
	n.workers.Go(func() {
		defer hangUp()
		n.pump(ctx, near, far, func(c cut) bool { return c(to.Number, from()) })
	})
	n.pump(ctx, far, near, func(c cut) bool { return c(from(), to.Number) })
}

// pump copies one direction of a connection. A cut holds up its end too.
func (n *network) pump(ctx context.Context, dst, src net.Conn, held func(cut) bool) {
	buf := make([]byte, 32<<10)
	for {
		got, readErr := src.Read(buf)
		time.Sleep(time.Duration(n.delay.Load()))
		for _, c := n.state(); c != nil && held(c); _, c = n.state() {
			if !sleep(ctx, 10*time.Millisecond) {
				return
			}
		}
		if _, err := dst.Write(buf[:got]); err != nil || readErr != nil {
			return
		}
	}
}

// link is an accepted connection. It is encrypted, so only the kernel can tell which node dialed it.
type link struct {
	net.Conn
	accepted time.Time
	once     sync.Once
	from     int
}

// dialer returns the number of the node at a link's far end, or 0 if it has gone.
func (n *network) dialer(l *link) int {
	l.once.Do(func() {
		far := must.Get(host.FarSocket(l.LocalAddr().(*net.TCPAddr).AddrPort(), l.RemoteAddr().(*net.TCPAddr).AddrPort()))
		if far.Inode != 0 {
			l.from = n.census.since(l.accepted, n.openFiles)[fmt.Sprintf("socket:[%d]", far.Inode)]
		}
	})
	return l.from
}

// holders has the number of the node that holds each open file.
type holders map[string]int

func (n *network) openFiles() holders {
	found := holders{}
	nodes, _ := n.state()
	for _, node := range nodes {
		if p, err := procfs.NewProc(node.PID()); err == nil {
			files, _ := p.FileDescriptorTargets()
			for _, file := range files {
				found[file] = node.Number
			}
		}
	}
	return found
}

// census lets links share a look through the nodes' files. On busy cores, a look for each new link would
// outlast the nodes' handshakes. They would keep dialing again, and so any partition would cut every link.
type census struct {
	mu     sync.Mutex
	began  time.Time
	latest holders
}

// since returns the result of a look that began after some time.
func (c *census) since(t time.Time, look func() holders) holders {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.began.After(t) {
		c.began = time.Now()
		c.latest = look()
	}
	return c.latest
}
