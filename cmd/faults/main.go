// Command faults checks Tidemark's promises while nodes fail. It is a development tool.
//
//	go run ./cmd/faults                                     start a cluster and break it
//	go run ./cmd/faults --url A,B,C --key K --duration 5m   only load and check a cluster that others break
//	go run ./cmd/faults --check DIR/record.jsonl            check a record again
//
// It exits with 0 if every promise held, 1 if one broke, and 2 if it could not tell.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

type options struct {
	faults.Config
	local            faults.Local
	urls, key, check string
}

func main() {
	o := options{Config: faults.Config{Log: os.Stderr}}
	flag.Uint64Var(&o.Seed, "seed", 0, "fixes the faults and the clients' choices (default random)")
	flag.DurationVar(&o.Duration, "duration", 5*time.Minute, "how long to go on; each kind of fault comes at least once")
	flag.IntVar(&o.Rate, "rate", 500, "plain transactions a second at most, and as many point reads; the Go client adds a quarter to each")
	flag.IntVar(&o.Crowd, "crowd", 1, "multiplies the plain writers and their rate, to overload the cluster")
	flag.BoolVar(&o.Wide, "wide", false, "use rows of 2 KB, and some of 128 KB")
	flag.BoolVar(&o.Regular, "regular", false, "in place of the random clients: statuses that cancel in a checksum, and 240 MB of rising keys under staggered instants")
	flag.Func("node-flags", "further `flags` for every node, separated by spaces", func(list string) error {
		o.local.NodeFlags = strings.Fields(list)
		return nil
	})
	flag.StringVar(&o.Dir, "dir", "", "new `folder` for the record, data and logs (default a temporary one, kept if a promise broke)")
	flag.StringVar(&o.local.Binary, "binary", "", "the tidemark `executable`, for the nodes and for a partner that runs pull (default built from this module, with clocks that can be stepped; with --url, no such partner)")
	flag.IntVar(&o.local.Nodes, "nodes", 5, "storage nodes to start")
	flag.IntVar(&o.local.ExportNodes, "export-nodes", 2, "export nodes to start; with 0, their kinds of fault are left out")
	flag.IntVar(&o.local.Zones, "zones", 0, "zones to deal the nodes out to; with 3 or more, the default faults are lost zones and a long reboot")
	flag.DurationVar(&o.local.WaitLimit, "wait-limit", 2*time.Second, "how long a write or a pin may take while only export nodes fail; 0 on a busy machine")
	flag.IntVar(&o.local.Port, "port", 0, "the first node's port (default any)")
	flag.Func("faults", "inject only these, separated by commas: "+strings.Join(faults.Kinds(), ", "), func(list string) error {
		o.local.Kinds = strings.FieldsFunc(list, func(r rune) bool { return r == ',' })
		return nil
	})
	flag.BoolVar(&o.local.EveryRole, "every-role", false, "aim each kind at the oracle, the hot range's leader and a serving node in turn, or at one export node and then at all, not at just one of those")
	flag.StringVar(&o.urls, "url", "", "node `URLs` of a running cluster, separated by commas; no faults are injected")
	flag.StringVar(&o.key, "key", "", "that cluster's admin key (default $TIDEMARK_KEY)")
	flag.StringVar(&o.check, "check", "", "only check the record in this `file`")
	flag.Parse()

	verdict, err := o.run()
	if err != nil {
		fmt.Fprintln(os.Stderr, "faults:", err)
		os.Exit(2)
	}
	faults.Report(os.Stdout, verdict)
	if len(verdict.Broken) > 0 {
		os.Exit(1)
	}
}

func (o options) run() (verdict history.Verdict, err error) {
	switch {
	case flag.NArg() > 0 || o.Rate < 1 || o.local.Nodes < 4 || o.local.ExportNodes < 0:
		return verdict, errors.New("there are no arguments but flags, --rate is at least 1, --nodes at least 4, and --export-nodes at least 0")
	case o.check != "":
		return faults.Check(o.check)
	case o.Seed == 0:
		o.Seed = uint64(rand.Uint32())
	}
	if o.Dir == "" {
		if o.Dir, err = os.MkdirTemp("", "tidemark-faults-"); err != nil {
			return verdict, err
		}
		defer func() {
			if err == nil && len(verdict.Broken) == 0 {
				err = os.RemoveAll(o.Dir)
			}
		}()
	}
	// The first signal ends the faults, and the run is still checked; a second ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	if o.local.Binary == "" && o.urls == "" {
		if o.local.Binary, err = faults.Build(ctx, o.Dir); err != nil {
			return verdict, err
		}
		if o.local.NextBinary, err = faults.BuildNext(ctx, filepath.Join(o.Dir, "next")); err != nil {
			return verdict, err
		}
	}
	o.Command = o.local.Binary
	if o.urls != "" {
		return faults.Observe(ctx, o.Config, strings.Split(o.urls, ","), cmp.Or(o.key, os.Getenv("TIDEMARK_KEY")))
	}
	return faults.Inject(ctx, o.Config, o.local)
}
