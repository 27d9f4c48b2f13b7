// Package faults runs clients against real node processes while those fail, and has package
// history check what the clients saw.
//
// Faults come one at a time, and the next only once the cluster is whole again, so every one
// is survivable. A seed fixes their order, aim and length and each client's choices; it cannot
// fix how processes interleave. The package touches only processes, ports and folders that it made.
package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

// RecordFile is the name of a run's record inside its folder.
const RecordFile = "record.jsonl"

const breachesFile = "breaches.txt"

// Config describes a run.
type Config struct {
	Dir      string // takes the record, and the cluster's data and logs
	Seed     uint64
	Duration time.Duration // of the load; each kind of fault comes at least once, however short it is
	Rate     int           // plain transactions a second at most, and as many point reads; the Go client adds a quarter to each
	Crowd    int           // multiplies the number of writers, to overload the cluster; 0 means 1
	Wide     bool          // accounts have 2 KB, and the rows of the table that keeps being replaced 128 KB
	Regular  bool          // one client with regular data takes the place of the random ones
	Command  string        // the tidemark executable, if one partner is to use its pull command
	Log      io.Writer     // takes a line for each fault
}

// Observe runs the clients against a cluster that somebody else breaks. After the duration, every URL must
// serve again and the cluster must heal. It must hold no other exports by then. The run's tables stay in it.
func Observe(ctx context.Context, cfg Config, urls []string, key string) (history.Verdict, error) {
	return cfg.run(ctx, urls, key, func(w *workload) {
		sleep(ctx, cfg.Duration)
		w.calm.Store(true)
		if _, err := w.awaitFlawless(context.WithoutCancel(ctx), nil, w.outwardFlaw); err != nil {
			w.record.Complain(history.Healing, "%v", err)
		}
	})
}

func (cfg Config) run(ctx context.Context, urls []string, key string, during func(*workload)) (history.Verdict, error) {
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return history.Verdict{}, err
	}
	path := filepath.Join(cfg.Dir, RecordFile)
	record, err := history.Create(path)
	if err != nil {
		return history.Verdict{}, err
	}
	fmt.Fprintf(cfg.Log, "seed %d; times count from %s; the record is %s\n", cfg.Seed, time.Now().UTC().Format("15:04:05.000Z"), path)
	w := newWorkload(newCaller(urls, key, record), cfg)
	defer w.transport.CloseIdleConnections()
	err = w.run(ctx, func() {
		fmt.Fprintf(cfg.Log, "%7.1fs  loaded; the clients are running\n", record.Now().Seconds())
		during(w)
	})
	if err := errors.Join(err, record.Close()); err != nil {
		return history.Verdict{}, err
	}
	return Check(path)
}

// Check judges the record in a file. If a promise broke, it lists every breach in a file beside that one.
func Check(record string) (history.Verdict, error) {
	events, err := history.Load(record)
	verdict := history.Check(events)
	if err != nil || len(verdict.Broken) == 0 {
		return verdict, err
	}
	var all bytes.Buffer
	reportBreaches(&all, verdict, math.MaxInt)
	return verdict, os.WriteFile(filepath.Join(filepath.Dir(record), breachesFile), all.Bytes(), 0o600)
}
