//go:build linux

// Command versus runs one Tidemark node and PostgreSQL in turn, on the same cores, with the same rows
// and the same live load, and times their exports.
//
//	go build -o tidemark ./cmd/tidemark
//	go run ./cmd/versus -tidemark ./tidemark -postgres /usr/lib/postgresql/17/bin
//
// Copies are made by the programs that a partner would use: tidemark pull, curl and psql.
// It exits with 1 if one of Tidemark's nights fails a gate, and otherwise with 4 if one is void.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/system/host"
	"github.com/quarrytide/tidemark/internal/tools/latency"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

type config struct {
	tidemark, postgres, dir                       string
	port                                          int
	exportNodes                                   int
	serverCPUs, exportCPUs, loadCPUs, partnerCPUs host.Cores

	rows                     int64
	reads, transfers         float64
	partners, postgresCopies int
	baseline                 time.Duration
	rounds                   int
	nights                   string
	hogs                     int
	series, json             bool

	launcher     launcher
	controlDrift map[system]latency.Number // of reads, in each system's last control night
}

// system is a database that holds the ledger.
type system interface {
	fmt.Stringer
	pids() []int
	stop() error
	// clean reports whether the system has let go of all that it held for exports.
	clean(ctx context.Context) (bool, error)

	read(ctx context.Context, id int64) error
	transfer(ctx context.Context, from, to, amount int64) error

	// plan returns how many of a night's copies to make, or 0 if the system skips the night.
	plan(n night) int
	// copy makes one whole copy with a program on the partners' cores, and checks its length.
	copy(ctx context.Context, n night) error
	// firstByte starts a new export some way into the table, from 0 to 1. It returns
	// how long it took to get an instant, and then to get the first byte.
	firstByte(ctx context.Context, from float64) (instant, first time.Duration, err error)
}

func main() {
	cfg := config{controlDrift: map[system]latency.Number{}}
	flag.StringVar(&cfg.tidemark, "tidemark", "", "the tidemark `program`; without it, only PostgreSQL runs")
	flag.StringVar(&cfg.postgres, "postgres", "", "the `folder` of PostgreSQL's programs; without it, only Tidemark runs")
	flag.StringVar(&cfg.dir, "dir", "", "a `folder` that keeps the loaded tables for the next run (default a temporary one)")
	flag.IntVar(&cfg.port, "port", 7400, "Tidemark's port; PostgreSQL's is 10 above that of the last node")
	flag.StringVar((*string)(&cfg.serverCPUs), "server-cpus", "0-3", "the servers' cores")
	flag.IntVar(&cfg.exportNodes, "export-nodes", 0, "Tidemark's export nodes, beside its one storage node")
	flag.StringVar((*string)(&cfg.exportCPUs), "export-cpus", "", "their cores (default: they share the servers')")
	flag.StringVar((*string)(&cfg.loadCPUs), "load-cpus", "4-7", "the live load's cores")
	flag.StringVar((*string)(&cfg.partnerCPUs), "partner-cpus", "8-23", "the partners' cores")
	flag.Int64Var(&cfg.rows, "rows", 5_000_000, "rows, of 256 bytes as NDJSON")
	flag.Float64Var(&cfg.reads, "reads", 4000, "point reads a second")
	flag.Float64Var(&cfg.transfers, "transfers", 1000, "two-row transfers a second")
	flag.IntVar(&cfg.partners, "partners", 40, "copies in a night")
	flag.IntVar(&cfg.postgresCopies, "postgres-copies", 40, "the most copies that PostgreSQL makes; with fewer than -partners, its time is scaled up")
	flag.DurationVar(&cfg.baseline, "baseline", latency.ShortestBaseline, "live load without exports, before each night and, for up to a minute, after it")
	flag.IntVar(&cfg.rounds, "rounds", 3, "how often to run each night")
	flag.StringVar(&cfg.nights, "nights", "control,rush,curl,csv,instants,alone,resume", "what to measure")
	flag.BoolVar(&cfg.series, "series", false, "log the latency of each second")
	flag.IntVar(&cfg.hogs, "hog", 0, "processes to keep spinning on the servers' cores in each night, to see the gates fail")
	flag.BoolVar(&cfg.json, "json", false, "print each night as a line of JSON")
	flag.Parse()
	log.SetFlags(0)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, &cfg)
	stop()
	if errors.Is(err, latency.ErrVoid) {
		log.Print("versus: ", err)
		os.Exit(latency.VoidExitCode)
	} else if err != nil {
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
	if !cfg.json {
		fmt.Println(resultHeader)
	}
	verdict := latency.Passed
	for range cfg.rounds {
		for _, n := range chosen {
			for _, s := range systems {
				outcome, err := n.run(ctx, cfg, s, keys)
				if err != nil {
					return fmt.Errorf("%s, %s: %w", s, n.name, err)
				}
				if err := cfg.print(outcome); err != nil {
					return err
				}
				_, ours := s.(*tidemark)
				if r, ok := outcome.(*result); ok && ours && verdict != latency.Failed && r.Verdict != latency.Passed {
					verdict = r.Verdict
				}
			}
		}
	}
	return verdict.Err()
}

func (cfg *config) print(outcome fmt.Stringer) (err error) {
	switch {
	case outcome == nil:
	case cfg.json:
		err = json.NewEncoder(os.Stdout).Encode(outcome)
	default:
		_, err = fmt.Print(outcome)
	}
	return err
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
	case cfg.exportNodes < 0 || cfg.hogs < 0:
		return nil, errors.New("-export-nodes and -hog cannot be negative")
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
	if err := cfg.serverCPUs.Confine(ctx); err != nil { // the servers inherit it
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
	// Starting a partner and waiting for it are system calls that keep a Go processor for a while. The live load must not run out of those.
	runtime.GOMAXPROCS(runtime.NumCPU() + cfg.partners)
	if err = cfg.loadCPUs.Confine(ctx); err == nil {
		cfg.launcher, err = newLauncher(ctx, cfg.partnerCPUs)
	}
	for i := 0; i < len(loads) && err == nil; i++ {
		err = loads[i](ctx)
	}
	return systems, err
}
