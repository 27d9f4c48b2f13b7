package api

import (
	"errors"
	"net/http"
	"slices"
	"strconv"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/server/admission"
	"github.com/quarrytide/tidemark/internal/server/input"
)

// These are the hot paths, so they write their replies by hand into pooled buffers.

func (s *server) readRow(c *call) error {
	query, err := c.query()
	if err != nil {
		return err
	}
	return s.onCurrentTables(c, func() error {
		t, err := s.table(c, c.r.PathValue("table"))
		if err != nil {
			return err
		}
		primaryKey, err := t.Schema.ParseKeyQuery(query)
		if err != nil {
			return err
		}
		row, version, leader, err := s.fetchRow(c, base.RowKey(t.ID, primaryKey))
		if err == nil {
			err = s.stillHas(c, t.ID)
		}
		if err != nil {
			return err
		}
		if url := nodeURL(c.view, leader); url != "" && leader != s.Cluster.Self() {
			c.w.Header()["Tidemark-Leader"] = []string{url}
		}
		if row == nil {
			return errNoRow
		}
		if row, err = shown(t, row); err != nil {
			return err
		}
		small := smallBuffers.Get().(*[smallBytes]byte)
		defer smallBuffers.Put(small)
		b := appendRow(small[:0], t, row)
		// The answer stays in memory while a slow client reads it. With nulls, it is far longer than the stored row.
		if size := int64(cap(b)); size > smallBytes {
			if !s.bodyBytes.Take(size) {
				return admission.ErrTooManyBytes
			}
			defer s.bodyBytes.Give(size)
		}
		c.replyWithTimestamp(b, version)
		return nil
	})
}

var errNoRow = base.Errorf(base.RowNotFound, "there is no row with that key")

func (s *server) commit(c *call) error {
	return s.withBody(c, maxTxnBytes, func(body []byte) error {
		if err := s.requireDate(c); err != nil {
			return err
		}
		room := txnRoom{server: s, weight: admission.Weigh(body)}
		if err := room.enter(c.ctx()); err != nil {
			return err
		}
		defer room.leave()
		return s.onCurrentTables(c, func() error { return s.commitBody(c, &room, body) })
	})
}

// commitBody tries a transaction on the call's view. One with an id is refused only after its tables have been asked for an earlier duplicate's outcome.
func (s *server) commitBody(c *call, room *txnRoom, body []byte) error {
	open := func(name string) (*meta.OpenTable, error) { return s.tableAsSent(c, name) }
	ops, err := input.ParseOps(body, c.view.ClusterVersion, open)
	switch {
	case err == nil && room.isTooSmallFor(ops):
		if err := room.reenter(c.ctx(), txn.Weigh(ops)); err != nil {
			return err
		}
		return s.commitBody(c, room, body) // it may not keep the rows while it waits without room for them
	case err == nil:
		return s.commitOps(c, room, body, ops, nil)
	case c.change.idempotencyKey == "":
		return err
	}
	keys, outdated := input.ParseOpKeys(body, c.view, open)
	if len(keys) == 0 || !outdated && slices.EqualFunc(keys, c.searched, sameKeyAndColumns) {
		return err
	}
	refusal := &txn.Refusal{Err: base.AsError(err), Final: outdated}
	if err = s.commitOps(c, room, body, keys, refusal); err != nil && base.AsError(err) == refusal.Err {
		c.searched = keys
	}
	return err
}

func sameKeyAndColumns(a, b txn.Op) bool {
	return a.Key == b.Key && a.Table.Revision() == b.Table.Revision()
}

// commitOps runs a transaction, and answers if it commits. refusal is as in [txn.Request].
func (s *server) commitOps(c *call, room *txnRoom, body []byte, ops []txn.Op, refusal *txn.Refusal) error {
	if err := room.stepAsideIfStranded(ops); err != nil {
		return err
	}
	source, trespass := c.sourceWrite(ops)
	if trespass != nil {
		refusal = &txn.Refusal{Err: trespass}
	}
	if c.outlastsOutcome() {
		refusal = &txn.Refusal{Err: errForgotten}
	}
	key := c.key
	ts, err := s.Cluster.Commit(c.ctx(), txn.Request{
		Ops: ops, Version: c.view.ClusterVersion, Refusal: refusal, Source: source, Repeat: c.change.repeat(key, body), Expires: c.change.sent.Add(base.RequestLifetime),
		Wanted:     func() bool { return !s.revoked(key) },
		Check:      func(table base.TableID) error { return s.stillHas(c, table) },
		MakeRoom:   func(rowBytes int64) error { return room.holdRows(c.ctx(), ops, rowBytes) },
		FormerKeys: func(key base.Key) []base.Key { return s.formerKeys(c, key) },
	})
	if _, settled := errors.AsType[*txn.SettledError](err); settled {
		c.w.Header().Set(base.SettledHeader, "true")
	}
	if err != nil {
		return err
	}
	s.referIfSlow(c, ops[0].Key)
	c.replyWithTimestamp(append(body[:0], `{"ts":`...), ts)
	return nil
}

// formerKeys is a [txn.Request.FormerKeys]. It needs the view in which the key's table was found, since that table has no predecessors once it is replaced itself.
func (s *server) formerKeys(c *call, key base.Key) (former []base.Key) {
	for _, p := range c.view.TableByID(key.Table()).Predecessors {
		if s.Cluster.Now() < p.Until {
			former = append(former, base.RowKey(p.ID, key.PrimaryKey()))
		}
	}
	return former
}

// referIfSlow has a slow node name a key's leader, so that a client which only writes turns to that one too.
func (s *server) referIfSlow(c *call, key base.Key) {
	if c.view.IsSlow(s.Cluster.Self()) {
		s.refer(c, key)
	}
}

// refer names a key's leader, if that is another node.
func (s *server) refer(c *call, key base.Key) {
	if r, _ := s.Cluster.Locate(key); r.Leader != s.Cluster.Self() && nodeURL(c.view, r.Leader) != "" {
		c.w.Header()["Tidemark-Leader"] = []string{nodeURL(c.view, r.Leader)}
	}
}

// replyWithTimestamp ends a JSON object whose last value is a timestamp, and sends it.
func (c *call) replyWithTimestamp(object []byte, ts base.Timestamp) {
	c.replyEncoded(http.StatusOK, append(endWithTimestamp(object, ts), '\n'))
}

func endWithTimestamp(object []byte, ts base.Timestamp) []byte {
	return append(strconv.AppendUint(append(object, '"'), uint64(ts), 10), `"}`...)
}

// appendRow appends a row's object, up to the value of its version.
func appendRow(dst []byte, t *meta.OpenTable, row schema.Row) []byte {
	dst = t.Schema.AppendLine(append(dst, `{"row":`...), base.NDJSON, row)
	return append(dst[:len(dst)-1], `,"version":`...)
}

// fetchRow reads a row. It limits how many wide rows are read at once, so that
// they do not fill the links to other nodes, which also carry the heartbeats.
func (s *server) fetchRow(c *call, key base.Key) (row schema.Row, version base.Timestamp, leader base.NodeID, _ error) {
	if a := c.ahead; a != nil && a.key == key {
		return a.row, a.version, s.Cluster.Self(), nil
	} else if a.forbidsWaiting() {
		return nil, 0, 0, errWouldWait
	}
	leave, err := s.admitRead(c.ctx(), key, s.widths.Guess(key.Table()))
	if err != nil {
		return nil, 0, 0, err
	}
	defer leave()
	if row, version, leader, err = s.Cluster.Read(c.ctx(), key); err == nil {
		s.widths.Note(key.Table(), int64(len(row)))
	}
	return row, version, leader, err
}
