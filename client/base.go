package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/delta"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// maxDeltaAttempts is how many requests in a row may bring nothing of an outline or an answer before the piece is fetched whole.
const maxDeltaAttempts = 5

var binaryType = []string{"application/octet-stream"}

// earlierCopy is [DownloadOptions.Base]. The fetches take their rows from it in turn.
type earlierCopy struct {
	table     *schema.Table
	format    base.Format
	source    io.Reader
	rows      *delta.Base // nil until the first turn
	exhausted atomic.Bool
	last      chan struct{} // is closed when the last turn that was given out ends
}

// baseTurn is one fetch's turn to read the earlier copy. It begins when one channel is closed, and the fetch ends it by closing the other.
type baseTurn struct {
	begin <-chan struct{}
	end   chan<- struct{}
}

func newEarlierCopy(table *schema.Table, format base.Format, source io.Reader) *earlierCopy {
	e := &earlierCopy{table: table, format: format, source: source, last: make(chan struct{})}
	close(e.last)
	return e
}

// nextTurn gives out the next turn. It must be called for each piece, in order.
func (e *earlierCopy) nextTurn() baseTurn {
	before := e.last
	e.last = make(chan struct{})
	return baseTurn{before, e.last}
}

// appendRows waits for a turn, and appends the rows between a piece's keys. Without an outline it only passes the turn on.
func (e *earlierCopy) appendRows(ctx context.Context, dst []byte, turn baseTurn, outline *delta.Outline, limit int) []byte {
	select {
	case <-turn.begin:
	case <-ctx.Done(): // a fetch that has failed may never take its turn
	}
	defer close(turn.end)
	if outline == nil || ctx.Err() != nil {
		return dst
	}
	if e.rows == nil {
		// A resumed download passes over terabytes here, so the reading has to stop with it.
		e.rows = delta.NewBase(e.table, e.format, base.ContextReader(ctx, e.source))
	}
	dst = e.rows.AppendRows(dst, outline.FirstKey, outline.LastKey, limit)
	e.exhausted.Store(e.rows.Exhausted())
	return dst
}

// fromBase tries to fill f.data with the verified piece, from the earlier copy and the rows that it lacks.
// Whatever goes wrong, it reports false, and the piece is fetched whole. If the failure persists, that fetch reports it.
func (f *fetch) fromBase(ctx context.Context) (ok bool) {
	old, reply := pieceBuffers.get(0), new(packed)
	defer pieceBuffers.put(old)
	defer reply.drop()
	var outline *delta.Outline
	if !f.base.exhausted.Load() && f.askDelta(ctx, nil, reply) {
		outline = new(delta.Outline)
		if _, err := outline.UnmarshalMsg(*reply.frames); err != nil {
			outline = nil
		}
	}
	*old = f.base.appendRows(ctx, *old, f.turn, outline, 2*int(f.Bytes))
	if len(*old) == 0 {
		return false
	}
	plan, err := delta.NewPlan(f.format, *outline, f.Bytes, *old)
	if err != nil {
		return false
	}
	answer := pieceBuffers.get(0)
	defer pieceBuffers.put(answer)
	if !plan.Complete() && !f.askForRows(ctx, plan, reply, answer) {
		return false
	}
	f.makeRoom()
	*f.data, err = plan.AppendPiece(*f.data, *answer)
	// A checksum alone could miss a wrong row of the earlier copy.
	if ok = err == nil && f.digest != "" && f.finish(); !ok {
		f.restart()
	}
	return ok
}

// askForRows puts the decoded answer to a plan's question into answer, if it is worth asking. reply is room to work in.
func (f *fetch) askForRows(ctx context.Context, plan *delta.Plan, reply *packed, answer *[]byte) bool {
	question, worthwhile := plan.Question()
	if !worthwhile {
		return false
	}
	body, err := question.MarshalMsg(nil)
	if err != nil || !f.askDelta(ctx, body, reply) {
		return false
	}
	frames := piece.Frames(*reply.frames)
	if frames.PlainLen() > plan.MaxAnswerBytes(f.Bytes) {
		return false
	}
	*answer, err = frameCodec.AppendText(*answer, frames, frames.PlainLen(), f.columns)
	return err == nil
}

// askDelta puts into reply the piece's outline, or the answer to a question. It reports whether there is one.
func (f *fetch) askDelta(ctx context.Context, question []byte, reply *packed) bool {
	reply.drop()
	request := func(ctx context.Context, n *node) *http.Request {
		req := f.client.request(ctx, n, &call{
			method: http.MethodPost, path: *f.path.Load(), query: f.query(0), body: question,
		})
		req.Header["Content-Type"] = binaryType
		req.Header.Set(piece.AcceptColumnsHeader, reply.progress().String())
		return req
	}
	receive := func(answer http.Header, body *watchedBody) error {
		tag, err := piece.ParseTag(answer.Get(piece.ColumnsHeader))
		if err == nil && tag.Bytes <= delta.MaxMessageBytes {
			return reply.receive(tag, body)
		}
		reply.drop() // an empty reply has no tag
		return nil
	}
	retry := f.client.newRetrier()
	retry.failed = f.pace.slowNodes()
	for fruitless := 1; ; fruitless++ {
		n, had := f.pick(&retry), reply.progress().Bytes
		switch fail := f.attempt(ctx, n, &retry, request, receive); {
		case fail == nil:
			return reply.frames != nil
		case linkDropped(ctx, fail) && (f.crowdedOut || reply.progress().Bytes > had):
			fruitless = 0
		case fruitless == maxDeltaAttempts, reply.restarts >= maxColumnRestarts, fail.foreign, fail.code != "" && !fail.transient:
			return false // a node of release 0.1, or a proxy that allows no POST, also ends up here
		case errors.Is(fail.err, errMoved), errors.Is(fail.err, errStalled), fruitless < maxDeltaAttempts-1 && linkDropped(ctx, fail):
		case retry.next(ctx, n, fail) != nil:
			return false
		}
	}
}
