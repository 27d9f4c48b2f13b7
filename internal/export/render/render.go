// Package render turns a replica's rows into a piece's frames and index, or into edits of an earlier rendering.
// It runs on the node that has the replica, and keeps nothing between requests.
package render

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/metrics"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/memory"
	"github.com/quarrytide/tidemark/internal/system/threads"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// BlockBytes is how much text makes a block. Smaller ones compress worse, but a changed row spoils less.
const BlockBytes = 32 << 10

// giveWayBytes is how much text is made between two calls of [pace.Pacer.GiveWay], which takes about 50 µs.
const giveWayBytes = 8 << 10

// A piece's frames are mostly shorter than its text by more than usualShrinking, and an entry of its index is mostly shorter than usualEntryBytes.
const usualShrinking, usualEntryBytes = 4, 40

// errSurplus stops a scan that could otherwise fill any amount of memory.
var errSurplus = errors.New("the replica holds more bytes than its totals say")

// Renderer renders pieces from a node's replicas. It is safe for concurrent use.
type Renderer struct {
	source       Source
	codec        *piece.Codec
	pacer        *pace.Pacer
	metrics      *metrics.Set
	cores, brief *wait.Line
	log          *slog.Logger
	spoil        func(appendBlock) appendBlock // is set only by tests
}

// New returns a renderer that scans on all processors but one, which is left for requests and for observers to catch up.
func New(source Source, codec *piece.Codec, pacer *pace.Pacer, metrics *metrics.Set, scale memory.Scale, log *slog.Logger) *Renderer {
	cores := wait.NewLine(Slots(scale))
	return &Renderer{source: source, codec: codec, pacer: pacer, metrics: metrics, cores: cores, brief: cores.Widened(1), log: log}
}

// mostSlots bounds the pieces that a node with many cores works on at once. Each takes up to 35 MB as columns.
// What a node needs at rest does not shrink with its memory, and takes as much as lostSlots would.
const mostSlots, lostSlots = 32, 2

// Slots returns how many pieces a node scans at once, or compares at once.
func Slots(scale memory.Scale) int64 {
	return min(int64(max(1, threads.Cores()-1)), scale.Less(mostSlots, lostSlots))
}

// Render scans this node's replica, and appends to b the rows from req.From up to the piece's end
// or the range's. If it can, it answers with edits to the offer instead, or the list that it asks for.
// Otherwise it leaves the rows as they are stored, if the request says so.
// It never waits for a client or a peer while it holds a scan slot.
func (n *Renderer) Render(ctx context.Context, req piece.Request, b *piece.Buffer) (piece.Result, error) {
	table, err := n.tableOf(ctx, req)
	if err != nil {
		return piece.Result{}, err
	}
	if offer := &req.Offer; offer.TS != 0 {
		err := n.source.Scan(req.TS, req.Span, func(rows Rows) error {
			if rows.Span() == req.Span {
				offer.Written, offer.Known = rows.Written(offer.TS)
			}
			return nil
		})
		if err != nil {
			return piece.Result{}, err
		}
		switch {
		case offer.Known && len(offer.Written) == 0:
			return piece.Result{End: req.Span.End, Tally: offer.Tally, Edited: true}, nil
		case offer.List && !quickToLookUp(offer):
			return piece.Result{}, nil
		}
	}
	if req.From != req.Span.Start && req.Since == 0 { // a piece may span thousands of ranges that have none of its rows, and those need not queue
		var vacant piece.Result
		err := n.source.Scan(req.TS, req.Rest(), func(rows Rows) error {
			if rows.Vacant() {
				vacant.End = rows.Span().End
			}
			return nil
		})
		if err != nil || vacant.End != "" {
			return vacant, err
		}
	}
	return n.inSlot(ctx, n.cores, func() (res piece.Result, err error) {
		r := n.newJob(table, req, b)
		err = n.source.Scan(req.TS, req.Rest(), func(rows Rows) (err error) {
			res, err = withColumns(table, req, rows, func(rows Rows) (piece.Result, error) { return r.run(ctx, rows) })
			return err
		})
		return res, err
	})
}

// Cores returns the line for the node's slots, in which all long work on rows must wait.
func (n *Renderer) Cores() *wait.Line { return n.cores }

// briefBytes is how much of some rows can be filtered or rendered in a few milliseconds, and in little memory.
const briefBytes = 1 << 20

// LineFor returns the line for work that scans nothing, on so many bytes of rows. Brief work has one more slot, since scans that wait for a slow disk may hold all the others.
func (n *Renderer) LineFor(bytes int64) *wait.Line {
	if bytes <= briefBytes {
		return n.brief
	}
	return n.cores
}

// inSlot calls render once a slot is free.
func (n *Renderer) inSlot(ctx context.Context, line *wait.Line, render func() (piece.Result, error)) (piece.Result, error) {
	resume := pace.Waiting(ctx)
	leave, err := line.Enter(ctx)
	resume()
	if err != nil {
		return piece.Result{}, err
	}
	defer leave()
	res, err := render()
	if errors.Is(err, errSurplus) {
		n.metrics.Mismatches.Inc()
	}
	return res, err
}

// job turns rows into frames and their index, for one request.
type job struct {
	*Renderer
	table *schema.Table
	req   piece.Request
	out   *piece.Buffer

	rows    Rows
	prefix  base.Key // that the index leaves out of keys
	key     []byte   // the last row's
	unpaced int      // bytes that have been searched for changes

	done       piece.Tally // of the rows so far
	text       []byte      // the text of the rows that have not been compressed yet
	compressed int64       // bytes
	hasher     digest.TextHasher
}

func (n *Renderer) newJob(table *schema.Table, req piece.Request, out *piece.Buffer) *job {
	return &job{Renderer: n, table: table, req: req, out: out}
}

func (r *job) run(ctx context.Context, rows Rows) (res piece.Result, err error) {
	defer r.borrowText()()
	r.rows, r.prefix, r.key = rows, r.req.Span.Prefix(), []byte(base.RowKey(r.req.Span.Start.Table(), nil))
	switch {
	case r.req.Divide:
		return r.divide(ctx)
	case r.req.Since != 0:
		return r.versionsSince(ctx)
	case r.req.Offer.List:
		return r.list(ctx)
	}
	rewind := r.out.Mark()
	if r.req.Offer.TS != 0 && rows.Span() == r.req.Span {
		if res, err = r.edit(ctx, r.changes); !errors.Is(err, errAfresh) {
			return r.finish(res, rows.Span().End), err
		}
	}
	rewind()
	if r.req.Stored {
		return r.copyRows(ctx)
	}
	r.takeSpares()
	err = r.renderAfresh(ctx)
	return r.finish(piece.Result{}, rows.Span().End), err
}

// takeSpares gives a new buffer memory of about the length that the piece will need. Spares are kept by their length, so a long one would be made anew for each short piece.
func (r *job) takeSpares() {
	if r.out.Frames == nil {
		r.out.Frames = piece.SpareFrames.Grow(nil, min(r.req.Want.Size.Bytes, piece.MaxBytes)/usualShrinking)
	}
	if r.out.Index == nil {
		r.out.Index = piece.SpareIndexes.Grow(nil, min(r.req.Want.Rows*usualEntryBytes, piece.MaxBytes))
	}
}

// renderAfresh adds all of the rows, and forgets any that the job has counted.
func (r *job) renderAfresh(ctx context.Context) error {
	forget := func() { r.done, r.text, r.compressed, r.hasher = piece.Tally{}, r.text[:0], 0, digest.TextHasher{} }
	asText := func() error {
		forget()
		return r.render(ctx, r.rows.Span(), BlockBytes)
	}
	if !r.req.Columns {
		return asText()
	}
	forget()
	return r.packOr(func(encoder *columns.Encoder) error { return r.renderColumns(ctx, r.rows.Span(), encoder) }, asText)
}

// Patch answers a request on a node that has no rows but the changes that a replica has listed.
// It reports false, and leaves b as it was, if the piece has to be rendered afresh.
func (n *Renderer) Patch(ctx context.Context, req piece.Request, changes []piece.Change, b *piece.Buffer) (_ piece.Result, ok bool, err error) {
	r, rewind := n.newJob(nil, req, b), b.Mark()
	defer r.borrowText()()
	res, err := r.edit(ctx, func(context.Context, *indexCursor) ([]piece.Change, error) { return changes, nil })
	if errors.Is(err, errAfresh) {
		rewind()
		return piece.Result{}, false, nil
	}
	return r.finish(res, req.Span.End), true, err
}

// spareText is memory for the text of a block. It keeps none that a very long row has stretched.
var spareText = sync.Pool{New: func() any { return new(make([]byte, 0, 2*BlockBytes)) }}

func (r *job) borrowText() (giveBack func()) {
	scratch := spareText.Get().(*[]byte)
	r.text = (*scratch)[:0]
	return func() {
		if cap(r.text) <= 8*BlockBytes {
			*scratch = r.text
		}
		spareText.Put(scratch)
	}
}

func (r *job) finish(res piece.Result, end base.Key) piece.Result {
	res.End, res.Tally, res.Holds = end, r.done, piece.PlainContents(r.req.TS, r.compressed)
	if !res.Edited {
		res.Holds.TextHash = r.hasher.Sum(r.done.Size.Checksum)
	}
	return res
}

// render adds the rows of a span as text. A block ends with the row that takes it to cutAt bytes.
func (r *job) render(ctx context.Context, span base.Span, cutAt int) error {
	err := r.scan(ctx, span, r.done.Rows, func(_ base.Timestamp, row schema.Row) error {
		r.addRow(row)
		if len(r.text) < cutAt {
			return nil
		}
		return r.endBlock(ctx)
	})
	if err != nil || len(r.text) == 0 {
		return err
	}
	return r.endBlock(ctx)
}

func (r *job) addRow(row schema.Row) {
	start := len(r.text)
	r.text = r.table.AppendLine(r.text, r.req.Format, row)
	r.noteRow(r.keyOf(row), r.text[start:])
}

// noteRow adds a row to the index and the totals.
func (r *job) noteRow(key, text []byte) {
	size := base.Size{Bytes: int64(len(text)), Checksum: digest.RowChecksum(r.req.Format, text)}
	r.out.Index = appendEntry(r.out.Index, key, text, size)
	r.done.Add(piece.Tally{Rows: 1, Size: size})
	if r.done.Size.Bytes%giveWayBytes < size.Bytes {
		r.pacer.GiveWay()
	}
}

// keyOf returns a row's key as the index has it. It is valid until the next call.
func (r *job) keyOf(row schema.Row) []byte {
	r.key = r.table.AppendKey(r.key[:piece.TableKeyLen], row)
	return r.key[len(r.prefix):]
}

func (r *job) endBlock(ctx context.Context) error {
	if r.done.Size.Bytes > r.req.Want.Size.Bytes {
		return errSurplus
	}
	r.hasher.Add(r.text)
	start := len(r.out.Frames)
	err := r.compress(ctx, r.text)
	r.out.Index, r.text = markBlockEnd(r.out.Index, len(r.out.Frames)-start), r.text[:0]
	return err
}

func (r *job) compress(ctx context.Context, plain []byte) error {
	for slice := range slices.Chunk(plain, piece.SliceBytes) {
		r.out.Frames, r.compressed = r.codec.AppendFrame(r.out.Frames, slice), r.compressed+int64(len(slice))
		if err := r.pacer.Wait(ctx, pace.Rendering, len(slice)); err != nil {
			return err
		}
	}
	return nil
}

func (n *Renderer) tableOf(ctx context.Context, req piece.Request) (*schema.Table, error) {
	id := req.Span.Start.Table()
	v, err := n.source.View()
	if err != nil || v.TableByID(id) == nil || v.Ceiling <= req.TS {
		if v, err = n.source.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	if table := v.SchemaAt(req.TS, id); table != nil {
		return table, nil
	}
	return nil, fmt.Errorf("table %d has been deleted", id)
}
