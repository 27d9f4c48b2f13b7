package supply

import (
	"context"
	"errors"
	"os"
	"slices"
	"sort"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/cache"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/render"
	"github.com/quarrytide/tidemark/internal/export/sorted"
	"github.com/quarrytide/tidemark/internal/export/standing"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/memory"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// This file keeps the standing copies up, and fold.go uses them.

const (
	// Between two surveys a node rests for surveyEvery, and for surveyRest times as long as the first one took without its building.
	surveyEvery, surveyRest, maxSurveyRest = 2 * time.Second, 50, 30 * time.Minute
	// sampledRows is how many of each changed segment's rows a survey reads.
	sampledRows = 32
	// One file is built at a time for each so many slots.
	slotsPerBuilder = 3
)

var (
	errSampled = errors.New("the sample is complete")
	errGrown   = errors.New("the keys have too many rows for one file")

	spareBuilders memory.Shelf[standing.Builder]
)

// KeepStanding builds the standing copies that grants call for, and keeps them fresh, until ctx ends.
func (s *Supplier) KeepStanding(ctx context.Context) {
	for rest := surveyEvery; wait.For(ctx, rest) == nil; {
		began := time.Now()
		wanted, err := contain.Value(s.surveyStanding)
		s.logPanic(err)
		rest = surveyEvery + min(surveyRest*time.Since(began), maxSurveyRest)
		var builders errgroup.Group
		builders.SetLimit(int(max(1, s.calls.slots/slotsPerBuilder)))
		for _, w := range wanted {
			builders.Go(func() error {
				s.logPanic(contain.Call(func() error { return s.buildStanding(ctx, w) })) // the next survey sees any failure
				return nil
			})
		}
		_ = builders.Wait()
	}
}

// wantedFile is one that a survey has found to be missing or stale.
type wantedFile struct {
	plan *standing.Plan
	base.Extent
}

// surveyStanding removes the files that must go, and returns those to build.
func (s *Supplier) surveyStanding() (wanted []wantedFile, _ error) {
	v, err := s.source.View()
	observed, known := s.source.Observed()
	if err != nil || !known {
		return nil, err
	}
	slices.SortFunc(observed, func(a, b base.Span) int { return strings.Compare(string(a.Start), string(b.Start)) })
	plans, expired := standing.Plans(v, time.Now()), map[*standing.File]bool{}
	for _, plan := range plans {
		for _, span := range observedIn(observed, base.TableSpan(plan.Kind.Table)) {
			survey := s.surveyRange(plan, span)
			for _, f := range survey.Expired {
				expired[f] = true
			}
			for i := 0; i < len(survey.Wanted) && !plan.Dormant; i++ {
				wanted = append(wanted, wantedFile{plan, survey.Wanted[i]})
			}
		}
	}
	s.standing.Retain(func(f *standing.File) bool {
		planned := slices.ContainsFunc(plans, func(p *standing.Plan) bool { return p.Kind == f.Kind })
		return planned && !expired[f] && len(observedIn(observed, f.Span)) > 0
	})
	return wanted, nil
}

// observedIn returns those of some spans, which are in order, that overlap another.
func observedIn(observed []base.Span, span base.Span) []base.Span {
	first := sort.Search(len(observed), func(i int) bool { return observed[i].End > span.Start })
	end := sort.Search(len(observed), func(i int) bool { return observed[i].Start >= span.End })
	return observed[first:max(first, end)]
}

func (s *Supplier) surveyRange(plan *standing.Plan, span base.Span) (survey standing.Survey) {
	files := s.standing.Overlapping(plan.Kind, span)
	err := s.renderer.Current(plan.Table, span.Start, func(segments []base.Extent, rows render.Rows) error {
		survey = plan.Survey(segments, files, time.Now(), func(segment base.Span, after base.Timestamp) (seen, later int64) {
			_ = rows.Scan(segment, nil, func(version base.Timestamp, _ schema.Row) error { // a short sample only has a file built early
				if version > after {
					later++
				}
				seen++
				if seen == sampledRows {
					return errSampled
				}
				return nil
			})
			s.pacer.GiveWay()
			return seen, later
		})
		return nil
	})
	if err != nil { // nothing shows that the files are up to date
		return plan.Survey(nil, files, time.Now(), nil)
	}
	return survey
}

// mayBuild reports whether a table's files may be replaced now. That would have its slices' instants folded again, and beside live traffic it would take any export's share of the pace.
func (s *Supplier) mayBuild(kind standing.Kind) bool {
	v, err := s.source.View()
	disturbed := func(e *meta.Export) bool { return e.Table == kind.Table && e.Recipe != nil || s.pacer.Limited() }
	return err == nil && hasColumns(v, kind) && v.FindServed(disturbed) == nil
}

func (s *Supplier) buildStanding(ctx context.Context, w wantedFile) error {
	if ctx.Err() != nil || !s.mayBuild(w.plan.Kind) || !s.standing.HasRoom(sorted.Weight(w.Totals)) {
		return nil
	}
	builder := spareBuilders.Get()
	defer spareBuilders.Put(builder)
	builder.Begin(w.plan, w.Extent)
	building, packing := s.pacer.NewMeter(pace.Standing), s.pacer.NewMeter(pace.Packing)
	err := s.renderer.Current(w.plan.Table, w.Span.Start, func(_ []base.Extent, rows render.Rows) error {
		if rows.Span().End < w.Span.End {
			return render.ErrNotHere
		}
		room := 2 * sorted.BatchBytes
		return rows.Scan(w.Span, nil, func(version base.Timestamp, row schema.Row) error {
			builder.Add(version, row)
			room -= len(row)
			if room < 0 {
				return errGrown
			}
			return building.Add(ctx, len(row))
		})
	})
	if err := errors.Join(err, building.Finish(ctx)); err != nil {
		return err
	}
	header, bytes, err := builder.Finish(time.Now(), func(bytes int) error { return packing.Add(ctx, bytes) })
	if err != nil || !s.mayBuild(w.plan.Kind) {
		return err
	}
	return s.standing.Add(header, int64(len(bytes)), func(f *os.File) error { return cache.WriteFile(ctx, s.pacer, f, bytes) })
}

// hasColumns reports whether a copy's table still has its name, and the copy's columns.
func hasColumns(v *meta.View, kind standing.Kind) bool {
	return v.Serves(kind.Table) && v.TableByID(kind.Table).Schema.Revision() == kind.Revision
}

// pruneStanding removes a copy as soon as its table has lost a column, or is gone. A survey may be long in coming.
func (s *Supplier) pruneStanding(v *meta.View) {
	s.standing.Retain(func(f *standing.File) bool { return hasColumns(v, f.Kind) })
}
