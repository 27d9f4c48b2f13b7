package supply

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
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
	surveyEvery, surveyRest, maxSurveyRest = 2 * time.Second, 50, time.Minute
	// mostBuilders is how many files a node with ample memory and cores builds at once.
	mostBuilders, lostBuilders = 10, 1
	// Beside other work, one is built at a time for each so many slots.
	slotsPerBuilder = 3
	// usualFileBytes is the [sorted.Weight] of a file where memory and cores are ample, and mostFileBytes is that of a whole range.
	usualFileBytes, mostFileBytes = 64 << 20, 256 << 20
	// mostPostponed is how long upkeep waits for a table's exports to end. Some tables always have one.
	mostPostponed = 3 * time.Hour
)

var (
	errPostponed = errors.New("the work must wait for exports to end, or for room")
	errGrown     = errors.New("the keys have too many rows for one file")

	spareBuilders memory.Shelf[standing.Builder]
)

// fileSizes says how many files a node may build at once, and how long each may be.
type fileSizes struct{ builders, bytes int64 }

// fileSizesFor gives the memory of the builders that a node has no slots for to the others. Every slice reads each file twice, and for most that costs more than their rows do.
func fileSizesFor(scale memory.Scale, slots int64) fileSizes {
	room := scale.Less(mostBuilders, lostBuilders)
	builders := min(room, slots)
	return fileSizes{builders, min(max(scale.Bytes(usualFileBytes)*room/builders, sorted.BatchBytes), mostFileBytes)}
}

// KeepStanding builds the standing copies that grants call for, and keeps them fresh, until ctx ends.
func (s *Supplier) KeepStanding(ctx context.Context) {
	var spiller sync.WaitGroup
	defer spiller.Wait()
	spiller.Go(func() { s.keepSpilling(ctx) })
	k := &keeper{Supplier: s}
	for rest := surveyEvery; wait.For(ctx, rest) == nil; {
		began := time.Now()
		jobs, err := contain.Value(k.survey)
		s.logPanic(err)
		rest = surveyEvery + min(surveyRest*time.Since(began), maxSurveyRest)
		s.metrics.StandingPending.Set(float64(len(jobs)))
		var builders errgroup.Group
		builders.SetLimit(s.builders())
		for _, job := range jobs {
			builders.Go(func() error {
				err := k.keepUp(ctx, job)
				s.logPanic(err) // the next survey sees any failure
				if err == nil {
					s.metrics.StandingPending.Dec()
				}
				return nil
			})
		}
		_ = builders.Wait()
	}
}

// builders returns how many files may be built at once. A copy that is unfinished at an instant costs every slice a scan, so it has all slots unless live traffic or partners need them.
func (s *Supplier) builders() int {
	share := s.calls.slots
	if v, err := s.source.View(); err != nil || s.pacer.Limited() || hasExports(v) {
		share /= slotsPerBuilder
	}
	return int(max(1, min(share, s.fileSizes.builders)))
}

func hasExports(v *meta.View) bool {
	return v.FindServed(func(*meta.Export) bool { return true }) != nil
}

func (s *Supplier) keepSpilling(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.standing.Crowded():
			s.standing.Spill(s.standingWriter(ctx))
		}
	}
}

func (s *Supplier) standingWriter(ctx context.Context) standing.Writer {
	return func(f *os.File, p []byte, at int64) error { return s.background.WriteAt(ctx, f, p, at) }
}

// upkeep is a file that a survey has found to be missing or stale, or to need a new log.
type upkeep struct {
	plan *standing.Plan
	base.Extent
	logOf  *standing.File // nil if the extent is to be built
	urgent bool           // it does not wait for exports to end
}

// keeper is the state of the surveys.
type keeper struct {
	*Supplier
	busySince map[standing.Kind]time.Time // when upkeep began to wait for exports
	textBytes int64                       // of the rows that the node should have copies of
}

// survey removes the files that must go, and returns the work to do. That on the ranges whose slices this node serves comes first.
func (k *keeper) survey() ([]upkeep, error) {
	v, err := k.source.View()
	observed, known := k.source.Observed()
	if err != nil || !known {
		return nil, err
	}
	slices.SortFunc(observed, func(a, b base.Span) int { return strings.Compare(string(a.Start), string(b.Start)) })
	by := standing.Surveyor{Now: time.Now(), Patience: standing.Patience(k.textBytes), FileBytes: k.fileSizes.bytes}
	plans, expired, busySince := standing.Plans(v, by.Now), map[*standing.File]bool{}, map[standing.Kind]time.Time{}
	var logs, served, spare []upkeep
	var textBytes int64
	homes := k.SectionHomes(v.Ceiling)
	for _, plan := range plans {
		since := cmp.Or(k.busySince[plan.Kind], by.Now)
		overdue := by.Now.Sub(since) > mostPostponed
		if k.isBusy(v, plan.Kind) && !overdue {
			busySince[plan.Kind] = since
		}
		for _, span := range observedIn(observed, base.TableSpan(plan.Kind.Table)) {
			survey, files := k.surveyRange(by, plan, span), &spare
			for _, f := range survey.Expired {
				expired[f] = true
			}
			if plan.Dormant {
				continue
			}
			textBytes += survey.TextBytes
			for i, f := range slices.Concat(survey.Bloated, survey.Unlogged) {
				logs = append(logs, upkeep{plan, base.Extent{Span: f.Span, Totals: f.Totals}, f, overdue || i < len(survey.Bloated) && !k.pacer.Limited()})
			}
			if len(survey.Wanted) > 0 && homes.Of(span).ID == k.source.Self() {
				files = &served
			}
			for _, wanted := range survey.Wanted {
				*files = append(*files, upkeep{plan: plan, Extent: wanted, urgent: overdue})
			}
		}
	}
	k.busySince, k.textBytes = busySince, textBytes
	k.standing.Retain(func(f *standing.File) bool {
		planned := slices.ContainsFunc(plans, func(p *standing.Plan) bool { return p.Kind == f.Kind })
		return planned && !expired[f] && len(observedIn(observed, f.Span)) > 0
	})
	return slices.Concat(logs, served, spare), nil
}

// observedIn returns those of some spans, which are in order, that overlap another.
func observedIn(observed []base.Span, span base.Span) []base.Span {
	first := sort.Search(len(observed), func(i int) bool { return observed[i].End > span.Start })
	end := sort.Search(len(observed), func(i int) bool { return observed[i].Start >= span.End })
	return observed[first:max(first, end)]
}

func (s *Supplier) surveyRange(by standing.Surveyor, plan *standing.Plan, span base.Span) (survey standing.Survey) {
	files := s.standing.Overlapping(plan.Kind, span)
	err := s.renderer.Current(plan.Table, span, nil, func(segments []base.Extent, rows render.Rows) error {
		survey = by.Survey(plan, segments, files, func(l *standing.Log) bool { return rows.Tells(l) })
		return nil
	})
	if err != nil { // nothing shows that the files are up to date
		return by.Survey(plan, nil, files, func(*standing.Log) bool { return false })
	}
	return survey
}

// isBusy reports whether upkeep would disturb exports. A new file has its table's instants sorted again, and beside live traffic it takes any export's share of the pace.
func (s *Supplier) isBusy(v *meta.View, kind standing.Kind) bool {
	return standing.IsSliced(v, kind.Table) || s.pacer.Limited() && hasExports(v)
}

func (s *Supplier) mayKeepUp(job upkeep) bool {
	v, err := s.source.View()
	return err == nil && hasColumns(v, job.plan.Kind) && (job.urgent || !s.isBusy(v, job.plan.Kind))
}

func (k *keeper) keepUp(ctx context.Context, job upkeep) (err error) {
	s := k.Supplier
	room := sorted.Weight(job.Totals)
	if s.standing.IsTightFor(k.textBytes) {
		room /= 2
	}
	if ctx.Err() != nil || !s.mayKeepUp(job) || job.logOf == nil && !s.standing.HasRoom(room) {
		return errPostponed
	}
	var log *standing.Log
	work := k.build
	if job.logOf != nil {
		log, work = s.standing.NextLog(job.plan, job.logOf), s.relog
	} else {
		log = s.standing.NewLog(job.plan, job.Extent)
	}
	if err = contain.Call(func() error { return work(ctx, job, log) }); err != nil {
		log.End()
	}
	return err
}

// follow begins a log, and calls read with the rows as they stand then.
func (s *Supplier) follow(job upkeep, log *standing.Log, read func(render.Rows) error) error {
	return s.renderer.Current(job.plan.Table, job.Span, log, func(_ []base.Extent, rows render.Rows) error {
		if !rows.Tells(log) {
			return render.ErrNotHere
		}
		return read(rows)
	})
}

// relog gives a file a new log, which begins with the differences that a scan finds.
// It scans even if the totals are still the file's, since changes can cancel in those.
func (s *Supplier) relog(ctx context.Context, job upkeep, log *standing.Log) error {
	scanning := s.pacer.NewMeter(pace.Scanning)
	err := s.follow(job, log, func(rows render.Rows) error {
		ledger, err := s.standing.Ledger(job.logOf, new(standing.Room))
		if err != nil {
			return err
		}
		comparison := log.Compare(ledger)
		err = rows.Scan(job.Span, nil, func(version base.Timestamp, row schema.Row) error {
			comparison.Add(version, row)
			if s.standing.IsCrowded() {
				s.standing.Spill(s.standingWriter(ctx))
			}
			return scanning.Add(ctx, len(row))
		})
		if err == nil {
			comparison.Finish()
		}
		return err
	})
	if err == nil {
		s.standing.SetLog(job.logOf, log)
	}
	return err
}

func (k *keeper) build(ctx context.Context, job upkeep, log *standing.Log) error {
	s, asColumns, packing := k.Supplier, k.standing.IsTightFor(k.textBytes), pace.Packing
	if asColumns {
		packing = pace.Compacting
	}
	builder := spareBuilders.Get()
	defer spareBuilders.Put(builder)
	builder.Begin(job.plan, job.Extent, asColumns)
	building := s.pacer.NewMeter(pace.Standing)
	err := s.follow(job, log, func(rows render.Rows) error {
		room := int(s.fileSizes.bytes) + sorted.BatchBytes
		return rows.Scan(job.Span, nil, func(version base.Timestamp, row schema.Row) error {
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
	header, data, err := builder.Finish(time.Now(), log.From(), s.pacer.GiveWay, func(bytes int) error {
		if !s.mayKeepUp(job) {
			return errPostponed
		}
		return s.pacer.WaitBatched(ctx, packing, bytes)
	})
	if err != nil {
		return err
	}
	return s.standing.Add(header, data, log, s.standingWriter(ctx))
}

// hasColumns reports whether a copy's table still has its name, and the copy's columns.
func hasColumns(v *meta.View, kind standing.Kind) bool {
	return v.Serves(kind.Table) && v.TableByID(kind.Table).Schema.Revision() == kind.Revision
}

// pruneStanding removes a copy as soon as its table has lost a column, or is gone. A survey may be long in coming.
func (s *Supplier) pruneStanding(v *meta.View) {
	s.standing.Retain(func(f *standing.File) bool { return hasColumns(v, f.Kind) })
}
