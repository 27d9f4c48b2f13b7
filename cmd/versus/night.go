//go:build linux

package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/host"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/latency"
)

const (
	warmup         = 3 * time.Second
	window         = latency.StandardWindow
	step           = window / latency.StepsPerWindow
	cleanupPromise = time.Minute
	// resumes is how many random offsets are tried.
	resumes = 20
)

// night is one thing to measure.
type night struct {
	name    string
	format  base.Format
	copies  int           // 0 for one for each partner
	gap     time.Duration // between two partners' requests
	plain   bool          // Tidemark's partners use curl, without compression
	timing  bool          // only first bytes are timed
	control bool          // nothing is exported, for as long as the baseline
}

var nights = []night{
	{name: "control", control: true},
	{name: "rush"},
	{name: "curl", plain: true},
	{name: "csv", format: base.CSV},
	{name: "instants", gap: 500 * time.Millisecond},
	{name: "alone", copies: 1},
	{name: "resume", timing: true},
}

// mark is a moment, with the CPU time that the server and the machine had used by then.
type mark struct {
	at      time.Duration
	cpu     time.Duration
	machine host.CPU
}

// timeline is when each phase of a night began.
type timeline struct {
	baseline, dusk, cleanup, after, end mark
	cleaned                             time.Duration // how long the cleanup took
}

// run returns a [result] or [firstBytes], or nil if the system sits this night out.
func (n night) run(ctx context.Context, cfg *config, s system, keys *accounts) (outcome fmt.Stringer, err error) {
	var live traffic
	if n.timing {
		err := live.during(ctx, cfg, s, keys, func(ctx context.Context) (err error) {
			outcome, err = n.timeFirstBytes(ctx, s)
			return err
		})
		return outcome, err
	}
	var waits []time.Duration
	if !n.control {
		waits = make([]time.Duration, s.plan(n))
		if len(waits) == 0 {
			return nil, nil
		}
	}
	var t timeline
	if err := live.during(ctx, cfg, s, keys, func(ctx context.Context) error { return n.play(ctx, cfg, s, &live, &t, waits) }); err != nil {
		return nil, err
	}
	for at := t.baseline.at; cfg.series && at < t.end.at; at += step {
		span := latency.Span{Start: at, End: at + step}
		log.Printf("%4.0f s: read p99 %.2f ms, write p99 %.2f ms", (at - t.dusk.at).Seconds(), live.reads.series.Over(span).P99, live.transfers.series.Over(span).P99)
	}
	return n.judge(cfg, s, &live, &t, waits), nil
}

// play goes through the phases. Both baselines begin and end on whole steps.
func (n night) play(ctx context.Context, cfg *config, s system, live *traffic, t *timeline, waits []time.Duration) error {
	markAt := func(m *mark, at time.Duration) error {
		if err := wait.For(ctx, at-live.now()); err != nil {
			return err
		}
		m.at = at
		return cfg.launcher.do(func() (err error) {
			if m.cpu, err = cpuTime(s.pids()); err == nil {
				m.machine, err = host.ReadCPU()
			}
			return err
		})
	}
	for _, phase := range []func() error{
		func() error { return markAt(&t.baseline, warmup) },
		func() error { return markAt(&t.dusk, warmup+latency.RoundUp(cfg.baseline, window)) },
		func() error { return n.export(ctx, cfg, s, waits) },
		func() error { return markAt(&t.cleanup, live.now()) },
		func() (err error) { t.cleaned, err = awaitCleanup(ctx, s); return err },
		func() error { return markAt(&t.after, latency.RoundUp(live.now(), step)) },
		func() error {
			return markAt(&t.end, t.after.at+latency.RoundUp(min(cfg.baseline, latency.SecondBaseline), window))
		},
	} {
		if err := phase(); err != nil {
			return err
		}
	}
	return nil
}

// export makes the night's copies, or in a control night waits, beside any hog.
func (n night) export(ctx context.Context, cfg *config, s system, waits []time.Duration) error {
	g, ctx := errgroup.WithContext(ctx)
	hogging, stopHog := context.WithCancel(ctx)
	g.Go(func() error { return cfg.serverCPUs.Hog(hogging, cfg.hogs) })
	g.Go(func() error {
		defer stopHog()
		if n.control {
			return wait.For(ctx, cfg.baseline)
		}
		return n.copyAll(ctx, s, waits)
	})
	return g.Wait()
}

// awaitCleanup returns how long the system took to let go of what its exports held. It gives up soon after the promised time.
func awaitCleanup(ctx context.Context, s system) (time.Duration, error) {
	for began := time.Now(); ; {
		if clean, err := s.clean(ctx); clean || err != nil || time.Since(began) > cleanupPromise {
			return time.Since(began), err
		}
		if err := wait.For(ctx, step/4); err != nil {
			return 0, err
		}
	}
}

func (n night) judge(cfg *config, s system, live *traffic, t *timeline, waits []time.Duration) *result {
	stolen := func(from, to mark) latency.Number {
		_, share := to.machine.SharesSince(from.machine)
		return latency.Number(share)
	}
	r := &result{
		Night: n.name, System: s.String(), Copies: len(waits), Seconds: latency.Seconds(t.cleanup.at - t.dusk.at),
		LongestWait: latency.Unknown, CPUPerCopy: latency.Unknown,
		Stolen: [3]latency.Number{stolen(t.baseline, t.dusk), stolen(t.dusk, t.cleanup), stolen(t.after, t.end)},
	}
	if copies, took := latency.Number(r.Copies), r.Seconds; copies > 0 {
		liveCores := latency.Seconds(t.dusk.cpu-t.baseline.cpu) / latency.Seconds(t.dusk.at-t.baseline.at)
		r.CPUPerCopy = (latency.Seconds(t.cleanup.cpu-t.dusk.cpu) - liveCores*took) / copies
		r.Seconds, r.RowRate = took*latency.Number(n.copies)/copies, latency.Number(cfg.rows)*copies/took
		if r.Copies == n.copies {
			r.LongestWait = latency.Seconds(slices.Max(waits))
		}
	}

	gates := latency.Night{
		Window:   window,
		Baseline: latency.Span{Start: t.baseline.at, End: t.dusk.at},
		Exports:  latency.Span{Start: t.dusk.at, End: t.cleanup.at},
		After:    latency.Span{Start: t.after.at, End: t.end.at},
		Control:  n.control, ControlDrift: cfg.controlDrift[s],
		Machines: []latency.Steal{{Machine: "this machine", Baseline: r.Stolen[0], After: r.Stolen[2]}},
	}
	r.Reads, r.Writes = gates.Measure(&live.reads.series), gates.Measure(&live.transfers.series)
	j := gates.Judge(latency.Stream{Name: "read", Figures: r.Reads}, latency.Stream{Name: "write", Writes: true, Figures: r.Writes})
	cleanup := latency.Gate{Name: "cleanup", Passed: t.cleaned <= cleanupPromise, Detail: fmt.Sprintf("%.1f s (limit %v)", t.cleaned.Seconds(), cleanupPromise)}
	r.Verdict, r.Gates, r.VoidBecause, r.Shortcuts = j.Verdict(cleanup), slices.Concat(j.Gates, []latency.Gate{cleanup}), j.Void, gates.Shortcuts()
	if n.control {
		cfg.controlDrift[s] = r.Reads.Drift
	}
	return r
}

// copyAll makes a copy for each of waits, and stores how long its partner waited.
func (n night) copyAll(ctx context.Context, s system, waits []time.Duration) error {
	g, ctx := errgroup.WithContext(ctx)
	for i := range waits {
		g.Go(func() error {
			if err := wait.For(ctx, time.Duration(i)*n.gap); err != nil {
				return err
			}
			asked := time.Now()
			err := s.copy(ctx, n)
			waits[i] = time.Since(asked)
			return err
		})
	}
	return g.Wait()
}

func (n night) timeFirstBytes(ctx context.Context, s system) (*firstBytes, error) {
	if err := wait.For(ctx, warmup); err != nil {
		return nil, err
	}
	var fresh, resumed latency.Histogram
	for range resumes {
		instant, first, err := s.firstByte(ctx, 0)
		if err != nil {
			return nil, err
		}
		fresh.Add(instant + first)
		if _, first, err = s.firstByte(ctx, rand.Float64()); err != nil {
			return nil, err
		}
		resumed.Add(first)
	}
	f, r := fresh.Summary(), resumed.Summary()
	return &firstBytes{n.name, s.String(), [2]latency.Number{f.P50, f.Max}, [2]latency.Number{r.P50, r.Max}}, nil
}
