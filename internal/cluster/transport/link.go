package transport

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	maxKeptBuffer  = 512 << 10
	readBufferSize = 16 << 10 // one TLS record
)

var (
	errQueueFull     = errors.New("the send queue is full")
	errReplyTooLarge = fmt.Errorf("the request ran, but its reply is %w", ErrTooLarge)
)

// A link is the life of one live connection: its send queue, pending calls, reader and writer. It
// exists before its connection, so that frames can wait for a dial, and it dies with it, so that
// none is ever sent twice.
type link struct {
	t *Transport
	target
	conn    atomic.Pointer[conn] // set once, under t.mu
	wake    chan struct{}        // the writer has work
	gapOver *time.Timer          // likewise
	closed  atomic.Bool          // set under mu

	used      atomic.Bool // real traffic has passed since the monitor last looked
	receiving atomic.Bool // a large frame is arriving

	delivering sync.Mutex // held by the reader while it hands a frame on

	// Only the monitor uses these fields.
	liveness    liveness
	redialTicks int // how much longer frames may wait for the connection; zero: as long as the dial takes

	mu          sync.Mutex
	cause       error // why it closed
	queue       sendQueue
	frames      uint64 // in queue
	hasMessages bool   // some of those are one-way
	lastWrite   time.Duration
	pressing    bool // the last batch had messages, so the next probably will
	calls       calls
	pings       pings
	told        int // the version of the runs that the peer has been sent
	toldVersion base.Version
}

// send queues a frame, unless its lane is full.
func (l *link) send(lane Lane, h header, body []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, err := l.sendLocked(lane, h, body)
	return err
}

func (l *link) sendLocked(lane Lane, h header, body []byte) (place, error) {
	switch {
	case l.cause != nil:
		return place{}, l.cause
	case len(body) > MaxBody:
		l.t.log.Error("a message for a peer is too large to send", "addr", l.addr, "method", h.method, "bytes", len(body), "limit", MaxBody)
		return place{}, fmt.Errorf("a body of %d bytes is %w, whose limit is %d", len(body), ErrTooLarge, MaxBody)
	case !l.queue.hasRoom(lane, len(body)), h.kind == kindMessage && l.queue.messageBytes(lane) >= l.t.messageRoom:
		return place{}, errQueueFull
	}
	if l.queue.size() == 0 {
		l.used.Store(true)
		l.callWriterLocked()
	}
	l.frames++
	l.hasMessages = l.hasMessages || h.kind == kindMessage
	return l.queue.push(lane, h, body), nil
}

// callWriterLocked has the writer woken once, when the gap since its last write is over.
func (l *link) callWriterLocked() {
	gap := time.Duration(l.t.writeGap.Load())
	if c := l.conn.Load(); c == nil || c.inMemory {
		gap = 0
	} else if l.pressing {
		gap /= messageHaste
	}
	if left := l.lastWrite + gap - l.t.now(); left > 0 {
		l.gapOver.Reset(left)
	} else {
		wait.Signal(l.wake)
	}
}

// run serves the link's connection until it closes.
func (l *link) run() {
	c := l.conn.Load()
	if l.isSuperseded() { // since its handshake
		l.close(errSuperseded)
	}
	var writer sync.WaitGroup
	writer.Go(func() { l.close(l.write(c)) })
	l.close(l.read(c))
	writer.Wait()
}

func (l *link) write(c *conn) error {
	var batch []byte
	for {
		select {
		case <-l.wake:
		case <-l.gapOver.C:
		}
		var err error
		if batch, err = l.takeBatch(batch[:0]); err != nil {
			return err
		}
		if len(batch) == 0 {
			continue
		}
		c.socket.cork()
		if _, err := c.stream.Write(batch); err != nil {
			return err
		}
		if err := c.socket.uncork(); err != nil {
			return err
		}
		if cap(batch) > maxKeptBuffer {
			batch = nil
		}
	}
}

// takeBatch returns what goes in the next write, with a ping if one is due.
func (l *link) takeBatch(empty []byte) (batch []byte, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cause != nil {
		return nil, l.cause
	}
	news := l.appendNews(l.appendVersion(empty))
	if batch = l.queue.take(news, l.calls.awaits); len(batch) > len(news) {
		l.lastWrite, l.pressing = l.t.now(), l.hasMessages
	}
	l.t.counters.framesSent.Add(l.frames)
	l.frames, l.hasMessages = 0, false
	if l.queue.size() > 0 {
		l.used.Store(true)
		wait.Signal(l.wake)
	}
	if l.pings.due {
		batch = l.pings.take(l.t.now()).appendFrame(batch)
	}
	return batch, nil
}

func (l *link) read(c *conn) error {
	r := bufio.NewReaderSize(c.stream, readBufferSize)
	var parts assembly
	for {
		h, size, err := readHeader(r)
		if err != nil {
			return err
		}
		var body []byte
		if h.kind != kindPart {
			body = make([]byte, size)
		} else if body, err = parts.room(size); err != nil {
			return err
		}
		partial := size > r.Buffered()
		if partial {
			l.receiving.Store(true)
		}
		if _, err := io.ReadFull(r, body); err != nil {
			return err
		}
		if partial {
			l.receiving.Store(false)
		}
		if l.closed.Load() {
			return errClosed // a successor may be delivering later frames already
		}
		switch {
		case h.kind == kindRuns:
			if err := l.onRuns(body); err != nil {
				return err
			}
		case h.kind == kindVersion:
			if err := l.onVersion(body); err != nil {
				return err
			}
		case h.kind == kindStart:
			if err := parts.start(h, body); err != nil {
				return err
			}
		case h.kind != kindPart:
			l.dispatch(h, body)
		case len(parts.body) < cap(parts.body):
			l.used.Store(true)
		default:
			l.dispatch(parts.header, parts.body)
			parts = assembly{}
		}
	}
}

func (l *link) dispatch(h header, body []byte) {
	if h.kind == kindPing {
		l.onPing(decodePing(body))
		return
	}
	l.delivering.Lock()
	defer l.delivering.Unlock()
	if l.closed.Load() {
		return
	}
	l.t.counters.framesReceived.Add(1)
	if !l.used.Load() {
		l.used.Store(true)
	}
	handle := l.t.handlers[h.method].Load()
	if l.open && h.method&Open == 0 {
		handle = nil
	}
	switch {
	case h.kind == kindReply:
		l.finish(h.id, body, nil)
	case h.kind == kindError:
		l.finish(h.id, nil, RemoteError(body))
	case h.kind == kindTooLarge:
		l.finish(h.id, nil, errReplyTooLarge)
	case h.kind == kindRequest && handle == nil:
		l.reply(h, nil, fmt.Errorf("%s has no handler for method %d", l.t.addr, h.method))
	case h.kind == kindRequest:
		(*handle)(body, func(body []byte, err error) { l.reply(h, body, err) })
	case handle != nil:
		(*handle)(body, nil)
	}
}

func (l *link) reply(request header, body []byte, err error) {
	if err == nil {
		if err = l.send(request.method.laneFor(len(body)), header{kindReply, request.method, request.id}, body); err == nil {
			return
		}
		err = fmt.Errorf("the request ran, but its reply was dropped: %w", err)
	}
	kind := kindError
	if errors.Is(err, ErrTooLarge) && len(body) > MaxBody {
		kind = kindTooLarge
	}
	// If this fails too, the caller sees its connection close or its timeout pass.
	_ = l.send(Urgent, header{kind, request.method, request.id}, []byte(err.Error()))
}

// close ends the link and fails its calls. Only the first cause counts.
func (l *link) close(cause error) {
	if l.closed.Load() {
		return
	}
	l.t.retire(l, cause) // first, so that whoever hears of the failure finds the peer's new state

	l.mu.Lock()
	if l.cause != nil {
		l.mu.Unlock()
		return
	}
	l.cause = cause
	l.closed.Store(true)
	orphans, unsent := l.calls, l.queue
	l.calls, l.queue = calls{}, sendQueue{}
	l.mu.Unlock()

	wait.Signal(l.wake)
	if c := l.conn.Load(); c != nil {
		c.socket.Close()
	}
	orphans.fail(l.addr, cause, &unsent)
}
