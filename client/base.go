package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/delta"
)

// maxDeltaAttempts is how many requests in a row may bring nothing of a reply before the piece is fetched whole.
const maxDeltaAttempts = 5

// leastComparedBytes of text come whole in about the two round trips that comparing adds, on a far link of 20 Mbit/s.
const leastComparedBytes = 8 << 20

// comparingTrips is how many round trips a comparison takes.
const comparingTrips = 3

var binaryType = []string{"application/octet-stream"}

// earlierCopy is [DownloadOptions.Base]. The fetches take their rows from it in turn. It outlasts a renewal of the export.
type earlierCopy struct {
	layout    *delta.Layout
	source    io.Reader
	rows      *delta.Base // nil until the first turn
	exhausted atomic.Bool
	last      chan struct{} // is closed when the last turn that was given out ends
	instant   atomic.Uint64 // that it is thought to be of; zero if none is known, or it has turned out not to be
	race      *race         // nil unless the copy is used only while that is quicker
}

// baseTurn is one fetch's turn to read the earlier copy. It begins when one channel is closed, and the fetch ends it by closing the other.
type baseTurn struct {
	begin <-chan struct{}
	end   chan<- struct{}
}

// newEarlierCopy returns nil if there is none, or it is of no use.
func newEarlierCopy(export Export, opts DownloadOptions) *earlierCopy {
	table := tableOf(export)
	if table == nil || opts.Base == nil || opts.BaseIfQuicker && export.Bytes < leastComparedBytes {
		return nil
	}
	e := &earlierCopy{layout: delta.NewLayout(table, formatOf(export)), source: opts.Base}
	e.instant.Store(uint64(opts.BaseTS))
	if opts.BaseIfQuicker {
		e.race = newRace(export.Bytes - opts.From.Offset)
	}
	return e
}

// restartTurns forgets the turns of fetches that have ended, some of which may not have taken theirs.
func (e *earlierCopy) restartTurns() {
	e.last = make(chan struct{})
	close(e.last)
}

// nextTurn gives out the next turn. It must be called for each piece that is to be compared, in order.
func (e *earlierCopy) nextTurn() *baseTurn {
	before := e.last
	e.last = make(chan struct{})
	return &baseTurn{before, e.last}
}

// appendRows waits for a turn, and appends the rows between a piece's keys. Without an outline it only passes the turn on.
func (e *earlierCopy) appendRows(ctx context.Context, dst []byte, turn *baseTurn, outline *delta.Outline, limit int) []byte {
	select {
	case <-turn.begin:
	case <-ctx.Done(): // a fetch that has failed may never take its turn
	}
	defer close(turn.end)
	if outline == nil || ctx.Err() != nil {
		return dst
	}
	if e.rows == nil {
		e.rows = e.layout.NewBase(e.source)
	}
	dst = e.rows.AppendRows(ctx.Done(), dst, outline.FirstKey, outline.LastKey, limit)
	e.exhausted.Store(e.rows.Exhausted())
	return dst
}

// comparesNext reports whether the next piece is to be compared with an earlier copy.
func (d *download) comparesNext(p Piece) bool {
	compares := d.base != nil && d.goesOnComparing()
	if !compares {
		p.Bytes = 0
	}
	d.compared.Store(p.Bytes)
	return compares
}

func (d *download) goesOnComparing() bool {
	return !d.base.exhausted.Load() && (d.base.race == nil || d.base.race.favoursComparing(d.linkRate(), d.client.nodes.leastRoundTrip()))
}

// comparisonsFor returns how many pieces must be compared at once to fill a link, since each has bytes in flight in only one of its round trips.
// Each also holds its text, so they are no more than a client can get through in that time.
func (d *download) comparisonsFor(rate float64, roundTrip time.Duration) int {
	const textRate = 400e6
	pieceBytes := d.compared.Load()
	if pieceBytes == 0 {
		return 0
	}
	return min(comparingTrips*connectionsFor(rate, roundTrip), int(comparingTrips*roundTrip.Seconds()*textRate/float64(pieceBytes)))
}

// fromBase tries to fill f.data with the verified piece, from the earlier copy and the cells that it lacks.
// Whatever goes wrong, it reports false, and the piece is fetched whole. If the failure persists, that fetch reports it.
func (f *fetch) fromBase(ctx context.Context) (ok bool) {
	reply := new(packed)
	defer reply.drop()
	question, began := delta.OutlineQuestion(), time.Now()
	if instant := f.base.instant.Load(); instant != 0 {
		question = delta.HistoryQuestion(base.Timestamp(instant))
	}
	var outline *delta.Outline
	if f.goesOnComparing() {
		outline = f.askOutline(ctx, question, reply)
	}
	if outline != nil && !outline.FromHistory() && !f.goesOnComparing() { // a whole window may have asked before the race was lost
		outline = nil
	}
	if outline != nil && f.base.race != nil {
		if !outline.FromHistory() { // the wait was only for the piece, which a whole fetch would have had too
			began = time.Now()
		}
		f.base.race.begin(began, f.Bytes, outline.WholeBytes)
		defer func(wholeBytes int) { f.base.race.end(ok, wholeBytes) }(outline.WholeBytes)
	}
	f.makeRoom()
	*f.data = f.base.appendRows(ctx, *f.data, f.turn, outline, delta.MostBaseBytes(int(f.Bytes)))
	if len(*f.data) == 0 || f.finish() {
		return len(*f.data) > 0
	}
	old := f.data
	defer pieceBuffers.put(old)
	f.data = new([]byte)
	if outline.FromHistory() {
		if f.applyChanges(outline, *old) {
			return true
		}
		f.restart()
		f.base.instant.Store(0)
		outline = f.askOutline(ctx, delta.OutlineQuestion(), reply)
	}
	if outline == nil || outline.FromHistory() {
		return false
	}
	plan := f.base.rows.NewPlan(outline, int(f.Bytes), *old)
	defer plan.Release()
	if ok = plan.Worthwhile() && f.follow(ctx, plan, reply) && f.finish(); !ok {
		f.restart()
	}
	return ok
}

// askOutline returns nil if there is none, or the piece's digest did not come with it. A checksum alone could miss a wrong row of the earlier copy.
func (f *fetch) askOutline(ctx context.Context, question []byte, reply *packed) *delta.Outline {
	if !f.askDelta(ctx, question, reply) || f.digest == "" {
		return nil
	}
	outline, err := f.base.layout.ReadOutline(*reply.frames, int(f.Bytes))
	if err != nil {
		return nil
	}
	return outline
}

// applyChanges reports whether what the node has told from its history makes the piece in f.data.
func (f *fetch) applyChanges(changes *delta.Outline, old []byte) bool {
	f.makeRoom()
	f.check = f.newCheck()
	var err error
	*f.data, err = f.base.rows.AppendChanged(*f.data, changes, int(f.Bytes), old, f.check.AddRows)
	return err == nil && f.finish()
}

// follow asks a plan's questions, and makes f.data from the replies. reply is room to work in.
func (f *fetch) follow(ctx context.Context, plan *delta.Plan, reply *packed) bool {
	if !f.askDelta(ctx, plan.MatchQuestion(), reply) || plan.TakeMatches(*reply.frames) != nil {
		return false
	}
	if !plan.Complete() {
		question, worthwhile := plan.CellQuestion()
		if !worthwhile || !f.askDelta(ctx, question, reply) {
			return false
		}
	}
	f.makeRoom()
	f.check = f.newCheck()
	var err error
	*f.data, err = plan.AppendPiece(*f.data, *reply.frames, f.check.AddRows)
	return err == nil
}

// askDelta puts into reply the node's reply to a question. It reports whether there is one.
func (f *fetch) askDelta(ctx context.Context, question []byte, reply *packed) bool {
	reply.drop()
	if len(question) > delta.MaxQuestionBytes {
		return false
	}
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
		if err == nil && tag.Bytes <= delta.MaxReplyBytes {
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
			return false // a node of an earlier release, or a proxy that allows no POST, also ends up here
		case errors.Is(fail.err, errMoved), errors.Is(fail.err, errStalled), fruitless < maxDeltaAttempts-1 && linkDropped(ctx, fail):
		case retry.next(ctx, n, fail) != nil:
			return false
		}
	}
}
