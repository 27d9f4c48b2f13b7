package supply

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/sorted"
	"github.com/quarrytide/tidemark/internal/export/standing"
	"github.com/quarrytide/tidemark/internal/format/patch"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// A node remembers so many directories of sorted batches, of up to so many bytes, or one part in directoryPart of its longest file. A small slice's own rows in a sorted batch are often shorter than its directory.
const keptDirectories, keptDirectoryBytes, directoryPart = 1024, 128 << 10, 512

// sortedID names a sorted batch.
type sortedID struct {
	ts    base.Timestamp
	span  base.Span
	order string
	onto  string // the name of a file of the standing copy, if it is folded onto one
}

func (id sortedID) request() piece.Request {
	return piece.Request{TS: id.ts, Span: id.span, SortedBy: id.order + id.onto}
}

// taker takes a recipe's rows in key order.
type taker struct {
	expect func(bytes int) // is first told about how long a batch's rows will be
	row    func(schema.Row) error
	// measured, unless it is nil, takes the place of row where the standing copy has a row's totals. The stub has the key of the recipe's source.
	measured func(stub schema.Row, totals base.Totals)
}

// filterBatch hands on the rows that a recipe makes of a batch, as far as a request asks for them. It works at a desk, which the caller leaves.
func (s *Supplier) filterBatch(ctx context.Context, req piece.Request, recipe *Recipe, from batch, at *desk, to taker) error {
	fold, err := s.loadBins(ctx, req, recipe, from, at)
	if err != nil {
		return err
	}
	filter, filtering, asked := recipe.NewFilter(), s.pacer.NewMeter(pace.Filtering), req.Rest()
	changes := changeMerger{filter: filter, yield: to.row}
	own := sorted.Bins{Frames: at.bins.Frames, Passes: filter.Passes, BySortKey: recipe.bySortKey, Yield: changes.add}
	if recipe.since == 0 {
		own.Yield = func(row schema.Row) error { return to.row(filter.Project(row)) }
	}
	if overlap(asked, from.Span) != from.Span {
		own.Compare = placeIn(asked, recipe.Source())
	}
	inherited := own
	inherited.Frames = nil
	if from.onto != nil {
		query := standing.Query{SortKeys: recipe.sortKeys, Entries: to.measured != nil && from.isIndexed(recipe)}
		query.From, query.To = fold.Bounds(from.numbers(asked))
		if query.Entries {
			inherited = entriesLike(own, slices.Index(from.onto.Projections, recipe.projection), to)
		} else if from.onto.Columns {
			inherited.Columns = recipe.standingRows
		}
		if inherited.Frames, err = s.standingBins(ctx, from.onto, query); err != nil {
			return err
		}
		defer piece.SpareBins.Put(inherited.Frames)
	}
	length, err := at.reader.Load(own, inherited, fold, func(bytes int) error { return filtering.Add(ctx, bytes) })
	if err != nil {
		return err
	}
	to.expect(length)
	if err := at.reader.Merge(own, inherited, fold); err != nil {
		return err
	}
	return errors.Join(changes.finishKey(nil), filtering.Finish(ctx))
}

// placeIn returns a [sorted.Bins.Compare] for a span.
func placeIn(span base.Span, table *schema.Table) func(schema.Row) int {
	key := []byte(base.RowKey(span.Start.Table(), nil))
	return func(row schema.Row) int {
		key = table.AppendKey(key[:piece.TableKeyLen], row)
		switch {
		case string(key) < string(span.Start):
			return -1
		case string(key) < string(span.End):
			return 0
		}
		return 1
	}
}

// entriesLike returns how to read an index, so that it gives the totals of the rows that would have been read otherwise.
func entriesLike(rows sorted.Bins, projection int, to taker) sorted.Bins {
	entries := sorted.Bins{BySortKey: rows.BySortKey}
	entries.Passes = func(entry schema.Row) bool { return rows.Passes(standing.Entry(entry).Stub()) }
	if rows.Compare != nil {
		entries.Compare = func(entry schema.Row) int { return rows.Compare(standing.Entry(entry).Stub()) }
	}
	entries.Yield = func(entry schema.Row) error {
		to.measured(standing.Entry(entry).Cut(projection))
		return nil
	}
	return entries
}

// loadBins puts on a desk those bins of a sorted batch that may have a request's rows, and returns its fold. It sorts the batch if the cache lacks it.
func (s *Supplier) loadBins(ctx context.Context, req piece.Request, recipe *Recipe, from batch, at *desk) (sorted.Fold, error) {
	spans := recipe.sortKeys
	if recipe.order == nil {
		for _, keys := range recipe.within(overlap(req.Rest(), from.Span)) {
			spans = append(spans, overlap(keys, req.Rest()))
		}
	}
	first, end := from.numbers(req.Rest())
	id := from.id(req.TS, recipe)
	known, _ := s.directories.Get(id)
	pick := func(directory []byte) (patch.Layout, error) {
		if directory != nil {
			known = sorted.ReadDirectory(directory)
			if int64(len(directory)) <= max(keptDirectoryBytes, s.fileSizes.bytes/directoryPart) {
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
			return known.Fold, err
		case found:
			err = s.seat(ctx, at, unpacked)
		default:
			at.leave()
			err = s.sort(ctx, req.TS, recipe, from, func(whole *piece.Buffer) { // which the cache may have no room for
				if s.seat(ctx, at, whole.Frames.PlainLen()) != nil {
					return
				}
				known = sorted.ReadDirectory(slices.Clone(whole.Index))
				chosen := known.Find(spans, first, end)
				made, at.bins.Frames = true, piece.SpareBins.Grow(nil, chosen.Len())
				for _, bins := range chosen {
					at.bins.Frames = append(at.bins.Frames, whole.Frames[bins.Start:bins.End]...)
				}
			})
		}
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return sorted.Fold{}, err
		}
	}
	return known.Fold, nil
}
