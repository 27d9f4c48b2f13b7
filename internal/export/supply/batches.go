package supply

import (
	"context"
	"math"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/sorted"
	"github.com/quarrytide/tidemark/internal/export/standing"
)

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
	all := s.sharedBatches(req.TS, recipe, section.Span, pieces)
	first := slices.IndexFunc(all, func(b batch) bool { return b.Span.Overlaps(req.Rest()) })
	if first < 0 {
		return recipe, nil, nil
	}
	end := first
	for end < len(all) && all[end].Span.Overlaps(req.Rest()) {
		end++
	}
	return recipe, all[first:end:end], nil
}

// keptBatchings bounds the sections whose batches a node remembers.
const keptBatchings = 4096

// batchingID names the batches of a section, for the recipes that may select any of its keys.
type batchingID struct {
	ts      base.Timestamp
	section base.Key
	kind    standing.Kind
}

// batching is those batches, with what they were made from.
type batching struct {
	pieces  *layout.Tiling
	files   []*standing.File
	batches []batch
}

// sharedBatches returns all batches of a section, which the caller must not change. Hundreds of slices ask for the same.
func (s *Supplier) sharedBatches(ts base.Timestamp, recipe *Recipe, section base.Span, pieces *layout.Tiling) []batch {
	files := s.standing.Overlapping(recipe.kind, section)
	if keys := recipe.within(section); len(keys) != 1 || overlap(keys[0], section) != section {
		return joinPieces(ts, recipe, pieces, files)
	}
	id := batchingID{ts, section.Start, recipe.kind}
	known, ok := s.batchings.Get(id)
	if !ok || known.pieces != pieces || !slices.Equal(known.files, files) {
		known = &batching{pieces, files, joinPieces(ts, recipe, pieces, files)}
		s.batchings.Add(id, known)
	}
	return known.batches
}

// joinPieces joins the pieces in which a recipe may select keys.
func joinPieces(ts base.Timestamp, recipe *Recipe, pieces *layout.Tiling, files []*standing.File) (all []batch) {
	var current batch
	var end int64
	finish := func() {
		if current.section != nil {
			all = append(all, current)
		}
		current = batch{}
	}
	for i := range pieces.Len() {
		p := pieces.Extent(i)
		if p.Totals.Rows == 0 {
			continue
		}
		has, onto := recipe.mayHave(p), fileWith(files, ts, p)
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
	return all
}
