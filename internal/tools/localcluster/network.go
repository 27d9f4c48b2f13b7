package localcluster

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/quarrytide/tidemark/internal/system/host"
	"github.com/quarrytide/tidemark/internal/system/rawconn"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/latency"
)

// RelayHost is the loopback address that nodes advertise. They listen on 127.0.0.1,
// so a client that goes there does not pass through the relays.
const RelayHost = "127.0.0.2"

// clientHost is where [DialAsClient] dials from.
const clientHost = "127.0.0.3"

// DialAsClient opens a connection that a relay knows for a client's without a search through the nodes' files.
func DialAsClient(ctx context.Context, network, addr string) (net.Conn, error) {
	return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(clientHost)}}).DialContext(ctx, network, addr)
}

// DialUnrelayed opens a connection to a node itself, given its relay's address.
func DialUnrelayed(ctx context.Context, network, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, Unrelayed(addr))
}

// Cut says whether what one node sends to another is held up. Nodes go by their numbers, and a client is 0.
type Cut func(from, to int) bool

// Network relays the nodes' connections to each other, and so can partition them without
// privileges. As with TCP over a broken link, bytes that are held up arrive late or never.
type Network struct {
	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup
	line    *delayLine   // nil without a delay
	choke   atomic.Int64 // a [time.Duration] that each read takes to pass
	links   sync.Map     // has each open *link as a key
	census  census

	mu    sync.Mutex
	nodes []*Node
	cut   Cut
}

// NewNetwork returns a network on which bytes take so long one way. Its cluster must advertise [RelayHost].
func NewNetwork(delay time.Duration) *Network {
	n := &Network{}
	n.ctx, n.stop = context.WithCancel(context.Background())
	if delay > 0 {
		n.line = newDelayLine(delay)
		n.workers.Go(func() { n.line.run(n.ctx) })
	}
	return n
}

// Choke lets each connection carry only one buffer in every d, so that its bytes come late and queue up.
func (n *Network) Choke(d time.Duration) { n.choke.Store(int64(d)) }

// TakeDelays returns how long bytes have really taken one way since the last call, on a network that has a delay.
func (n *Network) TakeDelays() (taken latency.Summary) {
	if n.line != nil {
		n.line.mu.Lock()
		defer n.line.mu.Unlock()
		taken, n.line.taken = n.line.taken.Summary(), latency.Histogram{}
	}
	return taken
}

// Close ends every relay and connection.
func (n *Network) Close() {
	n.stop()
	n.workers.Wait()
}

// Partition replaces the cut; nil heals.
func (n *Network) Partition(c Cut) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut = c
}

// Identify looks up who dialed each open connection. Otherwise the next partition does, and holds up every link meanwhile.
func (n *Network) Identify() {
	for l := range n.links.Range {
		n.dialer(l.(*link))
	}
}

func (n *Network) state() ([]*Node, Cut) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.nodes, n.cut
}

// Relayed turns a node's own address or URL into its relay's.
func Relayed(addr string) string { return strings.Replace(addr, loopback+":", RelayHost+":", 1) }

// Unrelayed is the inverse of [Relayed].
func Unrelayed(addr string) string { return strings.Replace(addr, RelayHost+":", loopback+":", 1) }

// Attach puts a relay in front of a node.
func (n *Network) Attach(node *Node) error {
	l, err := net.Listen("tcp", Relayed(node.Addr))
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

func (n *Network) relay(near net.Conn, to *Node) {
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
		n.pump(ctx, near, far, func(c Cut) bool { return c(to.Number, from()) })
	})
	n.pump(ctx, far, near, func(c Cut) bool { return c(from(), to.Number) })
}

// pump copies one direction of a connection. A cut holds up its end too.
func (n *Network) pump(ctx context.Context, dst, src net.Conn, held func(Cut) bool) {
	dst, src = rawconn.Wrap(dst), rawconn.Wrap(src)
	var out io.Writer = dst
	if n.line != nil {
		ctx, broken := context.WithCancel(ctx)
		delayed := n.line.writer(ctx)
		n.workers.Go(func() {
			defer broken()
			delayed.deliver(dst)
		})
		defer delayed.drain()
		out = delayed
	}
	buf := make([]byte, 32<<10)
	for {
		got, readErr := src.Read(buf)
		time.Sleep(time.Duration(n.choke.Load()))
		for _, c := n.state(); c != nil && held(c); _, c = n.state() {
			if wait.For(ctx, 10*time.Millisecond) != nil {
				return
			}
		}
		if _, err := out.Write(buf[:got]); err != nil || readErr != nil {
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
func (n *Network) dialer(l *link) int {
	l.once.Do(func() {
		if l.RemoteAddr().(*net.TCPAddr).IP.String() == clientHost {
			return
		}
		far, err := host.FarSocket(l.LocalAddr().(*net.TCPAddr).AddrPort(), l.RemoteAddr().(*net.TCPAddr).AddrPort())
		if err != nil {
			panic(fmt.Sprint("the kernel does not say who dialed a relay, so no partition can be made: ", err))
		}
		if far.Inode != 0 {
			l.from = n.census.since(l.accepted, n.openFiles)[fmt.Sprintf("socket:[%d]", far.Inode)]
		}
	})
	return l.from
}

// holders has the number of the node that holds each open file.
type holders map[string]int

func (n *Network) openFiles() holders {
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
