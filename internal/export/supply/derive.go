package supply

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/sorted"
	"github.com/quarrytide/tidemark/internal/export/standing"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// keptMeasurements bounds the answers that a node remembers. Most are a few hundred bytes. They
// serve a node that takes over a measurement, lists of pieces, and later exports of the same slice.
const keptMeasurements = 32 << 10

var errSurplus = errors.New("there are more rows than their totals say")

// measurementID is everything that an answer to a request to measure depends on.
type measurementID struct {
	ts     base.Timestamp
	recipe base.RecipeID
	from   base.Key
}

// FurtherBytes is how much of a recipe's rows an answer may have, and still go on to a further section.
// A small slice has a few kilobytes in each, which take far less time than a request does.
const FurtherBytes = 2 << 20

// furtherTime is how long an answer may have taken, and still wait for a further section to be sorted. That is mostly quicker than another request, which would list all further sections again.
const furtherTime = 500 * time.Millisecond

// indexedRanks is how many ranks earlier a slice is measured from an index. All slices together then take about as long as the fold that they share, so it is as early as that.
const indexedRanks = 10

var errNotSorted = errors.New("the section has yet to be sorted")

// derive answers a request for a recipe's rows in some sections. It appends them to b as stored rows, or else measures them.
func (s *Supplier) derive(ctx context.Context, req piece.Request, b *piece.Buffer) (piece.Result, error) {
	var at desk // which is kept from batch to batch, since a small slice's turns are far shorter than its waits
	defer at.leave()
	began := time.Now()
	res, err := s.deriveIn(ctx, req, &at, true, b)
	for errors.Is(err, standing.ErrGone) { // its rows now make other batches
		b.Rows = b.Rows[:0]
		at.leave()
		res, err = s.deriveIn(ctx, req, &at, true, b)
	}
	for last, measured := res, int64(0); err == nil && last.End == req.Span.End && len(res.Further) < len(req.Further); {
		measured += piece.TextBytes(last.Measured)
		if measured+int64(len(b.Rows)) > FurtherBytes {
			break
		}
		had := len(b.Rows)
		req.Span = req.Further[len(res.Further)]
		req.From = req.Span.Start
		last, _ = s.deriveIn(ctx, req, &at, false, b)
		if last.End == "" && time.Since(began) < furtherTime {
			b.Rows = b.Rows[:had]
			at.leave()
			last, _ = s.deriveIn(ctx, req, &at, true, b)
		}
		if last.End == req.Span.End {
			res.Further = append(res.Further, piece.Further{RowSize: len(b.Rows) - had, Measured: last.Measured})
		} else {
			b.Rows = b.Rows[:had] // the asker gets any error when it asks again
		}
	}
	res.RowSum = piece.IndexSum(0, b.Rows)
	return res, err
}

// deriveIn is [Supplier.derive] for a part of one section.
func (s *Supplier) deriveIn(ctx context.Context, req piece.Request, at *desk, maySort bool, b *piece.Buffer) (res piece.Result, err error) {
	id := measurementID{req.TS, req.Recipe, req.From}
	if known, ok := s.measurements.Get(id); ok && req.Measure {
		return known, nil
	}
	listing, giveUp := context.WithCancel(ctx)
	defer giveUp()
	if !maySort {
		giveUp() // it holds a slot, so it takes only a list of pieces that is known
	}
	recipe, batches, err := s.batchesOf(listing, req)
	if err != nil {
		return res, err
	}
	unsorted := func(b batch) bool { return !s.cache.Has(b.id(req.TS, recipe).request()) }
	if slices.ContainsFunc(batches, unsorted) {
		if !maySort {
			return res, errNotSorted
		}
		s.sortAhead(ctx, req)
	}
	if req.Measure && !slices.ContainsFunc(batches, func(b batch) bool { return !b.isIndexed(recipe) }) {
		ctx = wait.WithRank(ctx, max(wait.RankIn(ctx), indexedRanks)-indexedRanks)
	}
	table, measuring := recipe.Table(), s.pacer.NewMeter(pace.Measuring)
	var to taker
	to.row = func(row schema.Row) error {
		b.Rows = append(binary.AppendUvarint(b.Rows, uint64(len(row))), row...)
		if int64(len(b.Rows)) > req.MaxRowBytes() {
			return errSurplus
		}
		return nil
	}
	to.expect = func(bytes int) { b.Rows = withRoom(b.Rows, bytes) }
	if req.Measure {
		add := func(of *schema.Table, row schema.Row, totals base.Totals) {
			res.Measured = layout.AddRow(res.Measured, totals, func() base.Key { return base.RowKey(req.From.Table(), of.AppendKey(nil, row)) })
		}
		to.expect = func(int) {}
		to.measured = func(stub schema.Row, totals base.Totals) { add(recipe.Source(), stub, totals) }
		to.row = func(row schema.Row) error {
			totals := table.Measure(row)
			add(table, row, totals)
			return measuring.Add(ctx, int(totals.In[base.NDJSON].Bytes))
		}
	}
	res.End = req.Span.End
	for _, batch := range batches {
		if res.Msgsize() > meta.PageBytes {
			res.End = batch.Span.Start
			break
		}
		at.giveWay(ctx)
		if err := s.filterBatch(ctx, req, recipe, batch, at, to); err != nil {
			return piece.Result{}, err
		}
	}
	if req.Measure {
		s.measurements.Add(id, res)
	}
	return res, measuring.Finish(ctx)
}

// batch is consecutive pieces of a table, which are sorted together.
type batch struct {
	base.Extent
	section    *layout.Tiling
	first, end int // its pieces in that

	onto      *standing.File // if not nil, the sorted batch has only the rows that this lacks
	stretches []stretch      // take the place of its pieces and totals, for a recipe of changes
}

func (b batch) id(ts base.Timestamp, recipe *Recipe) sortedID {
	id := sortedID{ts: ts, span: b.Span, order: recipe.orderName}
	if b.onto != nil {
		id.onto = b.onto.Name
	}
	return id
}

// isIndexed reports whether the standing copy has the totals of a recipe's rows, apart from those that have changed.
func (b batch) isIndexed(recipe *Recipe) bool {
	return b.onto != nil && slices.Contains(b.onto.Projections, recipe.projection)
}

func (b batch) pieces(yield func(base.Extent) bool) {
	for i := b.first; i < b.end; i++ {
		if p := b.section.Extent(i); p.Totals.Rows > 0 && !yield(p) {
			return
		}
	}
}

// numbers bounds the places in the batch of the rows in a span.
func (b batch) numbers(span base.Span) (first, end int64) {
	if b.stretches != nil {
		return 0, math.MaxInt64
	}
	for p := range b.pieces {
		if p.Span.End <= span.Start {
			first += p.Totals.Rows
		}
		if p.Span.Start < span.End {
			end += p.Totals.Rows
		}
	}
	return first, end
}

// batchesOf returns the batches that a request's rows are in. They leave out the pieces in which its
// recipe selects no key. Otherwise they depend only on the section and the standing copy, so that different recipes share them.
func (s *Supplier) batchesOf(ctx context.Context, req piece.Request) (_ *Recipe, wanted []batch, _ error) {
	recipe, sections, err := s.recipeAt(ctx, req.TS, req.From.Table(), req.Recipe)
	if err != nil {
		return nil, nil, err
	}
	defer pace.Waiting(ctx)()
	section := sections.Extent(sections.Holding(req.From))
	pieces, err := s.piecesToSort(ctx, req, recipe, later, section)
	if err != nil {
		return nil, nil, err
	}
	if recipe.since != 0 {
		wanted, err = s.changedBatches(ctx, req, recipe, section.Span, pieces)
		return recipe, wanted, err
	}
	var current batch
	var end int64
	finish := func() {
		if current.Span.Overlaps(req.Rest()) {
			wanted = append(wanted, current)
		}
		current = batch{}
	}
	files := s.standing.Overlapping(recipe.kind, section.Span)
	for i := range pieces.Len() {
		p := pieces.Extent(i)
		if p.Totals.Rows == 0 {
			continue
		}
		has, onto := recipe.mayHave(p), fileWith(files, req.TS, p)
		if onto != current.onto {
			finish()
		}
		if has {
			if current.section == nil {
				current.Span, current.section, current.first, current.onto = p.Span, pieces, i, onto
			}
			current.Span.End, current.end = p.Span.End, i+1
			current.Totals.Add(p.Totals)
		}
		start := end
		end += sorted.Weight(p.Totals)
		full := end/sorted.BatchBytes != start/sorted.BatchBytes
		if onto != nil { // a file is one batch, unless its keys have gained many rows
			full = sorted.Weight(current.Totals) > sorted.Weight(onto.Totals)+sorted.BatchBytes
		}
		if !has || full {
			finish()
		}
	}
	finish()
	return recipe, wanted, nil
}
