package api

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/stream"
	"github.com/quarrytide/tidemark/internal/server/admission"
	"github.com/quarrytide/tidemark/internal/server/listener"
	"github.com/quarrytide/tidemark/internal/system/rawconn"
)

const (
	// streamSilence is how long a stream's client may send nothing, or read nothing, before the stream is closed. It is far longer than any call.
	streamSilence = 2 * time.Minute
	// revokedGrace is how long the stream of a deleted key stays open, so that the calls on it are told why they fail.
	revokedGrace = 2 * time.Second
	// idleWorkers is how many idle workers each stream keeps, with their stacks and buffers.
	idleWorkers = 16
	// A stream is not read while more than mostBacklog bytes wait for its client.
	mostBacklog = 4 << 20
)

var errStopping = base.Errorf(base.Unavailable, "this node is stopping")

// streams is what a server's streams share. net/http knows nothing of them once they are open.
type streams struct {
	read, scan, readKeys, commit http.HandlerFunc
	open                         admission.Quota

	alive    context.Context // when it ends, all streams are closed
	closeAll context.CancelFunc

	mu       sync.RWMutex // orders calls.Add before calls.Wait
	draining bool
	calls    sync.WaitGroup
}

// begin counts a call until calls.Done, unless the server is stopping.
func (ss *streams) begin() bool {
	ss.mu.RLock()
	defer ss.mu.RUnlock()
	if !ss.draining {
		ss.calls.Add(1)
	}
	return !ss.draining
}

// CloseStreams implements [Handler].
func (s *server) CloseStreams(ctx context.Context) {
	ss := &s.streams
	ss.mu.Lock()
	ss.draining = true
	ss.mu.Unlock()
	defer context.AfterFunc(ctx, ss.closeAll)()
	go func() {
		ss.calls.Wait()
		ss.closeAll()
	}()
	<-ss.alive.Done()
}

// openStream upgrades a connection, and serves it until it ends.
func (s *server) openStream(c *call) error {
	if !httpguts.HeaderValuesContainsToken(c.r.Header["Upgrade"], stream.Protocol) || c.r.Method != http.MethodGet {
		return base.Errorf(base.BadRequest, "this call needs the header Upgrade: %s", stream.Protocol)
	}
	if !s.streams.open.Take(1) {
		return base.Errorf(base.Busy, "this node has too many streams: use plain requests")
	}
	defer s.streams.open.Give(1)
	conn, buffered, err := http.NewResponseController(c.w).Hijack()
	if err != nil {
		return err
	}
	if server, ok := c.ctx().Value(http.ServerContextKey).(*http.Server); ok && server.ConnState != nil {
		defer server.ConnState(conn, http.StateClosed) // net/http does not report the end of a hijacked connection
	}
	ctx, end := context.WithCancel(s.streams.alive)
	defer end()
	context.AfterFunc(ctx, func() { _ = listener.UnderTLS(conn).Close() })

	early, _ := buffered.Peek(buffered.Reader.Buffered()) // these bytes are there already
	sc := &streamConn{
		server: s, conn: conn, ctx: ctx, end: end, key: c.key, authorization: c.r.Header["Authorization"],
		out: stream.NewWriter(conn), backlog: rawconn.WriteBehind(conn), slots: make(chan struct{}, stream.MaxCalls), commits: map[uint32]context.CancelFunc{},
	}
	sc.in = stream.NewReader(io.MultiReader(bytes.NewReader(early), conn), stream.MaxCallBytes)
	sc.setDeadline(streamSilence)
	accepted := "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + stream.Protocol + "\r\n" +
		base.ClusterHeader + ": " + c.w.Header().Get(base.ClusterHeader) + "\r\n\r\n"
	if _, err := io.WriteString(conn, accepted); err == nil {
		for frame := new(stream.Frame); sc.takeFrame(frame); {
			continue
		}
		sc.finish(listener.ConnOf(c.r))
		sc.awaitClient()
	}
	return nil
}

// finish waits for the calls in progress to be answered, if the client has closed only its sending side.
func (sc *streamConn) finish(conn *listener.Conn) {
	if conn == nil || len(sc.slots) == 0 {
		return
	}
	go func() {
		defer sc.end()
		conn.AwaitDeparture(sc.ctx, func() { sc.send(stream.Frame{Kind: stream.Ping}) })
	}()
	for i := 0; i < stream.MaxCalls && sc.takeSlot(); i++ {
		continue
	}
}

// streamConn is a node's end of one stream. One goroutine reads it, and gives each call to a worker, so that a slow call holds up no other.
type streamConn struct {
	server        *server
	conn          net.Conn
	ctx           context.Context // ends with the stream
	end           context.CancelFunc
	key           *meta.Key // that opened it
	authorization []string  // checked again for every call
	out           *stream.Writer
	backlog       *rawconn.Backlog // unless it is nil, writing to out never waits for the client
	slots         chan struct{}    // has a token for each call that is running

	// These belong to the reader.
	in       *stream.Reader
	extended time.Duration // by [Config.Clock], the time at which the deadline was last set
	closing  bool          // its key has been deleted, so the deadline stays

	mu      sync.Mutex
	idle    []*streamWorker // the last used is last
	commits map[uint32]context.CancelFunc
}

// takeFrame acts on the next frame. It reports false if the connection has ended, or the client has broken the protocol.
func (sc *streamConn) takeFrame(f *stream.Frame) bool {
	if sc.backlog.Len() > mostBacklog {
		sc.awaitClient()
	}
	if sc.in.Next(f) != nil || !sc.extendDeadline() {
		return false
	}
	switch f.Kind {
	case stream.Read, stream.Scan, stream.ReadKeys, stream.Commit:
		if !sc.takeSlot() {
			return false
		}
		ctx, w := sc.ctx, sc.takeWorker()
		if f.Kind == stream.Commit {
			ctx = sc.beginCommit(f.ID)
		}
		*f, w.call = w.call, *f // which also gives the reader a buffer
		if w.call.Kind != stream.Read || !w.readAhead() {
			w.start(ctx)
		}
	case stream.Cancel:
		sc.cancel(f.ID)
	case stream.Ping:
		sc.send(stream.Frame{Kind: stream.Ping})
	default:
		return false
	}
	return true
}

func (sc *streamConn) send(f stream.Frame) {
	sc.post(f)
	sc.awaitClient()
}

// awaitClient returns once the socket has taken all that has been posted.
func (sc *streamConn) awaitClient() {
	if sc.backlog.Await() != nil {
		sc.end()
	}
}

func (sc *streamConn) post(f stream.Frame) {
	if sc.out.Send(f) != nil {
		sc.end()
	}
}

// extendDeadline moves the deadline at most once a second, since changing a timer costs a good part of a read.
// It reports false if the deadline has passed. The connection misses that for frames that were read before a pause, and while the machine is suspended.
func (sc *streamConn) extendDeadline() bool {
	switch silence := sc.server.Clock.Now() - sc.extended; {
	case silence <= time.Second:
	case sc.closing:
		return silence < revokedGrace
	case silence > streamSilence:
		return false
	case sc.server.revoked(sc.key):
		sc.closing = true
		sc.setDeadline(revokedGrace)
	default:
		sc.setDeadline(streamSilence)
	}
	return true
}

func (sc *streamConn) setDeadline(after time.Duration) {
	sc.extended = sc.server.Clock.Now()
	_ = sc.conn.SetDeadline(time.Now().Add(after)) // if it is closed, its next use says so
}

// takeWorker returns a worker that waits for a task.
func (sc *streamConn) takeWorker() (w *streamWorker) {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	if last := len(sc.idle) - 1; last >= 0 {
		w, sc.idle = sc.idle[last], sc.idle[:last]
	} else {
		w = newStreamWorker(sc)
	}
	return w
}

// takeSlot waits until another call may run. It reports false if the stream ends first.
func (sc *streamConn) takeSlot() bool {
	select {
	case sc.slots <- struct{}{}:
		return true
	case <-sc.ctx.Done():
		return false
	}
}

// rest frees the slot of a worker's call, and keeps the worker for another, or ends it.
func (sc *streamConn) rest(w *streamWorker) {
	w.ahead = nil
	<-sc.slots
	sc.mu.Lock()
	defer sc.mu.Unlock()
	if len(sc.idle) < idleWorkers {
		sc.idle = append(sc.idle, w)
	} else if w.tasks != nil {
		close(w.tasks)
	}
}

// beginCommit returns the context of a transaction, which lasts until [streamConn.cancel].
func (sc *streamConn) beginCommit(id uint32) (ctx context.Context) {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	if earlier := sc.commits[id]; earlier != nil { // the client has used an id twice
		earlier()
	}
	ctx, sc.commits[id] = context.WithCancel(sc.ctx)
	return ctx
}

// cancel stops a transaction's retries, as hanging up does for a plain
// request. It is also called to forget a transaction that has ended.
func (sc *streamConn) cancel(id uint32) {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	if cancel := sc.commits[id]; cancel != nil {
		cancel()
		delete(sc.commits, id)
	}
}
