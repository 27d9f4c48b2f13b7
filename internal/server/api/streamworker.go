package api

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/textproto"
	"net/url"
	"runtime/debug"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/stream"
)

// streamWorker runs a stream's calls, one at a time, through the handlers of plain requests.
// It is their [http.ResponseWriter]. Those handlers write a body in one piece.
type streamWorker struct {
	conn    *streamConn
	call    stream.Frame
	arrived base.Time // when the call was read, if it is a commit
	tasks   chan streamTask
	reading bool // it is the reader

	read, commit *http.Request
	requestBody  bytes.Reader

	header     http.Header
	status     int
	head, body []byte
	answered   bool
}

// streamTask tells a worker to become the stream's reader, or else to run its call in a context.
type streamTask struct {
	read bool
	ctx  context.Context
}

func newStreamWorker(sc *streamConn) *streamWorker {
	w := &streamWorker{conn: sc, tasks: make(chan streamTask, 1), header: http.Header{}}
	request := func(method string) *http.Request {
		r := http.Request{Method: method, URL: &url.URL{}, Header: http.Header{"Authorization": sc.authorization}, Body: io.NopCloser(&w.requestBody)}
		return r.WithContext(sc.ctx)
	}
	w.read, w.commit = request(http.MethodGet), request(http.MethodPost)
	return w
}

func (w *streamWorker) run() {
	defer func() { // as net/http does
		if cause := recover(); cause != nil {
			w.conn.server.Logger.Error("a call on a stream panicked", "cause", cause, "stack", string(debug.Stack()))
			w.conn.end()
		}
	}()
	for kept := true; kept; kept = w.conn.rest(w) {
		var task streamTask
		select {
		case task = <-w.tasks:
		case <-w.conn.ctx.Done():
			return
		}
		if w.reading = task.read; !w.reading {
			w.serve(task.ctx)
		}
		for w.reading {
			if !w.takeFrame() {
				w.conn.end()
				return
			}
		}
	}
}

// takeFrame acts on the next frame. It reports false if the connection has ended, or the client has broken the protocol.
func (w *streamWorker) takeFrame() bool {
	sc := w.conn
	if sc.in.Next(&w.call) != nil {
		return false
	}
	arrived := sc.server.Cluster.Now()
	if !sc.extendDeadline() {
		return false
	}
	switch w.call.Kind {
	case stream.Read:
		w.serve(sc.ctx)
	case stream.Commit:
		if !sc.takeSlot() {
			return false
		}
		other := sc.takeWorker()
		w.call, other.call = other.call, w.call // which also gives this worker a buffer
		other.arrived = arrived
		other.tasks <- streamTask{ctx: sc.beginCommit(other.call.ID)}
	case stream.Cancel:
		sc.cancel(w.call.ID)
	case stream.Ping:
		w.send(stream.Frame{Kind: stream.Ping})
	default:
		return false
	}
	return true
}

// streamReader returns the worker that runs a call, if the calls behind it on its stream are waiting for it to end.
func (c *call) streamReader() *streamWorker {
	if w, ok := c.w.(*streamWorker); ok && w.reading {
		return w
	}
	return nil
}

// mayWait must come before anything in a point read that can take long, such as asking another node or the disk.
func (c *call) mayWait() {
	if w := c.streamReader(); w != nil && w.conn.takeSlot() {
		w.reading = false
		w.conn.appointReader()
	}
}

func (w *streamWorker) serve(ctx context.Context) {
	clear(w.header)
	w.body, w.answered = w.body[:0], false
	s := w.conn.server
	admitted := s.streams.begin()
	if admitted {
		defer s.streams.calls.Done()
	}
	switch {
	case !admitted:
		s.fail(&call{w: w, r: w.read}, errStopping)
	case w.call.Kind == stream.Read:
		w.read.SetPathValue("table", string(w.call.Head))
		w.read.URL.RawQuery = string(w.call.Body)
		s.streams.read(w, w.read)
	default:
		key, sent, _ := strings.Cut(string(w.call.Head), stream.SentMark)
		setIfGiven(w.commit.Header, idempotencyHeader, key)
		setIfGiven(w.commit.Header, base.SentHeader, sent)
		w.requestBody.Reset(w.call.Body)
		w.commit.ContentLength = int64(len(w.call.Body))
		s.streams.commit(w, w.commit.WithContext(ctx))
	}
	if w.call.Kind == stream.Commit {
		w.conn.cancel(w.call.ID)
	}
	if !w.answered {
		w.answer(w.body)
	}
}

// setIfGiven trims a header's value as HTTP does, because a repeat of a transaction may come as a plain request.
func setIfGiven(h http.Header, name, value string) {
	if delete(h, name); value != "" {
		h[name] = []string{textproto.TrimString(value)}
	}
}

func (w *streamWorker) Header() http.Header    { return w.header }
func (w *streamWorker) WriteHeader(status int) { w.status = status }

// Write keeps a small body until the handler has returned, so that a client that is slow to take it holds none of the
// node's quotas. It sends a large one at once, while that still counts against the node's memory.
func (w *streamWorker) Write(body []byte) (int, error) {
	if len(body) > smallBytes {
		w.answer(body)
	} else {
		w.body = append(w.body, body...)
	}
	return len(body), nil
}

func (w *streamWorker) answer(body []byte) {
	w.head, w.answered = stream.AppendHead(w.head[:0], w.status, w.header), true
	w.send(stream.Frame{Kind: stream.Answer, ID: w.call.ID, Head: w.head, Body: body})
}

func (w *streamWorker) send(f stream.Frame) {
	write := w.conn.out.Send
	if w.reading {
		write = w.conn.out.Hold // until [streamConn.Read]
	}
	if write(f) != nil {
		w.conn.end()
	}
}
