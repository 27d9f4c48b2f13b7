package export

import (
	"context"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/supply"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// measuringCalls bounds the requests that one measurement has under way.
	measuringCalls = 32
	// measuredAhead bounds the sections that it has asked about, from the first that has no answer yet.
	measuredAhead = 1024
)

// measure asks the sections' homes for a recipe's runs, and reports the sections that those make.
func (s *Service) measure(ctx context.Context, m *preparing) error {
	recipe, sources, err := s.supplier.Sources(ctx, m.TS, m.Recipe, base.TableSpan(m.Table))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		asked []int
		runs  [][]piece.Run
		err   error
	}
	answers, sections := make(chan answer, measuringCalls), layout.JoinSections(recipe.Keys)
	homes := s.supplier.SectionHomes(m.TS)
	plan := measuringPlan{sections: len(sources), homeOf: func(i int) base.NodeID { return homes.Of(sources[i].Span).ID }}
	for plan.done < len(sources) {
		for _, asked := range plan.requests() {
			a, ctx, some := answer{asked: asked}, wait.WithRank(ctx, plan.rank()), make([]piece.Request, len(asked))
			for i := range asked {
				some[i] = sources[asked[i]]
			}
			contain.Go(func() error {
				return s.persist(ctx, m, func(round int) (err error) {
					a.runs, err = s.supplier.Measure(ctx, round, some...)
					return err
				})
			}, func(err error) {
				a.err = err
				answers <- a
			})
		}
		a := <-answers
		if a.err != nil {
			return a.err
		}
		homes = s.supplier.SectionHomes(m.TS)
		plan.note(a.asked, a.runs, sections.Add)
		m.noteDone(plan.answered, len(sources))
	}
	result := &meta.Measurement{TS: m.TS, Recipe: m.Recipe, Sections: sections.Extents()}
	return s.persist(ctx, m, func(int) error { return s.source.ReportMeasurement(ctx, result) })
}

// measuringPlan decides which sections a measurement asks about, given by their numbers. A request has as many of one home's sections as are
// likely to fit in an answer. So a small slice has one request at each home, and a large one has a request for each of many sections.
type measuringPlan struct {
	sections int
	homeOf   func(section int) base.NodeID

	done     int           // sections whose runs have been handed on
	open     []openSection // those that follow
	calls    int           // under way
	answered int
	bytes    int64 // in all answers
	last     int64 // in each section of the last answer
}

type openSection struct {
	home            base.NodeID // zero until it is looked up
	asked, answered bool
	runs            []piece.Run
}

// rank goes by the length that the answers so far suggest.
func (p *measuringPlan) rank() wait.Rank {
	return wait.RankOf(p.bytes / int64(max(p.answered, 1)) * int64(p.sections))
}

// requests returns those that are now to be made.
func (p *measuringPlan) requests() (all [][]int) {
	if len(p.open) <= measuredAhead/2 { // in long steps, so that the new sections can share requests
		p.open = append(p.open, make([]openSection, min(measuredAhead, p.sections-p.done)-len(p.open))...)
	}
	fit := int(min(1+supply.FurtherBytes/max(p.last, 1), supply.SectionsAtOnce))
	filling := map[base.NodeID]int{} // a home's request that has room
	for i := 0; i < len(p.open) && (p.calls < measuringCalls || len(filling) > 0); i++ {
		if p.open[i].asked {
			continue
		}
		if p.open[i].home == 0 {
			p.open[i].home = p.homeOf(p.done + i)
		}
		home := p.open[i].home
		request, found := filling[home]
		if !found && p.calls == measuringCalls {
			continue
		} else if !found {
			request, all, p.calls = len(all), append(all, nil), p.calls+1
		}
		p.open[i].asked, filling[home], all[request] = true, request, append(all[request], p.done+i)
		if len(all[request]) == fit {
			delete(filling, home)
		}
	}
	return all
}

// note takes the runs of the first few sections of a request. It hands on, in order, those that no longer wait for another's.
func (p *measuringPlan) note(asked []int, runs [][]piece.Run, take func([]piece.Run)) {
	var bytes int64
	home := p.open[asked[0]-p.done].home
	if p.homeOf(asked[0]) != home { // so the others may have moved too
		home = 0
	}
	for i, section := range asked {
		p.open[section-p.done] = openSection{home: home}
		if i < len(runs) {
			p.open[section-p.done] = openSection{asked: true, answered: true, runs: runs[i]}
			bytes += piece.TextBytes(runs[i])
		}
	}
	p.calls, p.answered, p.bytes, p.last = p.calls-1, p.answered+len(runs), p.bytes+bytes, bytes/int64(len(runs))
	ready := 0
	for ; ready < len(p.open) && p.open[ready].answered; ready++ {
		take(p.open[ready].runs)
	}
	p.done, p.open = p.done+ready, slices.Delete(p.open, 0, ready)
}
