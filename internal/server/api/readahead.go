package api

import (
	"errors"
	"net/url"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/server/admission"
)

// Waking a goroutine costs more than all the rest of a point read. So a stream's reader asks for the row itself, ahead of the handler, and whichever
// goroutine gets the row runs the handler, with all of its checks. If the handler would have to wait for anything, a worker runs it again.

// A row is rendered on a connection's reader only if it is within these bounds.
const inlineRowBytes, inlineColumns = 2 << 10, 64

var errWouldWait = errors.New("the call cannot go on without waiting")

// readAhead is what was done for a call before its handler ran.
type readAhead struct {
	began   time.Time
	key     base.Key // empty unless the row was read
	row     schema.Row
	version base.Timestamp
	inline  bool // the handler must not wait; it clears this if it gives up for that reason
}

func (a *readAhead) forbidsWaiting() bool { return a != nil && a.inline }

// readAhead begins the worker's call, which is a read, and reports false if that must be left to the worker's goroutine.
func (w *streamWorker) readAhead() bool {
	s := w.conn.server
	view, err := s.Cluster.View()
	if err != nil {
		return false
	}
	t := view.Table(string(w.call.Head))
	if t == nil || !w.conn.key.MayUse(string(w.call.Head)) || !admission.Light(s.widths.Guess(t.ID)) {
		return false
	}
	query, _ := url.ParseQuery(string(w.call.Body)) // the handler objects to a malformed one
	primaryKey, err := t.Schema.ParseKeyQuery(query)
	if err != nil || !s.calls.Take(1) {
		return false
	}
	key := base.RowKey(t.ID, primaryKey)
	w.ahead = &readAhead{began: time.Now()}
	begun := s.Cluster.TryRead(key, func(row schema.Row, version base.Timestamp, ok bool) {
		s.calls.Give(1)
		if ok && admission.Light(int64(len(row))) {
			a := w.ahead
			a.key, a.row, a.version = key, row, version
			a.inline = len(row) <= inlineRowBytes && t.Schema.Width() <= inlineColumns && w.conn.backlog != nil && w.conn.backlog.Len() == 0
		}
		w.resume()
	})
	if !begun {
		s.calls.Give(1)
	}
	return begun
}

// resume goes on with a read, without blocking.
func (w *streamWorker) resume() {
	defer w.contain()
	if w.ahead.inline {
		w.serve(w.conn.ctx)
	}
	if w.ahead.inline {
		w.conn.rest(w)
	} else {
		w.start(w.conn.ctx)
	}
}
