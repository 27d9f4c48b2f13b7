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

// For the changes between two instants, a sorted batch holds each [render.Version] that only one of them sees, in place of rows.
// So all slices share it, and each finds a row that has entered or left it under its own values.

// changedBatches is [Supplier.batchesOf] for a recipe of changes, given the section's pieces at the later instant.
func (s *Supplier) changedBatches(ctx context.Context, req piece.Request, recipe *Recipe, section base.Span, pieces *layout.Tiling) ([]batch, error) {
	_, sections, err := s.recipeAt(ctx, recipe.since, req.From.Table(), recipe.ID)
	if err != nil {
		return nil, err
	}
	var stretches []stretch
	added := int64(recipe.tables[later].Places().Width() - recipe.tables[earlier].Places().Width())
	for i := sections.Holding(section.Start); i < sections.Len() && sections.Extent(i).Span.Start < section.End; i++ {
		before, err := s.piecesToSort(ctx, req, recipe, earlier, sections.Extent(i))
		if err != nil {
			return nil, err
		}
		stretches = append(stretches, stretchesOf(overlap(section, sections.Extent(i).Span), [2]*layout.Tiling{before, pieces}, added)...)
	}
	return slices.DeleteFunc(batchesOfStretches(recipe, stretches), func(b batch) bool { return !b.Span.Overlaps(req.Rest()) }), nil
}

// checkedColumns returns the columns, at one instant, by whose totals a stretch is checked. It reports whether
// those are the ones that the write path has counted. After a change of columns they are the ones that both instants have.
func (r *Recipe) checkedColumns(st *stretch, instant int) (_ *schema.Selection, counted bool, _ error) {
	var both schema.Slice
	counted = st.isCountedAt(r.Source().Revision())
	if !counted {
		was, now := r.tables[earlier], r.tables[later]
		for i, c := range now.Definition().Columns {
			if j, ok := was.Column(c.Name); ok && was.Place(j) == now.Place(i) {
				both.Columns = append(both.Columns, c.Name)
			}
		}
	}
	columns, err := r.tables[instant].Select(both)
	return columns, counted, err
}

// total finds the totals of a batch's stretches, if it has any. It may have to sort a piece, so the caller must hold no lane.
func (s *Supplier) total(ctx context.Context, ts base.Timestamp, recipe *Recipe, from batch) (err error) {
	for i := range from.stretches {
		st := &from.stretches[i]
		for instant, ts := range [...]base.Timestamp{earlier: recipe.since, later: ts} {
			if st.totals[instant], err = s.totalsAt(ctx, ts, recipe, st, instant); err != nil {
				return err
			}
		}
	}
	return nil
}

// totalsAt returns a stretch's totals at one instant. Those that the write path lacks, as for a part of a piece, come from
// a sorted batch that holds the piece. That is made and checked once, however many parts the piece has been cut into since.
func (s *Supplier) totalsAt(ctx context.Context, ts base.Timestamp, recipe *Recipe, st *stretch, instant int) (sum base.Totals, _ error) {
	columns, counted, err := recipe.checkedColumns(st, instant)
	if err != nil {
		return sum, err
	}
	add := func(row schema.Row) error {
		sum.Add(columns.Table().Measure(row))
		return nil
	}
	var at desk
	defer at.leave()
	for _, p := range st.pieces[instant] {
		part := overlap(p.Span, st.span)
		if counted && part == p.Span {
			sum.Add(p.Totals)
			continue
		}
		req := piece.Request{TS: ts, Span: part, From: part.Start}
		if err := s.filterBatch(ctx, req, newRecipe("", part.Start.Table(), columns, 0), p, &at, taker{expect: func(int) {}, row: add}); err != nil {
			return sum, err
		}
	}
	return sum, nil
}

// scanVersions yields a stretch's versions from the ranges that now hold its keys. It returns what those make of the totals at the earlier instant.
func (s *Supplier) scanVersions(ctx context.Context, ts base.Timestamp, recipe *Recipe, st stretch, round int, yield func(schema.Row) error) (base.Totals, error) {
	columns, counted, err := recipe.checkedColumns(&st, later)
	if err != nil {
		return base.Totals{}, err
	}
	sum, want := st.totals[earlier], st.totals[later]
	req := piece.Request{
		TS: ts, Since: recipe.since, Gain: want.Rows - sum.Rows, Span: st.span, From: st.span.Start, Stored: true, Format: base.CSV, Round: round,
		Unconverted: !counted,
		Want:        piece.Tally{Rows: want.Rows, Size: base.Size{Bytes: sum.In[base.CSV].Bytes + want.In[base.CSV].Bytes}},
	}
	filter := columns.NewFilter()
	count := func(row schema.Row) error {
		v := render.Version(row)
		if totals := columns.Table().Measure(filter.Project(v.Row())); v.IsLater() {
			sum.Add(totals)
		} else {
			sum.Sub(totals)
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
	return sum, nil
}

// changeMerger turns the versions that a slice selects, in their order, into its changes.
type changeMerger struct {
	filter *schema.Filter
	yield  func(schema.Row) error

	was         schema.Row // an earlier version, whose key may yet come again
	wasKey, key []byte
	change      schema.Row
}

// add takes the next version, which must stay valid until the next call.
func (n *changeMerger) add(row schema.Row) error {
	v := render.Version(row)
	n.key = n.filter.Source().AppendKey(n.key[:0], v.Row())
	if !bytes.Equal(n.key, n.wasKey) {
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
func (n *changeMerger) finishKey(now schema.Row) error {
	n.change, n.was = n.filter.AppendChange(n.change[:0], n.was, now), nil
	if len(n.change) == 0 {
		return nil
	}
	return n.yield(n.change)
}
