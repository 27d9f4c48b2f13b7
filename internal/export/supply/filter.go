package supply

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/sorted"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

// A node remembers so many directories of sorted batches, of up to so many bytes. A small slice's own rows in a sorted batch are often shorter than its directory.
const keptDirectories, keptDirectoryBytes = 1024, 32 << 10

// sortedID names a sorted batch.
type sortedID struct {
	ts    base.Timestamp
	span  base.Span
	order string
}

func (id sortedID) request() piece.Request {
	return piece.Request{TS: id.ts, Span: id.span, SortedBy: id.order}
}

var spareReaders memory.Shelf[sorted.Reader]

// filterBatch yields, in key order, the rows that a recipe makes of a batch, as far as a request asks for them.
// First it says about how long they will be. It may take a core, which the caller leaves.
func (s *Supplier) filterBatch(ctx context.Context, req piece.Request, recipe *Recipe, from batch, core *place, expect func(bytes int), yield func(schema.Row) error) error {
	b := new(piece.Buffer)
	defer func() { piece.SpareBins.Put(b.Frames) }()
	if err := s.loadBins(ctx, req, recipe, from, core, b); err != nil {
		return err
	}
	reader := spareReaders.Get()
	defer spareReaders.Put(reader)
	filter, filtering, asked := recipe.NewFilter(), s.pacer.NewMeter(pace.Filtering), req.Rest()
	key, all := []byte(base.RowKey(req.From.Table(), nil)), overlap(asked, from.Span) == from.Span
	length := 0
	keep := func(row schema.Row) (bool, error) {
		kept := filter.Passes(row)
		if kept && !all {
			key = recipe.Source().AppendKey(key[:piece.TableKeyLen], row)
			kept = string(asked.Start) <= string(key) && string(key) < string(asked.End)
		}
		if kept {
			length += len(row) + binary.MaxVarintLen16
		}
		return kept, filtering.Add(ctx, len(row))
	}
	changes := changeMerger{filter: filter, yield: yield}
	project := func(row schema.Row) error {
		if length > 0 {
			expect(length)
			length = 0
		}
		if recipe.since != 0 {
			return changes.add(row)
		}
		return yield(filter.Project(row))
	}
	if err := reader.Read(b.Frames, keep, project); err != nil {
		return err
	}
	return errors.Join(changes.finishKey(nil), filtering.Finish(ctx))
}

// Filtering up to briefBytes of bins takes about a millisecond, if they unpack to no more than briefRowBytes.
// It goes on without a core after briefWait, since scans that wait for a slow disk may hold them all.
const briefBytes, briefRowBytes, briefWait = 64 << 10, 256 << 10, time.Second

// awaitCore waits for a core on which to filter some bins.
func (s *Supplier) awaitCore(ctx context.Context, core *place, bins patch.Layout) error {
	var length int64
	for _, some := range bins {
		length += some.End - some.Start
	}
	if length > briefBytes || core.lane != nil {
		return core.enter(ctx, s.renderer.Cores())
	}
	brief, cancel := context.WithTimeout(ctx, briefWait)
	defer cancel()
	_ = core.enter(brief, s.renderer.Cores()) // it fails only because a context has ended
	return context.Cause(ctx)
}

// loadBins puts into b those bins of a sorted batch that may have a request's rows. It sorts the batch if the cache lacks it.
func (s *Supplier) loadBins(ctx context.Context, req piece.Request, recipe *Recipe, from batch, core *place, b *piece.Buffer) error {
	spans := recipe.sortKeys
	if recipe.order == nil {
		for _, keys := range recipe.within(overlap(req.Rest(), from.Span)) {
			spans = append(spans, overlap(keys, req.Rest()))
		}
	}
	first, end := from.numbers(req.Rest())
	id := sortedID{req.TS, from.Span, recipe.orderName}
	known, _ := s.directories.Get(id)
	pick := func(directory []byte) (patch.Layout, error) {
		if directory != nil {
			if known = sorted.ReadDirectory(directory); len(directory) <= keptDirectoryBytes {
				s.directories.Add(id, known)
			}
		}
		bins := known.Find(spans, first, end)
		return bins, s.awaitCore(ctx, core, bins)
	}
	for made := false; !made; {
		if found, err := s.cache.Select(ctx, id.request(), known.Tag, b, pick); err != nil || found && b.Frames.PlainLen() <= briefRowBytes {
			return err
		} else if found {
			break
		}
		core.leave()
		err := s.sort(ctx, req.TS, recipe, from, func(whole *piece.Buffer) { // which the cache may have no room for
			if core.enter(ctx, s.renderer.Cores()) != nil { // only the cores bound these copies
				return
			}
			made, b.Frames = true, piece.SpareBins.Grow(b.Frames[:0], 0)
			for _, bins := range sorted.ReadDirectory(whole.Index).Find(spans, first, end) {
				b.Frames = append(b.Frames, whole.Frames[bins.Start:bins.End]...)
			}
		})
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return err
		}
	}
	return core.enter(ctx, s.renderer.Cores())
}
