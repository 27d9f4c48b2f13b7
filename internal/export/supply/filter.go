package supply

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/sorted"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/format/schema"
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

// filterBatch yields, in key order, the rows that a recipe makes of a batch, as far as a request asks for them.
// First it says about how long they will be. It works at a desk, which the caller leaves.
func (s *Supplier) filterBatch(ctx context.Context, req piece.Request, recipe *Recipe, from batch, at *desk, expect func(bytes int), yield func(schema.Row) error) error {
	if err := s.loadBins(ctx, req, recipe, from, at); err != nil {
		return err
	}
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
	if err := at.reader.Read(at.bins.Frames, keep, project); err != nil {
		return err
	}
	return errors.Join(changes.finishKey(nil), filtering.Finish(ctx))
}

// loadBins puts on a desk those bins of a sorted batch that may have a request's rows. It sorts the batch if the cache lacks it.
func (s *Supplier) loadBins(ctx context.Context, req piece.Request, recipe *Recipe, from batch, at *desk) error {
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
		return bins, s.seat(ctx, at, bins.Len())
	}
	for made := false; !made; {
		found, err := s.cache.Select(ctx, id.request(), known.Tag, &at.bins, pick)
		switch unpacked := at.bins.Frames.PlainLen(); {
		case err != nil || found && s.suits(at, unpacked):
			return err
		case found:
			err = s.seat(ctx, at, unpacked)
		default:
			at.leave()
			err = s.sort(ctx, req.TS, recipe, from, func(whole *piece.Buffer) { // which the cache may have no room for
				if s.seat(ctx, at, whole.Frames.PlainLen()) != nil {
					return
				}
				chosen := sorted.ReadDirectory(whole.Index).Find(spans, first, end)
				made, at.bins.Frames = true, piece.SpareBins.Grow(nil, chosen.Len())
				for _, bins := range chosen {
					at.bins.Frames = append(at.bins.Frames, whole.Frames[bins.Start:bins.End]...)
				}
			})
		}
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return err
		}
	}
	return nil
}
