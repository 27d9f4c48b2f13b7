package supply

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/standing"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// keptMeasurements bounds the answers that a node remembers. Most take about two hundred bytes. They
// serve a node that takes over a measurement, lists of pieces, and later exports of the same slice.
const keptMeasurements = 96 << 10

var errSurplus = errors.New("there are more rows than their totals say")

// measurementID is everything that an answer to a request to measure depends on.
type measurementID struct {
	ts     base.Timestamp
	recipe base.RecipeID
	from   base.Key
}

// measurement is that answer.
type measurement struct {
	runs []piece.Run
	end  base.Key
}

// FurtherBytes is how much of a recipe's rows an answer may have, and still go on to a further section.
// A small slice has a few kilobytes in each, which take far less time than a request does.
const FurtherBytes = 2 << 20

// furtherTime is how long an answer may have taken, and still wait for a further section to be sorted. That is mostly quicker than another request, which would list all further sections again.
const furtherTime = 500 * time.Millisecond

// indexedRanks is how many ranks earlier a slice is measured from an index. All slices together then take about as long as the fold that they share, which is as much earlier than a sort.
const indexedRanks = 10

func indexedRank(rank wait.Rank) wait.Rank { return max(rank, indexedRanks) - indexedRanks }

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
			if s.isFitFor(ctx, req) { // the asker may have listed the sections of another home, which has failed or is slow
				last, _ = s.deriveIn(ctx, req, &at, true, b)
			}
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
		return piece.Result{Measured: known.runs, End: known.end}, nil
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
		ctx = wait.WithRank(ctx, indexedRank(wait.RankIn(ctx)))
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
		s.measurements.Add(id, measurement{res.Measured, res.End})
	}
	return res, measuring.Finish(ctx)
}
