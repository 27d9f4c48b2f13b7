// Package transport carries messages and calls between nodes, on the port that also serves users.
//
// Packets cost a node far more than bytes do, so a pair of nodes shares one connection, and the small
// frames that are queued for a peer leave in one write. Bulk data goes over HTTP on connections of its
// own, where it cannot delay live traffic.
//
// Invariants:
//   - Only holders of the cluster's secret are heard, and no check depends on the time of day.
//   - Only the [Open] methods pass between nodes that have not admitted each other as members of one cluster.
//   - Once a node has heard from a run of a member, directly or through others, no frame of an earlier run is delivered to it.
//   - Nothing that a member sends is delivered to another before that one has the sender's [base.Version].
//   - A frame is written at most once. Frames to one address arrive in the order that their [Lane] promises,
//     or not at all, except for calls that go round a cut link through a third node.
//   - Every call ends exactly once. [ErrNotSent] means that the request never reached its addressee;
//     after any other error it may have run, or may still.
//   - Sending never blocks, and every queue is bounded.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/combiner"
	"github.com/quarrytide/tidemark/internal/system/memory"
	"github.com/quarrytide/tidemark/internal/system/threads"
)

// Method selects the handler of a message or a call. Zero is the transport's own.
type Method uint8

// Open marks the methods that any holder of the secret may call, whether it is a member of this cluster, of another or of none.
// They have connections of their own, and their bodies must say whom they are for.
const Open Method = 0x80

// Prompt marks the methods whose calls and replies are [Urgent], since nodes count as gone without them.
const Prompt Method = 0x40

// target is where a connection leads, and whether it is for the [Open] methods or for all the others.
type target struct {
	addr string
	open bool
}

func (m Method) at(addr string) target { return target{addr, m&Open != 0} }

// MaxBody is the size of the largest message, request or reply.
const MaxBody = 64 << 20

var (
	// ErrNotSent means that a request certainly never arrived, so that it is safe to send it again.
	ErrNotSent = errors.New("request not sent")
	// ErrTimeout means that no reply came in time. It matches [context.DeadlineExceeded].
	ErrTimeout = fmt.Errorf("no reply in time: %w", context.DeadlineExceeded)
	// ErrTooLarge means that a request, or its reply, is over [MaxBody]. Sending it again cannot help.
	// A request that is too large was not sent, and its error matches [ErrNotSent] too.
	ErrTooLarge = errors.New("too large for a peer connection")

	errClosed = errors.New("transport closed")
)

// RemoteError is the text of an error that the peer replied with.
type RemoteError string

func (e RemoteError) Error() string { return string(e) }

func notSent(addr string, cause error) error {
	return fmt.Errorf("%w to %s: %w", ErrNotSent, addr, cause)
}

// Config configures a Transport.
type Config struct {
	Addr   string // the host:port at which peers reach this node
	Secret []byte // shared by the cluster's nodes
	// OtherSecret, if it is set, is accepted from peers too.
	OtherSecret []byte
	Dial        Dialer // nil for TCP
	Logger      *slog.Logger
	Memory      memory.Scale // bounds the messages that wait for one peer
	// Refused, if it is set, is told of each member of any cluster that this node refuses. It must not block.
	Refused func(id Identity, addr string)
	// Learning, if it is set, is told of a node's new run before any frame can follow from that, and Learned is called afterwards. Neither may block.
	Learning func(base.NodeID, base.Run)
	Learned  func()
	// Latest is the last version that the node knows, or zero for this release's.
	Latest base.Version
	// Raising, if it is set, makes a version durable before the node runs at it.
	Raising func(base.Version) error
}

// Stats counts the live traffic sent since the start. Bulk traffic is not included.
type Stats struct {
	FramesSent uint64 // messages, requests and replies
	BytesSent  uint64 // on the socket
	Writes     uint64 // to the socket
}

type counters struct {
	framesSent, bytesSent, writes atomic.Uint64

	sharedWrites atomic.Uint64 // those that count against the budget
}

type handler = func(body []byte, reply func([]byte, error))

// Transport is one node's end of all its connections to peers. It is safe for concurrent use.
type Transport struct {
	addr        string
	incarnation uint64 // tells a restarted process from its predecessor
	dialer      Dialer
	waiters     sync.Pool
	tls         *tls.Config
	log         *slog.Logger
	refused     func(Identity, string)
	learning    func(base.NodeID, base.Run)
	learned     func()
	started     time.Time
	messageRoom int // of each lane

	latest    base.Version
	version   atomic.Uint32 // a [base.Version]
	raising   func(base.Version) error
	raisingMu sync.Mutex

	member      atomic.Pointer[membership] // nil until Identify
	runs        runTable
	handlers    [256]atomic.Pointer[handler]
	onRoundTrip atomic.Pointer[func(string, time.Duration)]
	counters    counters
	writeBudget float64      // writes a second
	writeGap    atomic.Int64 // the least time.Duration between two writes to one peer
	paces       [256]atomic.Uint32
	departures  departures
	combiner    combiner.Combiner

	bulkMux    *http.ServeMux
	bulkClient *http.Client
	bulkConns  *handoff
	dialBacks  dialBacks

	ctx     context.Context // ends on Close
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mu    sync.RWMutex // taken before any link's mu
	peers map[target]*peer
	links map[*link]struct{}

	tunnels map[string]*tunnel // by address; guarded by mu
}

// New returns a Transport that can call at once, and can be called after [Transport.Listen]. See also [Transport.Identify].
func New(cfg Config) (*Transport, error) {
	if len(cfg.Addr) > maxAddr {
		return nil, fmt.Errorf("address is %d bytes long, over the limit of %d", len(cfg.Addr), maxAddr)
	}
	tlsConfig, err := clusterTLS(cfg.Secret, cfg.OtherSecret)
	if err != nil {
		return nil, err
	}
	t := &Transport{
		addr:        cfg.Addr,
		messageRoom: cfg.Memory.Count(mostMessageBytes),
		incarnation: rand.Uint64(),
		dialer:      cfg.Dial,
		waiters:     sync.Pool{New: newWaiter},
		tls:         tlsConfig,
		log:         cfg.Logger,
		refused:     cfg.Refused,
		learning:    cfg.Learning,
		learned:     cfg.Learned,
		latest:      cmp.Or(cfg.Latest, base.LatestVersion),
		raising:     cfg.Raising,
		started:     time.Now(),
		writeBudget: float64(max(leastWrites, writesPerCore*threads.Cores())),
		peers:       make(map[target]*peer),
		tunnels:     make(map[string]*tunnel),
		links:       make(map[*link]struct{}),
	}
	t.version.Store(uint32(base.OldestVersion))
	if t.dialer == nil {
		t.dialer = new(net.Dialer).DialContext
	}
	if t.log == nil {
		t.log = slog.New(slog.DiscardHandler)
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.Handle(relayMethod, t.relay)
	t.Handle(dialBackMethod, t.dialBack)
	t.startBulk()
	t.startDepartures()
	t.workers.Go(t.monitor)
	return t, nil
}

// Handle sets the handler of a method. It runs on the connection's reader, so it must not block.
// It owns a request's body, and calls reply once, from any goroutine; reply copies what it is given.
// For a one-way message, reply is nil, and body is valid only until the handler returns.
func (t *Transport) Handle(m Method, h func(body []byte, reply func([]byte, error))) {
	t.handlers[m].Store(&h)
}

// OnRoundTrip sets a function that gets the round-trip times that pings measure: about ten a
// second for each peer that is in use. It must not block.
func (t *Transport) OnRoundTrip(f func(addr string, rtt time.Duration)) {
	t.onRoundTrip.Store(&f)
}

// Send queues a copy of a one-way message, which may yet be lost. It returns false if the message
// is known to be undeliverable.
func (t *Transport) Send(addr string, m Method, body []byte) bool {
	return t.SendOn(Ordinary, addr, m, body)
}

// SendOn is [Transport.Send] on a given lane.
func (t *Transport) SendOn(lane Lane, addr string, m Method, body []byte) bool {
	l, err := t.linkTo(m.at(addr))
	return err == nil && l.send(lane, header{kind: kindMessage, method: m}, body) == nil
}

// Go queues a copy of a request and calls done with the outcome: once, and never from within Go.
// Like a handler, done must not block, and owns the reply. A timeout of zero sets no limit.
func (t *Transport) Go(addr string, m Method, body []byte, timeout time.Duration, done func([]byte, error)) {
	if _, _, err := t.request(addr, m, body, timeout, done); err != nil {
		go done(nil, err) // the caller may hold a lock that done takes
	}
}

// Call sends a request and waits for the reply, or for ctx to end.
func (t *Transport) Call(ctx context.Context, addr string, m Method, body []byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, notSent(addr, err)
	}
	w := t.waiters.Get().(*waiter)
	defer t.waiters.Put(w)
	l, id, err := t.request(addr, m, body, 0, w.done)
	if err != nil {
		return nil, err
	}
	select {
	case o := <-w.outcome:
		return o.body, o.err
	case <-ctx.Done():
		l.finish(id, nil, ctx.Err()) // does nothing if the reply won the race
		o := <-w.outcome
		return o.body, o.err
	}
}

func (t *Transport) request(addr string, m Method, body []byte, timeout time.Duration, done func([]byte, error)) (*link, callID, error) {
	l, id, err := t.requestDirect(addr, m, body, timeout, done)
	if err != nil && m&Open == 0 && !errors.Is(err, ErrTooLarge) {
		if via := t.relayFor(addr); via != "" {
			return t.requestVia(via, relayed{addr, m, timeout, body}, done)
		}
	}
	return l, id, err
}

func (t *Transport) requestDirect(addr string, m Method, body []byte, timeout time.Duration, done func([]byte, error)) (*link, callID, error) {
	l, err := t.linkTo(m.at(addr))
	if err != nil {
		return nil, 0, notSent(addr, err)
	}
	id, err := l.request(m, body, timeout, done)
	if err != nil {
		return nil, 0, notSent(addr, err)
	}
	return l, id, nil
}

// Stats returns the traffic counters.
func (t *Transport) Stats() Stats {
	c := &t.counters
	return Stats{
		FramesSent: c.framesSent.Load(),
		BytesSent:  c.bytesSent.Load(),
		Writes:     c.writes.Load(),
	}
}

// Close closes all listeners and connections, fails the pending calls, and waits for the readers.
// A handler must therefore not call it.
func (t *Transport) Close() error {
	t.mu.Lock()
	t.cancel() // under mu, so that no link or dialer is added from here on
	t.mu.Unlock()
	for _, l := range t.appendLinks(nil) {
		l.close(errClosed)
	}
	t.workers.Wait()
	t.bulkClient.CloseIdleConnections()
	return nil
}

// now reads the monotonic clock. It is never zero.
func (t *Transport) now() time.Duration { return time.Since(t.started) + 1 }

// sleep waits for d, or until woken. It returns false if the transport has closed.
func (t *Transport) sleep(d time.Duration, wake <-chan struct{}) bool {
	select {
	case <-time.After(d):
	case <-wake:
	case <-t.ctx.Done():
	}
	return t.ctx.Err() == nil
}
