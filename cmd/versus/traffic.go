//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/internal/system/host"
	"github.com/quarrytide/tidemark/internal/tools/latency"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

const (
	skew = 0.9
	// inFlight bounds the reads, and the transfers, that are being answered. The others wait, and that counts.
	inFlight = 64
)

// accounts draws ids from a Zipf distribution, with the popular ones scattered over the table.
type accounts struct {
	table      *ledger.Ledger
	cumulative []float64
}

func newAccounts(table *ledger.Ledger) *accounts {
	a := &accounts{table, make([]float64, table.Accounts())}
	var sum float64
	for rank := range a.cumulative {
		sum += math.Pow(float64(rank+1), -skew)
		a.cumulative[rank] = sum
	}
	return a
}

func (a *accounts) draw() int64 {
	const prime = 2_654_435_761
	rank, _ := slices.BinarySearch(a.cumulative, rand.Float64()*a.cumulative[len(a.cumulative)-1])
	return a.table.Account(int64(rank) * prime % a.table.Accounts())
}

// stream is one kind of live request, sent at even gaps whatever became of earlier ones.
type stream struct {
	mu     sync.Mutex
	series latency.Series // it may be read once the stream has ended
}

// run returns when every request that fell due before until ended has been answered.
func (s *stream) run(ctx, until context.Context, start time.Time, rate float64, send func(context.Context) error) error {
	// time.Sleep can be a millisecond late, which would pad the baseline and flatter every ratio to it.
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return err
	}
	ticks := os.NewFile(uintptr(fd), "timer")
	defer ticks.Close()
	due, gap := time.Now(), time.Duration(float64(time.Second)/rate)
	every := unix.NsecToTimespec(int64(gap))
	err = unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Value: every, Interval: every}, nil)

	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(inFlight)
	for err == nil && until.Err() == nil && ctx.Err() == nil {
		var elapsed uint64
		for err = binary.Read(ticks, binary.NativeEndian, &elapsed); elapsed > 0; elapsed-- {
			due = due.Add(gap)
			due := due
			g.Go(func() error {
				err := send(ctx)
				took := time.Since(due)
				s.mu.Lock()
				defer s.mu.Unlock()
				s.series.At(due.Sub(start)).Add(took)
				return err
			})
		}
	}
	return errors.Join(err, g.Wait())
}

// traffic is the live load.
type traffic struct {
	start            time.Time
	reads, transfers stream
}

func (t *traffic) now() time.Duration { return time.Since(t.start) }

// during keeps the load on a system while f runs. Any request that fails ends it.
func (t *traffic) during(ctx context.Context, cfg *config, s system, keys *accounts, f func(context.Context) error) error {
	defer host.DeferCollections()()
	g, ctx := errgroup.WithContext(ctx)
	t.start, t.reads.series, t.transfers.series = time.Now(), latency.NewSeries(window), latency.NewSeries(window)
	until, stop := context.WithCancel(ctx)
	g.Go(func() error {
		return t.reads.run(ctx, until, t.start, cfg.reads, func(ctx context.Context) error { return s.read(ctx, keys.draw()) })
	})
	g.Go(func() error {
		return t.transfers.run(ctx, until, t.start, cfg.transfers, func(ctx context.Context) error {
			a, b := keys.draw(), keys.draw()
			return s.transfer(ctx, min(a, b), max(a, b), rand.Int64N(2001)-1000) // in key order, so no two deadlock
		})
	})
	g.Go(func() error {
		defer stop()
		return f(ctx)
	})
	return g.Wait()
}
