//go:build linux

package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/wait"
)

const (
	warmup = 3 * time.Second
	window = 5 * time.Second
	step   = 500 * time.Millisecond // of the series
	// resumes is how many random offsets are tried.
	resumes = 20
)

// night is one thing to measure.
type night struct {
	name   string
	format base.Format
	copies int           // 0 for one for each partner
	gap    time.Duration // between two partners' requests
	plain  bool          // Tidemark's partners use curl, without compression
	timing bool          // only first bytes are timed
}

var nights = []night{
	{name: "rush"},
	{name: "curl", plain: true},
	{name: "csv", format: base.CSV},
	{name: "instants", gap: 500 * time.Millisecond},
	{name: "alone", copies: 1},
	{name: "resume", timing: true},
}

const resultHeader = "night    system     copies  seconds  longest  Mrows/s  CPU/copy  read p99: ms, ratio, worst 5 s  write p99: ms, ratio, worst 5 s"

// mark is a moment, with the CPU time that the server had used by then.
type mark struct {
	at  time.Time
	cpu time.Duration
}

func (m *mark) set(s system) (err error) {
	m.cpu, err = cpuTime(s.pid())
	m.at = time.Now()
	return err
}

// run returns a line of results, or nothing if the system sits this night out.
func (n night) run(ctx context.Context, cfg *config, s system, keys *accounts) (string, error) {
	var live traffic
	if n.timing {
		var line string
		err := live.during(ctx, cfg, s, keys, func(ctx context.Context) (err error) {
			line, err = n.timeFirstBytes(ctx, s)
			return err
		})
		return line, err
	}
	copies := s.plan(n)
	if copies == 0 {
		return "", nil
	}
	var begun, dusk, dawn mark
	waits := make([]time.Duration, copies)
	err := live.during(ctx, cfg, s, keys, func(ctx context.Context) error {
		for _, phase := range []func() error{
			func() error { return wait.For(ctx, warmup) },
			func() error { return begun.set(s) },
			func() error { return wait.For(ctx, cfg.baseline) },
			func() error { return dusk.set(s) },
			func() error { return n.copyAll(ctx, s, waits) },
			func() error { return dawn.set(s) },
		} {
			if err := phase(); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return "", err
	}

	if cfg.series {
		for at := dusk.at.Add(-time.Second); at.Before(dawn.at); at = at.Add(step) {
			log.Printf("%6.1f s: read p99 %.2f ms, write p99 %.2f ms", at.Sub(dusk.at).Seconds(),
				ms(live.reads.p99(at, at.Add(step))), ms(live.transfers.p99(at, at.Add(step))))
		}
	}
	took := dawn.at.Sub(dusk.at).Seconds()
	liveCores := (dusk.cpu - begun.cpu).Seconds() / dusk.at.Sub(begun.at).Seconds()
	cpu := ((dawn.cpu - dusk.cpu).Seconds() - liveCores*took) / float64(copies)
	longest := fmt.Sprintf("%.1f", quantile(waits, 1).Seconds())
	if copies < n.copies {
		longest = "-"
	}
	read, write := live.reads.p99(begun.at, dusk.at), live.transfers.p99(begun.at, dusk.at)
	return fmt.Sprintf("%-8s %-10s %6d %8.1f %8s %8.2f %9.2f %13.2f %6.2f %10.2f %14.2f %6.2f %10.2f\n",
		n.name, s, copies, took*float64(n.copies)/float64(copies), longest, float64(cfg.rows)*float64(copies)/took/1e6, cpu,
		ms(read), ms(live.reads.p99(dusk.at, dawn.at))/ms(read), ms(worstWindow(&live.reads, dusk.at, dawn.at))/ms(read),
		ms(write), ms(live.transfers.p99(dusk.at, dawn.at))/ms(write), ms(worstWindow(&live.transfers, dusk.at, dawn.at))/ms(write)), nil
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

// worstWindow returns the highest p99 of any window. The last one is moved back to be whole.
func worstWindow(s *stream, from, to time.Time) (worst time.Duration) {
	for start := from; start.Add(window).Before(to); start = start.Add(window) {
		worst = max(worst, s.p99(start, start.Add(window)))
	}
	return max(worst, s.p99(to.Add(-min(window, to.Sub(from))), to))
}

func (n night) timeFirstBytes(ctx context.Context, s system) (string, error) {
	if err := wait.For(ctx, warmup); err != nil {
		return "", err
	}
	var fresh, resumed []time.Duration
	for range resumes {
		instant, first, err := s.firstByte(ctx, 0)
		if err != nil {
			return "", err
		}
		fresh = append(fresh, instant+first)
		if _, first, err = s.firstByte(ctx, rand.Float64()); err != nil {
			return "", err
		}
		resumed = append(resumed, first)
	}
	return fmt.Sprintf("%-8s %-10s median and worst ms: request to first byte %.0f, %.0f; at a random offset %.0f, %.0f\n",
		n.name, s, ms(quantile(fresh, 0.5)), ms(quantile(fresh, 1)), ms(quantile(resumed, 0.5)), ms(quantile(resumed, 1))), nil
}

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }
