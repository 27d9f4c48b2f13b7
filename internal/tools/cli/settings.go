package cli

import (
	"log/slog"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/host"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

const minSplitBytes, minExportDiskBytes = 64 << 10, 1_000_000

// These describe the default of --memory-limit, in the help of a node and in that of a local cluster.
const (
	ownMemory    = "half of the machine's"
	sharedMemory = "none, but the nodes' rows share an eighth of the machine's"
)

// exportDeadAfter is the default for export nodes. It is short, since voters must scan a range that has no observer.
const exportDeadAfter = time.Minute

// nodeSettings are the flags that tune a node. The commands that start nodes check them, and hand them on.
type nodeSettings struct {
	flags                               *pflag.FlagSet
	splitBytes, cacheBytes, memoryBytes byteSize
	exportDiskBytes, memoryLimit        byteSize
	memory                              memory.Plan // made by check
	maxExports, observers               int
	deadAfter                           time.Duration
	trustDisks                          bool
	publicURL                           urlValue
	level                               slog.Level
}

func newNodeSettings(defaultMemory string) *nodeSettings {
	s := &nodeSettings{flags: pflag.NewFlagSet("node", pflag.ContinueOnError), splitBytes: 256 << 20}
	s.flags.Var(&s.splitBytes, "split-bytes", "split a range above this many bytes of rows")
	s.flags.Lookup("split-bytes").DefValue = "256MiB"
	s.flags.IntVar(&s.maxExports, "max-exports", 2048, "most active exports in the cluster")
	s.flags.IntVar(&s.observers, "observers", 2, "how many export nodes keep each range: 2, or 1 to halve their disk and their work for writes, and have storage nodes stand in for one that fails")
	s.flags.DurationVar(&s.deadAfter, "dead-after", 15*time.Minute, "rebuild a node's replicas once it has been silent this long; unless this is given, an export node's after a minute if they have no other observer")
	// With this, a cluster that has lost power comes back by itself although a node stays dead. It is off because a disk that is put back from an image
	// can then lose acknowledged writes. Turn it on where images are never restored. journal/demoting-silent-voters.md has the cases.
	s.flags.BoolVar(&s.trustDisks, "trust-disks", false, "vouch at every start that this node's disk was not put back from an image")
	s.flags.Var(&s.exportDiskBytes, "export-disk-bytes", "the most disk that a node spends on exports, history and cache together (default: a third of the disk, or all of an export node's)")
	s.flags.Var(&s.cacheBytes, "cache-bytes", "the most of --export-disk-bytes that goes to the cache (default: up to a fifth of the disk, or two thirds of an export node's)")
	s.flags.Var(&s.memoryLimit, "memory-limit", "the memory that a node keeps within, but for indexes that grow with its data; at least 512MiB (default: "+defaultMemory+")")
	s.flags.Var(&s.memoryBytes, "memory-bytes", "the part of --memory-limit for recently used rows; by itself it limits nothing else (default: a quarter)")
	s.flags.Var(&s.publicURL, "public-url", "what partners are given in place of a node's own address, such as a load balancer's URL; it may have a path")
	s.flags.TextVar(&s.level, "log-level", slog.LevelInfo, "`level` of a node's log: debug, info, warn or error")
	return s
}

func (s *nodeSettings) check() (err error) {
	switch {
	case s.splitBytes < minSplitBytes:
		return usageErrorf("--split-bytes must be at least %d", minSplitBytes)
	case s.flags.Changed("export-disk-bytes") && s.exportDiskBytes < minExportDiskBytes:
		return usageErrorf("--export-disk-bytes must be at least %d", minExportDiskBytes)
	case s.maxExports < 1:
		return usageErrorf("--max-exports must be at least 1")
	case s.observers != 1 && s.observers != 2:
		return usageErrorf("--observers must be 1 or 2")
	case s.deadAfter < 2*time.Second:
		return usageErrorf("--dead-after must be at least 2s")
	}
	if s.memory, err = memory.NewPlan(host.Memory(), int64(s.memoryLimit), int64(s.memoryBytes)); err != nil {
		return usageErrorf("--memory-limit: %v", err)
	}
	return nil
}

// changedArgs returns the flags that were set, as arguments.
func changedArgs(flags *pflag.FlagSet) (args []string) {
	flags.VisitAll(func(f *pflag.Flag) {
		if list, ok := f.Value.(pflag.SliceValue); ok && f.Changed {
			args = append(args, "--"+f.Name+"="+strings.Join(list.GetSlice(), ","))
		} else if f.Changed {
			args = append(args, "--"+f.Name+"="+f.Value.String())
		}
	})
	return args
}

// urlValue is a flag that holds a node's or a proxy's URL. An empty value means none.
type urlValue struct{ url.URL }

func (v *urlValue) Type() string { return "URL" }

func (v *urlValue) Set(raw string) error {
	v.URL = (url.URL{})
	if raw == "" {
		return nil
	}
	u, err := base.ParseURL(raw)
	if err == nil {
		v.URL = *u
	}
	return err
}
