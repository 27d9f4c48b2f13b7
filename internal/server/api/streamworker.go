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
	conn  *streamConn
	call  stream.Frame
	ahead *readAhead           // nil unless the call has one
	tasks chan context.Context // in which to run its call; nil until it needs a goroutine

	read, commit *http.Request
	requestBody  bytes.Reader

	header     http.Header
	status     int
	head, body []byte
	answered   bool
}

func newStreamWorker(sc *streamConn) *streamWorker {
	w := &streamWorker{conn: sc, header: http.Header{}}
	request := func(method string) *http.Request {
		r := http.Request{Method: method, URL: &url.URL{}, Header: http.Header{"Authorization": sc.authorization}, Body: io.NopCloser(&w.requestBody)}
		return r.WithContext(sc.ctx)
	}
	w.read, w.commit = request(http.MethodGet), request(http.MethodPost)
	return w
}

// start has the worker's goroutine run its call.
func (w *streamWorker) start(ctx context.Context) {
	if w.tasks == nil {
		w.tasks = make(chan context.Context, 1)
		go w.run()
	}
	w.tasks <- ctx
}

func (w *streamWorker) run() {
	defer w.contain()
	for {
		select {
		case ctx, kept := <-w.tasks:
			if !kept {
				return
			}
			w.serve(ctx)
			w.conn.rest(w)
		case <-w.conn.ctx.Done():
			return
		}
	}
}

// contain is deferred, and ends the stream after a panic, as net/http does.
func (w *streamWorker) contain() {
	if cause := recover(); cause != nil {
		w.conn.server.Logger.Error("a call on a stream panicked", "cause", cause, "stack", string(debug.Stack()))
		w.conn.end()
	}
}

func (w *streamWorker) serve(ctx context.Context) {
	clear(w.header)
	w.status, w.body, w.answered = 0, w.body[:0], false
	s := w.conn.server
	admitted := s.streams.begin()
	if admitted {
		defer s.streams.calls.Done()
	}
	switch {
	case !admitted:
		s.fail(&call{w: w, r: w.read}, errStopping)
	case w.call.Kind == stream.Read:
		s.streams.read(w, w.asGet())
	case w.call.Kind == stream.Scan:
		s.streams.scan(w, w.asGet())
	case w.call.Kind == stream.ReadKeys:
		s.streams.readKeys(w, w.asPost())
	default:
		s.streams.commit(w, w.asPost().WithContext(ctx))
	}
	if w.call.Kind == stream.Commit {
		w.conn.cancel(w.call.ID)
	}
	if !w.answered && w.status != 0 { // or else the handler would have had to wait
		w.answer(w.body)
	}
}

func (w *streamWorker) asGet() *http.Request {
	w.read.SetPathValue("table", string(w.call.Head))
	w.read.URL.RawQuery = string(w.call.Body)
	return w.read
}

func (w *streamWorker) asPost() *http.Request {
	key, sent, _ := strings.Cut(string(w.call.Head), stream.SentMark)
	setIfGiven(w.commit.Header, idempotencyHeader, key)
	setIfGiven(w.commit.Header, base.SentHeader, sent)
	w.requestBody.Reset(w.call.Body)
	w.commit.ContentLength = int64(len(w.call.Body))
	return w.commit
}

// setIfGiven trims a header's value as HTTP does, because a repeat of a transaction may come as a plain request.
func setIfGiven(h http.Header, name, value string) {
	delete(h, name)
	if value != "" {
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
	w.conn.post(stream.Frame{Kind: stream.Answer, ID: w.call.ID, Head: w.head, Body: body})
	if !w.ahead.forbidsWaiting() {
		w.conn.awaitClient()
	}
}
