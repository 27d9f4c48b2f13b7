//go:build linux

// Command versus runs one Tidemark node and PostgreSQL in turn, on the same cores, with the same rows
// and the same live load, and times their exports.
//
//	go build -o tidemark ./cmd/tidemark
//	go run ./cmd/versus -tidemark ./tidemark -postgres /usr/lib/postgresql/17/bin
//
// Copies are made by the programs that a partner would use: tidemark pull, curl and psql.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/ledger"
)

type config struct {
	tidemark, postgres, dir           string
	port                              int
	serverCPUs, loadCPUs, partnerCPUs string

	rows                     int64
	reads, transfers         float64
	partners, postgresCopies int
	baseline                 time.Duration
	rounds                   int
	nights                   string
	series                   bool

	launcher launcher
}

// system is a database that holds the ledger.
type system interface {
	fmt.Stringer
	pid() int
	stop() error

	read(ctx context.Context, id int64) error
	transfer(ctx context.Context, from, to, amount int64) error

	// plan returns how many of a night's copies to make, or 0 to sit the night out.
	plan(n night) int
	// copy makes one whole copy with a program on the partners' cores, and checks its length.
	copy(ctx context.Context, n night) error
	// firstByte starts a new export some way into the table, from 0 to 1. It returns
	// how long it took to get an instant, and then to get the first byte.
	firstByte(ctx context.Context, from float64) (instant, first time.Duration, err error)
}

func main() {
	var cfg config
	flag.StringVar(&cfg.tidemark, "tidemark", "", "the tidemark `program`; without it, only PostgreSQL runs")
	flag.StringVar(&cfg.postgres, "postgres", "", "the `folder` of PostgreSQL's programs; without it, only Tidemark runs")
	flag.StringVar(&cfg.dir, "dir", "", "a `folder` that keeps the loaded tables for the next run (default a temporary one)")
	flag.IntVar(&cfg.port, "port", 7400, "Tidemark's port; PostgreSQL's is 10 higher")
	flag.StringVar(&cfg.serverCPUs, "server-cpus", "0-3", "the servers' cores")
	flag.StringVar(&cfg.loadCPUs, "load-cpus", "4-7", "the live load's cores")
	flag.StringVar(&cfg.partnerCPUs, "partner-cpus", "8-23", "the partners' cores")
	flag.Int64Var(&cfg.rows, "rows", 5_000_000, "rows, of 256 bytes as NDJSON")
	flag.Float64Var(&cfg.reads, "reads", 4000, "point reads a second")
	flag.Float64Var(&cfg.transfers, "transfers", 1000, "two-row transfers a second")
	flag.IntVar(&cfg.partners, "partners", 40, "copies in a night")
	flag.IntVar(&cfg.postgresCopies, "postgres-copies", 40, "the most copies that PostgreSQL makes; with fewer than -partners, its time is scaled up")
	flag.DurationVar(&cfg.baseline, "baseline", 10*time.Second, "live load without exports, before each night")
	flag.IntVar(&cfg.rounds, "rounds", 3, "how often to run each night")
	flag.StringVar(&cfg.nights, "nights", "rush,curl,csv,instants,alone,resume", "what to measure")
	flag.BoolVar(&cfg.series, "series", false, "log the latency of each half second")
	flag.Parse()
	log.SetFlags(0)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, &cfg)
	stop()
	if err != nil {
		log.Fatal("versus: ", err)
	}
}

func run(ctx context.Context, cfg *config) (err error) {
	chosen, err := cfg.check()
	if err != nil {
		return err
	}
	table, err := ledger.New(ledger.Spec{Seed: 1, Rows: cfg.rows, Width: 256, Key: ledger.IntKey})
	if err != nil {
		return err
	}
	if cfg.dir == "" {
		if cfg.dir, err = os.MkdirTemp("", "versus"); err != nil {
			return err
		}
		defer os.RemoveAll(cfg.dir)
		if err := os.Chmod(cfg.dir, 0o755); err != nil { // PostgreSQL may run as another user
			return err
		}
	}
	if cfg.dir, err = filepath.Abs(cfg.dir); err != nil {
		return err
	}
	if err := os.MkdirAll(cfg.dir, 0o755); err != nil {
		return err
	}
	systems, err := start(ctx, cfg, table)
	for _, s := range systems {
		defer func() { err = errors.Join(err, s.stop()) }()
	}
	if err != nil {
		return err
	}

	keys := newAccounts(table)
	debug.SetGCPercent(1000) // each collection would show as latency
	fmt.Println(resultHeader)
	for range cfg.rounds {
		for _, n := range chosen {
			for _, s := range systems {
				line, err := n.run(ctx, cfg, s, keys)
				if err != nil {
					return fmt.Errorf("%s, %s: %w", s, n.name, err)
				}
				fmt.Print(line)
			}
		}
	}
	return nil
}

// check returns the chosen nights.
func (cfg *config) check() (chosen []night, err error) {
	switch {
	case flag.NArg() > 0:
		return nil, fmt.Errorf("unexpected argument %q", flag.Arg(0))
	case cfg.tidemark == "" && cfg.postgres == "":
		return nil, errors.New("give -tidemark, -postgres or both")
	case cfg.partners < 1 || cfg.postgresCopies < 1 || cfg.baseline <= 0 || !(cfg.reads > 0 && cfg.transfers > 0):
		return nil, errors.New("-partners, -postgres-copies, -baseline, -reads and -transfers must be positive")
	}
	for name := range strings.SplitSeq(cfg.nights, ",") {
		i := slices.IndexFunc(nights, func(n night) bool { return n.name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no night called %q", name)
		}
		n := nights[i]
		if n.copies == 0 {
			n.copies = cfg.partners
		}
		chosen = append(chosen, n)
	}
	return chosen, nil
}

// start starts and loads the servers. Even with an error, the caller stops those that it returns.
func start(ctx context.Context, cfg *config, table *ledger.Ledger) (systems []system, err error) {
	if err := confine(ctx, cfg.serverCPUs); err != nil { // the servers inherit it
		return nil, err
	}
	var loads []func(context.Context) error
	if cfg.tidemark != "" {
		t, err := startTidemark(ctx, cfg, table)
		if err != nil {
			return systems, err
		}
		systems, loads = append(systems, t), append(loads, t.load)
	}
	if cfg.postgres != "" {
		p, err := startPostgres(ctx, cfg, table)
		if err != nil {
			return systems, err
		}
		systems, loads = append(systems, p), append(loads, p.load)
	}
	if err = confine(ctx, cfg.loadCPUs); err == nil {
		cfg.launcher, err = newLauncher(ctx, cfg.partnerCPUs)
	}
	for i := 0; i < len(loads) && err == nil; i++ {
		err = loads[i](ctx)
	}
	return systems, err
}
