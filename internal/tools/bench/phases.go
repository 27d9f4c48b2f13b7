package bench

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/latency"
)

// runPhases takes a worker through the baseline, the night and the second baseline, and sets nightEnd.
func (w *worker) runPhases(ctx context.Context, partners []*partner, r *Report) error {
	defer background(ctx, func(ctx context.Context) { w.rec.Readings[w.index] = w.readSelf(ctx) })()
	m := &monitor{client: w.client, tables: w.tableNames(), now: w.rec.now}
	if w.index == 0 {
		defer background(ctx, m.run)()
		defer background(ctx, w.observe)()
	}
	w.env.Logf("Running the live load alone for %v", w.cfg.nightStart())
	if err := w.whileStealing(ctx, r.Model.Steal, func() error { return w.runBaseline(ctx, &r.Model) }); err != nil {
		return err
	}
	if err := w.runNight(ctx, partners, m, r); err != nil {
		return err
	}
	nightEnd, err := w.team.barrier(int64(w.seen.night.After.End)) // only worker 0 knows it
	if err != nil {
		return err
	}
	w.nightEnd.Store(nightEnd)
	w.env.Logf("Running the live load alone again for %v", w.cfg.After)
	err = w.whileStealing(ctx, r.Model.Steal, func() error { return wait.For(ctx, time.Duration(nightEnd)-w.rec.now()) })
	r.Samples = m.series()
	night := &w.seen.night
	night.Faults, w.seen.missingFaults = w.seen.faults.planted(w.cfg.Faults, w.cfg.nightStart(), night.After.Start)
	return err
}

func (w *worker) runBaseline(ctx context.Context, m *Model) error {
	for _, end := range []time.Duration{w.cfg.Warmup, w.cfg.nightStart()} {
		if err := wait.For(ctx, end-w.rec.now()); err != nil {
			return err
		}
		m.Delay = m.measureDelay()
	}
	return nil
}

// runNight runs the partners and whatever is planted. Worker 0 also waits for the cleanup, and notes when each phase was.
func (w *worker) runNight(ctx context.Context, partners []*partner, m *monitor, r *Report) error {
	cfg, seen := w.cfg, &w.seen
	if cfg.isControl() {
		w.env.Logf("Beginning a control night of %v", cfg.Duration)
	} else {
		w.env.Logf("Exporting while the load goes on")
	}

	untilEnd := ctx // an outcome may be learnt only after the night
	all, ctx := errgroup.WithContext(ctx)
	var busy errgroup.Group // the night before its cleanup
	busy.Go(func() error { return wait.For(ctx, cfg.nightStart()+cfg.Duration-w.rec.now()) })
	seen.disturbed = w.env.Disturb != nil
	if seen.disturbed {
		busy.Go(func() error { return w.disturb(untilEnd) })
	}
	busy.Go(func() error {
		err := w.runPartners(ctx, partners)
		seen.exportsEnded = w.rec.now()
		if err == nil && w.index == 0 {
			all.Go(func() (err error) {
				r.Cleanup, err = m.awaitCleanup(ctx, cfg.nightStart())
				return err
			})
		}
		return err
	})
	hogging, stopHog := context.WithCancel(ctx)
	defer stopHog()
	if w.env.Hog != nil {
		all.Go(func() error { return w.env.Hog(hogging) })
	}
	err := w.whileStealing(ctx, slices.Concat(r.Model.Steal, r.Model.NightSteal), busy.Wait)
	ended := w.rec.now()
	stopHog()
	all.Go(func() error { return err })
	w.env.Logf("Waiting for the cleanup")
	if err := w.whileStealing(ctx, r.Model.Steal, all.Wait); err != nil || w.index != 0 {
		return err
	}

	if !cfg.isControl() {
		ended = seen.exportsEnded // so that --duration cannot dilute the night
	}
	clean := cfg.wholeWindows(w.rec.now())
	seen.night = latency.Night{
		Window:   cfg.Window,
		Baseline: latency.Span{Start: cfg.Warmup, End: cfg.nightStart()},
		Exports:  latency.Span{Start: cfg.nightStart(), End: latency.RoundUp(ended, w.rec.step())},
		After:    latency.Span{Start: clean, End: clean + cfg.After},
		Control:  cfg.isControl(), ControlDrift: Number(cfg.ControlDrift), SlowestBaseline: cfg.SlowestBaseline,
	}
	return nil
}
