package supply

import (
	"context"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// sectionsSortedAhead is enough sections to keep a node's cores at work, and most voters if they stand in for an observer.
const sectionsSortedAhead = 8

// sortingSections has the sections that a node is sorting ahead.
type sortingSections struct {
	mu  sync.Mutex
	all map[sortedID]bool
}

// begin reports false if the section is being sorted already.
func (s *sortingSections) begin(id sortedID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	begun := s.all[id]
	s.all[id] = true
	return !begun
}

func (s *sortingSections) end(id sortedID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.all, id)
}

func (s *sortingSections) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.all)
}

// sortAhead is for a request that has found a batch unsorted. It starts sorting that section and the node's next ones, as far as the cache has room.
// So the pace of sorting does not depend on how many requests wait for it. Whoever reads a batch learns of any failure.
func (s *Supplier) sortAhead(ctx context.Context, req piece.Request) {
	recipe, sections, err := s.recipeAt(ctx, req.TS, req.From.Table(), req.Recipe)
	if err != nil || s.cache.TooSmall() {
		return
	}
	room, first, homes := s.cache.Limit()/roomToMakeAhead, sections.Holding(req.From), s.SectionHomes(req.TS)
	for i, begun := first, 0; i < sections.Len() && begun < sectionsSortedAhead; i++ {
		section := sections.Extent(i)
		if i > first && (!recipe.mayHave(section) || homes.Of(section.Span).ID != s.source.Self()) {
			continue
		}
		room -= section.Totals.In[base.CSV].Bytes
		if room >= 0 {
			s.startSorting(ctx, req.TS, recipe, section.Span)
			begun++
			continue
		}
		if i == first {
			s.startSorting(ctx, req.TS, recipe, req.Rest())
		}
		return
	}
}

// startSorting sorts a recipe's batches in some keys of one section, for as long as an export needs them.
func (s *Supplier) startSorting(ctx context.Context, ts base.Timestamp, recipe *Recipe, span base.Span) {
	id, req := sortedID{ts: ts, span: span, order: recipe.orderName}, piece.Request{TS: ts, Recipe: recipe.ID, Span: span, From: span.Start}
	if !s.sortingAhead.begin(id) {
		return
	}
	contain.Go(func() error {
		defer s.sortingAhead.end(id)
		ctx, end := s.detach(pace.Apart(ctx), req)
		defer end()
		_, batches, err := s.batchesOf(ctx, req)
		if err != nil {
			return err
		}
		share := func() int { return max(2, 2*s.sorting.most/s.sortingAhead.count()) }
		sort := func(ctx context.Context, from batch) (done struct{}, _ error) {
			return done, s.sort(ctx, ts, recipe, from, func(*piece.Buffer) {})
		}
		return pace.InOrder(ctx, batches, share, sort, func(struct{}) error { return nil })
	}, s.logPanic)
}
