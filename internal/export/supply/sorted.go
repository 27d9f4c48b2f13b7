package supply

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/render"
	"github.com/quarrytide/tidemark/internal/export/sorted"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// lightBytes is the most of a sorted copy that a small slice reads.
const lightBytes = 256 << 10

// A node remembers so many directories of sorted copies, of up to so many bytes. A small slice's own rows in a copy are often shorter than its directory.
const keptDirectories, keptDirectoryBytes = 1024, 32 << 10

// copyID names a sorted copy.
type copyID struct {
	ts    base.Timestamp
	span  base.Span
	order string
}

// lanes bound the work on sorted copies. Each kind has its own, so that a small slice waits neither for scans nor for large slices.
type lanes struct{ sorting, heavy, light *semaphore.Weighted }

func newLanes(slots int64) lanes {
	return lanes{semaphore.NewWeighted(slots), semaphore.NewWeighted(slots), semaphore.NewWeighted(2 * slots)}
}

// place is a slot in at most one lane.
type place struct{ lane *semaphore.Weighted }

func (p *place) enter(ctx context.Context, lane *semaphore.Weighted) error {
	p.leave()
	defer pace.Waiting(ctx)()
	err := lane.Acquire(ctx, 1)
	if err == nil {
		p.lane = lane
	}
	return err
}

func (p *place) leave() {
	if p.lane != nil {
		p.lane.Release(1)
		p.lane = nil
	}
}

var (
	spareBuilders = sync.Pool{New: func() any { return new(sorted.Builder) }}
	spareReaders  = sync.Pool{New: func() any { return new(sorted.Reader) }}
)

// sift yields, in key order, the rows that a recipe makes of a batch, as far as a request asks for them.
// First it says about how long they will be. It sets slow unless it could do so in the light lane.
func (s *Supplier) sift(ctx context.Context, req piece.Request, recipe *Recipe, from batch, slow *bool, expect func(bytes int), yield func(schema.Row) error) error {
	var slot place
	defer slot.leave()
	b := new(piece.Buffer)
	defer func() { piece.SpareFrames.Put(b.Frames) }()
	cached, err := s.loadBins(ctx, req, recipe, from, &slot, b)
	if err != nil {
		return err
	}
	*slow = *slow || !cached || slot.lane != s.lanes.light
	reader := spareReaders.Get().(*sorted.Reader)
	defer spareReaders.Put(reader)
	sieve, sifting, asked := recipe.NewSieve(), s.pacer.NewMeter(pace.Sifting), req.Rest()
	key, all := []byte(base.RowKey(req.From.Table(), nil)), overlap(asked, from.Span) == from.Span
	length := 0
	keep := func(row schema.Row) (bool, error) {
		kept := sieve.Passes(row)
		if kept && !all {
			key = recipe.Source().AppendKey(key[:piece.TableKeyLen], row)
			kept = string(asked.Start) <= string(key) && string(key) < string(asked.End)
		}
		if kept {
			length += len(row) + binary.MaxVarintLen16
		}
		return kept, sifting.Add(ctx, len(row))
	}
	changes := netter{sieve: sieve, yield: yield}
	project := func(row schema.Row) error {
		if length > 0 {
			expect(length)
			length = 0
		}
		if recipe.since != 0 {
			return changes.add(row)
		}
		return yield(sieve.Project(row))
	}
	if err := reader.Read(b.Frames, keep, project); err != nil {
		return err
	}
	return errors.Join(changes.finishKey(nil), sifting.Finish(ctx))
}

// loadBins puts into b those bins of a batch's sorted copy that may have a request's rows, and perhaps others. It reports whether the cache had the copy, and otherwise makes it.
func (s *Supplier) loadBins(ctx context.Context, req piece.Request, recipe *Recipe, from batch, slot *place, b *piece.Buffer) (cached bool, _ error) {
	spans := recipe.sortKeys
	if recipe.order == nil {
		for _, keys := range recipe.within(overlap(req.Rest(), from.Span)) {
			spans = append(spans, overlap(keys, req.Rest()))
		}
	}
	first, end := from.numbers(req.Rest())
	id := copyID{req.TS, from.Span, recipe.orderName}
	known, _ := s.directories.Get(id)
	pick := func(directory []byte) (patch.Layout, error) {
		if known == nil && len(directory) <= keptDirectoryBytes {
			s.directories.Add(id, directory)
		}
		bins := sorted.Find(directory, spans, first, end)
		if bins.Len() > lightBytes {
			return bins, slot.enter(ctx, s.lanes.heavy)
		}
		return bins, slot.enter(ctx, s.lanes.light)
	}
	made := false
	fill := func(ctx context.Context, whole piece.Request, b *piece.Buffer) (*piece.Contents, error) {
		err := s.total(ctx, whole.TS, recipe, from)
		if err == nil {
			err = slot.enter(ctx, s.lanes.sorting)
		}
		if err == nil {
			err = s.sortBatch(ctx, whole.TS, recipe, from, b)
		}
		if made = err == nil; made {
			s.cache.Add(ctx, whole, piece.Result{Holds: piece.PlainContents(whole.TS, b.Frames.PlainLen())}, b, nil)
		}
		return nil, err
	}
	whole := piece.Request{TS: req.TS, Span: from.Span, SortedBy: recipe.orderName}
	for cached = true; !made; cached = false {
		if found, err := s.cache.Select(ctx, whole, known, b, pick); found || err != nil {
			return cached, err
		}
		slot.leave()
		if _, err := s.cache.FillInTurn(ctx, s.lasting(fill), whole, b); err != nil {
			return false, err
		}
	}
	return false, nil
}

// sortBatch appends to b a batch's sorted copy, in a recipe's order.
func (s *Supplier) sortBatch(ctx context.Context, ts base.Timestamp, recipe *Recipe, from batch, b *piece.Buffer) error {
	if s.replicasFor(piece.Request{From: from.Span.Start})[0].ID == s.source.Self() { // otherwise it mostly waits
		defer s.renderer.MakeWay()()
	}
	builder := spareBuilders.Get().(*sorted.Builder)
	defer spareBuilders.Put(builder)
	builder.Reset()
	builder.Expect(from.Totals.Rows, from.Totals.In[base.NDJSON].Bytes)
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
	for p := range from.pieces {
		err := checked(p.Span, func(round int) (got, want piece.Tally, err error) {
			req := storedRequest(ts, p, round)
			got, err = s.scanStored(ctx, table, req, add)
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
	packing := s.pacer.NewMeter(pace.Packing)
	if err := builder.Finish(b, func(bytes int) error { return packing.Add(ctx, bytes) }); err != nil {
		return err
	}
	return errors.Join(sorting.Finish(ctx), packing.Finish(ctx))
}

func asCSV(t base.Totals) piece.Tally { return piece.Tally{Rows: t.Rows, Size: t.In[base.CSV]} }

func storedRequest(ts base.Timestamp, p base.Extent, round int) piece.Request {
	return piece.Request{TS: ts, Span: p.Span, From: p.Span.Start, Stored: true, Want: asCSV(p.Totals), Format: base.CSV, Round: round}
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

// scanStored yields a piece's rows from the ranges that now hold its keys, and returns their totals.
func (s *Supplier) scanStored(ctx context.Context, table *schema.Table, req piece.Request, yield func(schema.Row) error) (piece.Tally, error) {
	count := tallying(table, req.Format, &req.Done, yield)
	for req.Unfinished() {
		part, err := s.fetchStored(ctx, req, count)
		if err != nil {
			return piece.Tally{}, err
		}
		req.From = part.End
	}
	return req.Done, nil
}

// fetchStored yields what the range that holds req.From answers to a request for stored rows.
func (s *Supplier) fetchStored(ctx context.Context, req piece.Request, yield func(schema.Row) error) (piece.Result, error) {
	b := new(piece.Buffer)
	defer b.Recycle()
	part, _, err := s.renderAnywhere(ctx, req, b)
	if err != nil {
		return part, err
	}
	return part, render.EachStored(b.Rows, yield)
}
