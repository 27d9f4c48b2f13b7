package client

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/format/stream"
)

const (
	// A stream is checked every streamTick. Silence is counted in ticks, so that a pause of this process counts as one tick at most.
	streamTick = 250 * time.Millisecond
	// While calls are unanswered, one tick of silence brings a ping. After quietTicks new calls go another way,
	// and after deadTicks the stream is closed.
	quietTicks = 2
	deadTicks  = 20
	idleTicks  = int(idleConnTimeout / streamTick)

	// promptBytes is an amount that fits in any socket's buffer. While more than that is unanswered,
	// a write might block, so callers do not write to the socket themselves.
	promptBytes = 16 << 10
	// keptForReads is the room on a stream that a backlog of transactions cannot take.
	keptForReads = stream.MaxCalls / 4
)

var errStreamSilent = errors.New("the node has been silent on its stream")

// streamConn is the client's end of a connection that carries many calls at once.
type streamConn struct {
	conn   io.ReadWriteCloser
	out    *stream.Writer
	heard  atomic.Bool // bytes have arrived since the last tick
	ticker *time.Timer

	mu         sync.Mutex
	pending    map[uint32]pendingCall // the unanswered calls, including those that their callers have given up
	unanswered int                    // their bytes
	lastID     uint32
	silentFor  int // ticks
	idleFor    int
	retired    bool // it takes no more calls, and closes after the last answer
	closed     bool
}

type pendingCall struct {
	bytes int
	done  chan<- streamAnswer
}

// streamAnswer is a node's answer, or why none will come.
type streamAnswer struct {
	stream.Frame
	err error
}

// newStreamConn takes over a connection. The caller must run [streamConn.receive].
func newStreamConn(conn io.ReadWriteCloser) *streamConn {
	s := &streamConn{conn: conn, out: stream.NewWriter(conn), pending: map[uint32]pendingCall{}}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ticker = time.AfterFunc(streamTick, s.tick)
	return s
}

func (s *streamConn) hasRoom(kind stream.Kind) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hasRoomLocked(kind)
}

func (s *streamConn) hasRoomLocked(kind stream.Kind) bool {
	room := stream.MaxCalls
	if kind == stream.Commit {
		room -= keptForReads
	}
	return !s.closed && !s.retired && s.silentFor < quietTicks && len(s.pending) < room
}

// begin sends a call without blocking, unless the stream cannot take it now. done must have room for the one answer that it gets.
func (s *streamConn) begin(call stream.Frame, done chan<- streamAnswer) (id uint32, ok bool) {
	size := len(call.Head) + len(call.Body)
	s.mu.Lock()
	if !s.hasRoomLocked(call.Kind) || size > stream.MaxCallBytes {
		s.mu.Unlock()
		return 0, false
	}
	s.lastID++
	call.ID = s.lastID
	s.pending[call.ID] = pendingCall{size, done}
	s.unanswered += size
	prompt := s.unanswered <= promptBytes
	s.mu.Unlock()

	if prompt {
		s.send(call)
	} else {
		go s.send(call)
	}
	return call.ID, true
}

func (s *streamConn) send(f stream.Frame) {
	if err := s.out.Send(f); err != nil {
		s.close(err)
	}
}

// Read notes every byte that arrives, even in the middle of a long answer.
func (s *streamConn) Read(p []byte) (int, error) {
	n, err := s.conn.Read(p)
	s.heard.Store(true)
	return n, err
}

// receive hands out answers until the stream closes.
func (s *streamConn) receive() {
	in := stream.NewReader(s, maxAnswerBytes)
	for {
		var f stream.Frame
		if err := in.Next(&f); err != nil {
			s.close(err)
			return
		}
		if f.Kind == stream.Answer {
			s.finish(f)
		}
	}
}

func (s *streamConn) finish(answer stream.Frame) {
	s.mu.Lock()
	call, ok := s.pending[answer.ID]
	delete(s.pending, answer.ID)
	s.unanswered -= call.bytes
	s.mu.Unlock()
	if ok {
		call.done <- streamAnswer{Frame: answer}
	}
}

func (s *streamConn) tick() {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.closed:
		return
	case s.heard.Swap(false):
		s.silentFor, s.idleFor = 0, 0
	case len(s.pending) == 0:
		s.idleFor++
	default:
		s.silentFor++
		if s.silentFor == 1 {
			go s.send(stream.Frame{Kind: stream.Ping})
		}
	}
	if s.silentFor >= deadTicks || len(s.pending) == 0 && (s.retired || s.idleFor >= idleTicks) {
		s.closeLocked(errStreamSilent)
	} else {
		s.ticker.Reset(streamTick)
	}
}

// retire closes the stream once its calls have been answered.
func (s *streamConn) retire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.retired = true
	if len(s.pending) == 0 {
		s.closeLocked(nil)
	}
}

func (s *streamConn) close(cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closeLocked(cause)
}

// closeLocked fails the unanswered calls, any of which may have run.
func (s *streamConn) closeLocked(cause error) {
	if s.closed {
		return
	}
	s.closed = true
	s.ticker.Stop()
	for _, call := range s.pending {
		call.done <- streamAnswer{err: cause}
	}
	clear(s.pending)
	go s.conn.Close() // sending TLS's close_notify could block
}
