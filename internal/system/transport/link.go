package transport

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	maxKeptBuffer  = 512 << 10
	readBufferSize = 16 << 10 // one TLS record
	// Messages of up to mostLentBytes share one buffer.
	mostLentBytes = 16 << 10
	// mostFlushBytes is the most that a goroutine writes in passing. More is left to the link's writer.
	mostFlushBytes = 32 << 10
	// mostSealedBytes bounds what is encrypted for one system call, so that a long batch begins to arrive at once.
	mostSealedBytes = 256 << 10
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
	conn   atomic.Pointer[conn] // set once, under t.mu
	wake   chan struct{}        // the writer has work
	closed atomic.Bool          // set under mu

	used      atomic.Bool // real traffic has passed since the monitor last looked
	receiving atomic.Bool // a large frame is arriving

	delivering sync.Mutex // held by the reader while it hands a frame on
	combining  bool       // the reader holds the combiner
	batch      []byte     // belongs to whoever has the turn
	sealed     int        // how much of that has been encrypted

	// Only the monitor uses these fields.
	liveness    liveness
	redialTicks int // how much longer frames may wait for the connection; zero: as long as the dial takes

	mu          sync.Mutex
	cause       error // why it closed
	queue       sendQueue
	frames      uint64 // in queue
	departing   bool   // they are listed in the departures
	spacing     spacing
	turn        turn
	missedTurn  bool // somebody found the turn taken, and left frames behind
	calls       calls
	pings       pings
	told        int // the version of the runs that the peer has been sent
	toldVersion base.Version
}

// turn says who may write to a link's connection.
type turn uint8

const (
	notRunning turn = iota
	anyone
	taken
	leftToWriter // with a batch that one write did not finish
)

// send queues a frame, unless its lane is full.
func (l *link) send(lane Lane, h header, body []byte) error {
	defer l.flushFor(h.method)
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
	}
	l.frames++
	if l.t.paceOf(h.method) == Shared {
		if at := l.spacing.admit(h.kind, time.Duration(l.t.writeGap.Load())); !l.departing {
			l.departing = true
			if l.addr == l.t.addr { // which costs no packets
				at = 0
			}
			l.t.departures.add(l, at, l.t.now())
		}
	}
	return l.queue.push(lane, h, body), nil
}

func (l *link) flushFor(m Method) {
	if l.t.paceOf(m) == AtOnce {
		l.flush()
	}
}

// flush writes what is queued, or has the writer do so if that could take long. It reports whether there was anything.
func (l *link) flush() bool {
	l.mu.Lock()
	queued := l.queue.size() > 0
	l.writeAndUnlock(queued)
	return queued
}

func (l *link) writeAndUnlock(wanted bool) {
	large := l.queue.size() > mostFlushBytes
	mine := wanted && !large && l.takeTurnLocked()
	l.mu.Unlock()
	if mine {
		l.writeBatch()
	} else if wanted && large {
		wait.Signal(l.wake)
	}
}

// run serves the link's connection until it closes.
func (l *link) run() {
	c := l.conn.Load()
	if l.isSuperseded() { // since its handshake
		l.close(errSuperseded)
	}
	c.socket.cork()
	l.endTurn(anyone)
	var writer sync.WaitGroup
	writer.Go(func() { l.close(l.write(c)) })
	err := l.read(c)
	l.setCombining(false)
	l.close(err)
	writer.Wait()
}

// write is the link's writer, which does the writes that are large or have to wait.
func (l *link) write(c *conn) error {
	for {
		<-l.wake
		l.mu.Lock()
		cause, left := l.cause, l.turn == leftToWriter
		mine := l.takeTurnLocked()
		l.mu.Unlock()
		switch {
		case cause != nil:
			return cause
		case mine:
			l.writeBatch()
		case left:
			if err := c.socket.finishFlush(); err != nil {
				return err
			}
			l.writeBatch()
		}
	}
}

// takeTurnLocked fills the batch with what goes in the next write, and a ping if one is due. If it can, [link.writeBatch] must follow.
func (l *link) takeTurnLocked() bool {
	if l.turn != anyone || l.cause != nil {
		l.missedTurn = true
		return false
	}
	news := l.appendNews(l.appendVersion(l.batch))
	l.batch = l.queue.take(news, l.calls.awaits)
	if len(l.batch) > len(news) {
		l.spacing.wrote(l.t.now())
	}
	l.t.counters.framesSent.Add(l.frames)
	l.turn, l.frames, l.departing = taken, 0, false
	l.missedTurn = l.queue.size() > 0
	if l.missedTurn {
		l.used.Store(true)
	}
	if l.pings.due {
		l.batch = l.pings.take(l.t.now()).appendFrame(l.batch)
	}
	return true
}

// writeBatch does not block. Nor does it close the link, since its caller may hold a lock that a call's end would take.
func (l *link) writeBatch() {
	c := l.conn.Load()
	if part := l.batch[l.sealed:min(l.sealed+mostSealedBytes, len(l.batch))]; len(part) > 0 {
		if _, err := c.stream.Write(part); err != nil {
			go l.close(err)
			return
		}
		l.sealed += len(part)
		if !c.socket.tryFlush() || l.sealed < len(l.batch) {
			l.endTurn(leftToWriter)
			return
		}
	}
	l.batch, l.sealed = reuse(l.batch), 0
	l.endTurn(anyone)
}

func (l *link) endTurn(next turn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.turn = next
	if l.missedTurn || next == leftToWriter {
		wait.Signal(l.wake)
	}
}

// setCombining has the reader hold the combiner while it hands on the frames that have come together, and never while it may wait.
func (l *link) setCombining(combining bool) {
	if combining == l.combining {
		return
	}
	l.combining = combining
	if combining {
		l.t.combiner.Hold()
	} else {
		l.t.combiner.Release()
	}
}

func (l *link) read(c *conn) error {
	r := bufio.NewReaderSize(c.stream, readBufferSize)
	var parts assembly
	var lent []byte
	for {
		if r.Buffered() < headerSize {
			l.setCombining(false)
		}
		h, size, err := readHeader(r)
		if err != nil {
			return err
		}
		var body []byte
		if h.kind == kindMessage && size <= mostLentBytes {
			lent = slices.Grow(lent[:0], size)
			body = lent[:size]
		} else if h.kind != kindPart {
			body = make([]byte, size)
		} else if body, err = parts.room(size); err != nil {
			return err
		}
		partial := size > r.Buffered()
		if partial {
			l.setCombining(false)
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
		l.setCombining(h.kind != kindRuns && h.kind != kindVersion)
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
