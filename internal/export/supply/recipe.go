package supply

import (
	"context"
	"errors"
	"fmt"
	"sort"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/standing"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Recipe is a [meta.Recipe] that is ready for use. It never changes.
type Recipe struct {
	*schema.Selection
	ID base.RecipeID
	// Keys runs from the first key that it may select to the end of the table.
	Keys base.Span

	since        base.Timestamp   // of the earlier instant, if it makes changes
	keys         []base.Span      // outside which it selects nothing
	tables       [2]*schema.Table // at the two instants of changes
	order        schema.Order
	bySortKey    bool // it tests only that order's columns
	orderName    string
	kind         standing.Kind       // of the standing copy that can serve it, if any
	projection   schema.Projection   // by which an index of that copy can measure it, if any
	standingRows *columns.RowDecoder // of that copy's rows
	sortKeys     []base.Span         // the same in that order, if there is one
}

var errNoRecipe = errors.New("no active export has that slice")

// Recipe returns the recipe of a measured export that is active or preparing in v.
func (s *Supplier) Recipe(v *meta.View, id base.RecipeID) (*Recipe, error) {
	if r, ok := s.recipes.Load(id); ok {
		return r.(*Recipe), nil
	}
	e := v.FindServed(func(e *meta.Export) bool { return e.RecipeID() == id })
	if e == nil {
		return nil, errNoRecipe
	}
	selection, err := e.Recipe.Select(v.SchemaAt(e.TS, e.Table))
	if err != nil {
		return nil, err
	}
	r := newRecipe(id, e.Table, selection, e.Since.TS)
	r.tables = [...]*schema.Table{earlier: v.SchemaAt(e.Since.TS, e.Table), later: r.Source()}
	s.recipes.Store(id, r)
	return r, nil
}

func newRecipe(id base.RecipeID, table base.TableID, selection *schema.Selection, since base.Timestamp) *Recipe {
	r := &Recipe{Selection: selection, ID: id, Keys: base.TableSpan(table), since: since, keys: selection.KeySpans(table)}
	r.order, r.sortKeys = selection.Order()
	if len(r.keys) > 0 {
		r.Keys.Start = r.keys[0].Start
	}
	r.bySortKey = r.order != nil && since == 0 && r.GoesBy(r.order)
	r.orderName = fmt.Sprint(r.order, since)
	if r.order != nil && since == 0 {
		r.kind = standing.Kind{Table: table, Revision: r.Source().Revision(), Order: standing.OrderName(r.order)}
		r.standingRows = columns.NewRowDecoder(r.Source())
		if r.TestsOnly(r.order) {
			r.projection = r.Projection()
		}
	}
	return r
}

// recipeAt returns a request's recipe, and the sections of its table. It refreshes the node's view if that is behind the asker's.
func (s *Supplier) recipeAt(ctx context.Context, ts base.Timestamp, table base.TableID, id base.RecipeID) (r *Recipe, _ *layout.Tiling, _ error) {
	defer pace.Waiting(ctx)()
	v, err := s.source.View()
	if err == nil {
		r, err = s.Recipe(v, id)
	}
	if err != nil || !v.IsReady(ts, table) {
		if v, err = s.source.Refresh(ctx); err != nil {
			return nil, nil, err
		}
		if r, err = s.Recipe(v, id); err != nil || !v.IsReady(ts, table) {
			return nil, nil, errNoRecipe
		}
	}
	sections, err := s.sectionsIn(ctx, v, ts, table)
	return r, sections, err
}

// sectionsIn returns the sections of a table at an instant that is ready in v.
func (s *Supplier) sectionsIn(ctx context.Context, v *meta.View, ts base.Timestamp, table base.TableID) (*layout.Tiling, error) {
	return s.layouts.Sections(ctx, layout.Instant{TS: ts, Table: table}, base.Extent{Span: base.TableSpan(table), Totals: v.Pinned(ts, table).Totals})
}

// within returns the recipe's spans of keys that overlap a span.
func (r *Recipe) within(span base.Span) []base.Span {
	from := sort.Search(len(r.keys), func(i int) bool { return r.keys[i].End > span.Start })
	to := sort.Search(len(r.keys), func(i int) bool { return r.keys[i].Start >= span.End })
	return r.keys[from:max(from, to)]
}

// mayHave reports whether an extent of the table may hold rows that the recipe selects, or may have lost some.
func (r *Recipe) mayHave(e base.Extent) bool {
	return (e.Totals.Rows > 0 || r.since != 0) && len(r.within(e.Span)) > 0
}

// Sources returns, in order, a request for each of the table's sections that a recipe's rows in a span are taken from.
func (s *Supplier) Sources(ctx context.Context, ts base.Timestamp, id base.RecipeID, span base.Span) (r *Recipe, requests []piece.Request, _ error) {
	r, sections, err := s.recipeAt(ctx, ts, span.Start.Table(), id)
	if err != nil {
		return nil, nil, err
	}
	for i := sections.Holding(span.Start); i < sections.Len() && sections.Extent(i).Span.Start < span.End; i++ {
		if section := sections.Extent(i); r.mayHave(section) {
			requests = append(requests, piece.Request{TS: ts, Recipe: id, Span: section.Span, From: section.Span.Start})
		}
	}
	return r, requests, nil
}

func overlap(a, b base.Span) base.Span {
	return base.Span{Start: max(a.Start, b.Start), End: min(a.End, b.End)}
}
