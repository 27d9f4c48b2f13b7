package supply

import (
	"bytes"
	"context"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/render"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// For the changes between two instants, a sorted copy holds each [render.Version] that only one of them sees, in place of rows.
// So all slices share it, and each finds a row that has entered or left it under its own values.

// changedBatches is [Supplier.batchesOf] for a recipe of changes, given the section's pieces at the later instant.
func (s *Supplier) changedBatches(ctx context.Context, req piece.Request, recipe *Recipe, section base.Span, pieces *layout.Tiling) ([]batch, error) {
	at := layout.Instant{TS: recipe.since, Table: req.From.Table()}
	_, sections, err := s.recipeAt(ctx, at.TS, at.Table, recipe.ID)
	if err != nil {
		return nil, err
	}
	var stretches []stretch
	for i := sections.Holding(section.Start); i < sections.Len() && sections.Extent(i).Span.Start < section.End; i++ {
		before, err := s.layouts.Pieces(ctx, at, sections.Extent(i))
		if err != nil {
			return nil, err
		}
		stretches = append(stretches, stretchesOf(overlap(section, sections.Extent(i).Span), [2]*layout.Tiling{before, pieces})...)
	}
	return slices.DeleteFunc(batchesOfStretches(recipe, stretches), func(b batch) bool { return !b.Span.Overlaps(req.Rest()) }), nil
}

// total finds the totals of a batch's stretches, if it has any. It may have to sort a piece, so the caller must hold no lane.
func (s *Supplier) total(ctx context.Context, ts base.Timestamp, recipe *Recipe, from batch) error {
	for i := range from.stretches {
		st := &from.stretches[i]
		for instant, ts := range [...]base.Timestamp{recipe.since, ts} {
			st.totals[instant] = base.Totals{}
			for _, p := range st.pieces[instant] {
				part, err := s.totalsWithin(ctx, ts, recipe.tables[instant], p, overlap(p.Span, st.span))
				if err != nil {
					return err
				}
				st.totals[instant].Add(part)
			}
		}
	}
	return nil
}

// totalsWithin returns the totals of a part of a piece. The write path has only those of the whole, so it may read them
// from a sorted copy. That is made once, however many parts the piece has been cut into since.
func (s *Supplier) totalsWithin(ctx context.Context, ts base.Timestamp, table *schema.Table, p batch, part base.Span) (sum base.Totals, _ error) {
	if part == p.Span {
		return p.Totals, nil
	}
	whole, err := table.Select()
	if err != nil {
		return sum, err
	}
	req := piece.Request{TS: ts, Span: part, From: part.Start}
	var core place
	defer core.leave()
	err = s.sift(ctx, req, newRecipe("", part.Start.Table(), whole, 0), p, &core, func(int) {}, func(row schema.Row) error {
		sum.Add(table.Measure(row))
		return nil
	})
	return sum, err
}

// scanVersions yields a stretch's versions from the ranges that now hold its keys. It returns what those make of the totals at the earlier instant.
func (s *Supplier) scanVersions(ctx context.Context, ts base.Timestamp, recipe *Recipe, st stretch, round int, yield func(schema.Row) error) (base.Totals, error) {
	sum, want := st.totals[earlier], st.totals[later]
	req := piece.Request{
		TS: ts, Since: recipe.since, Gain: want.Rows - sum.Rows, Span: st.span, From: st.span.Start, Stored: true, Format: base.CSV, Round: round,
		Unconverted: !st.isCountedAt(recipe.Source().Revision()),
		Want:        piece.Tally{Rows: want.Rows, Size: base.Size{Bytes: sum.In[base.CSV].Bytes + want.In[base.CSV].Bytes}},
	}
	count := func(row schema.Row) error {
		if v := render.Version(row); v.IsLater() {
			sum.Add(recipe.Source().Measure(v.Row()))
		} else {
			sum.Sub(recipe.Source().Measure(v.Row()))
		}
		return yield(row)
	}
	for req.From < req.Span.End {
		part, err := s.fetchStored(ctx, req, count)
		if err != nil {
			return sum, err
		}
		req.From = part.End
		req.Done.Add(part.Tally)
	}
	if req.Unconverted { // only the counts of rows can be compared
		sum.In = want.In
	}
	return sum, nil
}

// netter turns the versions that a slice selects, in their order, into its changes.
type netter struct {
	sieve *schema.Sieve
	yield func(schema.Row) error

	was         schema.Row // an earlier version, whose key may yet come again
	wasKey, key []byte
	change      schema.Row
}

// add takes the next version, which must stay valid until the next call.
func (n *netter) add(row schema.Row) error {
	v := render.Version(row)
	if n.key = n.sieve.Source().AppendKey(n.key[:0], v.Row()); !bytes.Equal(n.key, n.wasKey) {
		if err := n.finishKey(nil); err != nil {
			return err
		}
	}
	if v.IsLater() {
		return n.finishKey(v.Row())
	}
	n.was, n.wasKey, n.key = v.Row(), n.key, n.wasKey
	return nil
}

// finishKey yields a key's change, if it has one. now is nil if the slice has no such row at the later instant.
func (n *netter) finishKey(now schema.Row) error {
	if n.change, n.was = n.sieve.AppendChange(n.change[:0], n.was, now), nil; len(n.change) == 0 {
		return nil
	}
	return n.yield(n.change)
}
