package supply

import (
	"context"
	"errors"
	"fmt"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/render"
	"github.com/quarrytide/tidemark/internal/export/sorted"
	"github.com/quarrytide/tidemark/internal/export/standing"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/memory"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// sortingLanes bound the batches that are being sorted, and so their memory. Those that wait for another node's rows do not keep the others from the cores.
type sortingLanes struct {
	own, fetched *wait.Line
	most         int         // places in either
	gathering    piece.Lanes // for the long pieces that are being put together from sorted batches
}

// A node with few cores has so many lanes for its own rows beyond its slots, and so many for voters, which each send slowly.
const spareLanes, fetchingLanes = 3, 12

// A lane takes up to 45 MB, and a node with ample memory has at most mostLanes. What does not shrink with the memory takes as much as lostLanes would.
const mostLanes, lostLanes = 42, 4

// newSortingLanes allows more batches than there are slots. While some are being written, others then wait for a core, which would else go to work of a later rank.
func newSortingLanes(scale memory.Scale) sortingLanes {
	slots := render.Slots(scale)
	own, fetched := slots+max(slots/3, min(slots, spareLanes)), max(slots, int64(scale.Count(fetchingLanes)))
	room := scale.Less(mostLanes, lostLanes)
	own, fetched = min(own, room), min(fetched, room)
	return sortingLanes{wait.NewLine(own), wait.NewLine(fetched), int(max(own, fetched)), piece.NewLanes(scale.Less(mostGathering, lostGathering), 0, 1)}
}

// sharingSlices is about how many slices one sort serves. So it has the rank of that part of its table.
const sharingSlices = 1024

// place is a slot in at most one lane.
type place struct {
	lane     *wait.Line
	giveBack func()
}

func (p *place) enter(ctx context.Context, lane *wait.Line) (err error) {
	if p.lane == lane {
		return nil
	}
	p.leave()
	defer pace.Waiting(ctx)()
	if p.giveBack, err = lane.Enter(ctx); err == nil {
		p.lane = lane
	}
	return err
}

func (p *place) leave() {
	if p.lane != nil {
		p.giveBack()
		p.lane = nil
	}
}

// outranked reports whether work of an earlier rank waits for the slot.
func (p *place) outranked(ctx context.Context) bool { return p.lane != nil && p.lane.Outranked(ctx) }

// sorter is the memory for sorting one batch, which is more than a piece's.
type sorter struct {
	sorted.Builder
	made     piece.Buffer
	standing standing.Room
}

var spareSorters memory.Shelf[sorter]

// sort puts a sorted batch into the cache, unless someone else does so first. If it sorts the batch, it shows the result to made.
func (s *Supplier) sort(ctx context.Context, ts base.Timestamp, recipe *Recipe, from batch, made func(*piece.Buffer)) error {
	id := from.id(ts, recipe)
	fill := func(ctx context.Context, whole piece.Request, _ *piece.Buffer) (*piece.Contents, error) {
		if v, err := s.source.View(); err == nil && recipe.order != nil && v.IsReady(ts, from.Span.Start.Table()) {
			ctx = wait.WithRank(ctx, wait.RankOf(v.Pinned(ts, from.Span.Start.Table()).Totals.In[base.NDJSON].Bytes/sharingSlices))
		}
		if from.onto != nil && from.onto.Log() != nil {
			ctx = wait.WithRank(ctx, indexedRank(wait.RankIn(ctx)))
		}
		if err := s.total(ctx, ts, recipe, from); err != nil {
			return nil, err
		}
		var slot place
		defer slot.leave()
		lane := s.sorting.fetched
		if from.onto != nil || s.replicasFor(piece.Request{From: from.Span.Start})[0].ID == s.source.Self() {
			lane = s.sorting.own
		}
		if err := slot.enter(ctx, lane); err != nil {
			return nil, err
		}
		room := spareSorters.Get()
		defer spareSorters.Put(room)
		b := &room.made
		b.Frames, b.Index = b.Frames[:0], b.Index[:0]
		if err := s.sortBatch(ctx, ts, recipe, from, lane == s.sorting.own, room); err != nil {
			return nil, err
		}
		s.cache.Add(ctx, whole, piece.Result{Holds: piece.PlainContents(ts, b.Frames.PlainLen())}, b, nil)
		made(b)
		if lane == s.sorting.fetched {
			s.notePlaces(id, from)
		}
		return nil, nil
	}
	_, err := s.cache.FillInTurn(ctx, s.detached(fill), id.request(), new(piece.Buffer))
	return err
}

// sortBatch makes a batch in room, sorted in a recipe's order. If the rows are the node's own, it keeps one core throughout.
func (s *Supplier) sortBatch(ctx context.Context, ts base.Timestamp, recipe *Recipe, from batch, own bool, room *sorter) error {
	builder := &room.Builder
	builder.Reset()
	if from.onto == nil {
		builder.Expect(from.Totals.Rows, from.Totals.In[base.CSV].Bytes)
	}
	table, sorting := recipe.Source(), s.pacer.NewMeter(pace.Sorting)
	key := []byte(base.RowKey(from.Span.Start.Table(), nil))
	add := func(row schema.Row) error {
		if recipe.order == nil {
			key = table.AppendKey(key[:piece.TableKeyLen], row)
		} else {
			key = table.AppendSortKey(key[:0], recipe.order, row)
		}
		builder.Add(key, row)
		return sorting.Add(ctx, len(row))
	}
	// checked repeats a scan until its rows match their totals.
	checked := func(span base.Span, scan func(round int) (got, want piece.Tally, _ error)) (mismatch error) {
		had := builder.Len()
		for round := range scanRounds {
			got, want, err := scan(round)
			if err != nil || got == want {
				return err
			}
			builder.Truncate(had)
			mismatch = s.checkRows(ts, span, got, want)
		}
		return mismatch
	}
	var core place
	defer core.leave()
	takeCore := func() error {
		if core.outranked(ctx) {
			core.leave()
		}
		return core.enter(ctx, s.renderer.Cores())
	}
	scanHere := func(ctx context.Context, req piece.Request, yield func(base.Timestamp, schema.Row) error) (piece.Result, error) {
		if err := takeCore(); err != nil {
			return piece.Result{}, err
		}
		return contain.Value(func() (piece.Result, error) { return s.renderer.EachRow(ctx, table, req, yield) })
	}
	rowsHere := func(ctx context.Context, req piece.Request, yield func(schema.Row) error) (piece.Result, error) {
		return scanHere(ctx, req, func(_ base.Timestamp, row schema.Row) error { return yield(row) })
	}
	folder := &folder{Supplier: s, onto: from.onto, table: table, builder: builder, add: add, scan: scanHere, takeCore: takeCore}
	if err := folder.open(ts, from.Span, &room.standing); err != nil {
		return err
	}
	for p := range from.pieces {
		if folded, err := folder.fold(ctx, storedRequest(ts, p, 0)); err != nil {
			return err
		} else if folded {
			continue
		}
		err := checked(p.Span, func(round int) (got, want piece.Tally, err error) {
			req, had := storedRequest(ts, p, round), builder.Len()
			if own && round == 0 && from.onto == nil {
				if got, err = scanStored(ctx, rowsHere, table, req, add); err == nil {
					return got, req.Want, nil
				}
				s.logPanic(err)
				builder.Truncate(had)
			}
			core.leave()
			got, err = scanStored(ctx, s.fetchStored, table, req, add)
			return got, req.Want, err
		})
		if err != nil {
			return err
		}
	}
	for _, st := range from.stretches {
		err := checked(st.span, func(round int) (got, want piece.Tally, err error) {
			sum, err := s.scanVersions(ctx, ts, recipe, st, round, add)
			return asCSV(sum), asCSV(st.totals[later]), err
		})
		if err != nil {
			return err
		}
	}
	if err := core.enter(ctx, s.renderer.Cores()); err != nil {
		return err
	}
	packing := s.pacer.NewMeter(pace.Packing)
	if err := builder.Finish(&room.made, func(bytes int) error { return packing.Add(ctx, bytes) }); err != nil {
		return err
	}
	return errors.Join(sorting.Finish(ctx), packing.Finish(ctx))
}

func asCSV(t base.Totals) piece.Tally { return piece.Tally{Rows: t.Rows, Size: t.In[base.CSV]} }

func storedRequest(ts base.Timestamp, p base.Extent, round int) piece.Request {
	return piece.Request{TS: ts, Span: p.Span, From: p.Span.Start, Stored: true, Want: asCSV(p.Totals), Format: base.CSV, Round: round, Revision: p.Revision}
}

// checkRows fails, and logs that, unless some rows have matched their totals.
func (s *Supplier) checkRows(ts base.Timestamp, span base.Span, got, want piece.Tally) error {
	if got == want {
		return nil
	}
	s.metrics.Mismatches.Inc()
	s.log.Error("a scanned piece does not match its totals", "ts", ts, "start", fmt.Sprintf("%x", span.Start), "got", got, "want", want)
	return fmt.Errorf("the rows from key %x do not match their totals", span.Start)
}

// tallying returns a function that adds a row to sum, and yields it.
func tallying(table *schema.Table, f base.Format, sum *piece.Tally, yield func(schema.Row) error) func(schema.Row) error {
	var line []byte
	return func(row schema.Row) error {
		line = table.AppendLine(line[:0], f, row)
		sum.Add(piece.Tally{Rows: 1, Size: base.Size{Bytes: int64(len(line)), Checksum: schema.Checksum(line)}})
		return yield(row)
	}
}

// rangeScan yields the stored rows of the first range that a request is for.
type rangeScan func(ctx context.Context, req piece.Request, yield func(schema.Row) error) (piece.Result, error)

// scanStored yields a piece's rows from the ranges that now hold its keys, and returns their totals.
func scanStored(ctx context.Context, scan rangeScan, table *schema.Table, req piece.Request, yield func(schema.Row) error) (piece.Tally, error) {
	req.Unconverted = req.Revision != table.Revision()
	if !req.Unconverted {
		yield = tallying(table, req.Format, &req.Done, yield)
	}
	for req.Unfinished() {
		part, err := scan(ctx, req, yield)
		if err != nil {
			return piece.Tally{}, err
		}
		req.From = part.End
		if req.Unconverted {
			req.Done.Add(part.Tally)
		}
	}
	return req.Done, nil
}

// fetchStored yields what the range that holds req.From answers to a request for stored rows. It holds a core while it yields.
func (s *Supplier) fetchStored(ctx context.Context, req piece.Request, yield func(schema.Row) error) (piece.Result, error) {
	b := new(piece.Buffer)
	defer b.Recycle()
	part, _, err := s.renderAnywhere(ctx, req, b)
	var core place
	defer core.leave()
	if err == nil {
		err = core.enter(ctx, s.renderer.Cores())
	}
	if err != nil {
		return part, err
	}
	return part, render.EachStored(b.Rows, yield)
}
