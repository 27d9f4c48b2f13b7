package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/host"
	"github.com/quarrytide/tidemark/internal/tools/bench"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// maxHogs keeps a mistyped --hog from locking up the machine.
const maxHogs = 1024

// benchCluster holds the bench's flags for the local cluster of --dev.
type benchCluster struct {
	localcluster.Config
	flags    *pflag.FlagSet // all need --dev
	settings *nodeSettings
	model    bench.Model

	killNode, rebootNode int
	killZone, cutZone    int
	rollingRestart       bool
	killAfter, killFor   time.Duration
	hogs                 int

	storageCPUs, exportCPUs   host.Cores
	storageProcs, exportProcs int
}

func newBenchCluster() *benchCluster {
	f := pflag.NewFlagSet("dev", pflag.ContinueOnError)
	d := &benchCluster{flags: f, settings: newNodeSettings(sharedMemory)}
	f.SortFlags = false
	f.IntVar(&d.Zones, "zones", 0, "with --dev: deal the nodes of each role out to `N` zones")
	f.IntVar(&d.ExportNodes, "export-nodes", 0, "with --dev: start `M` export nodes too")
	f.StringVar(&d.Dir, "dir", "", "with --dev: keep the cluster in this `folder` (default: a temporary one)")
	f.IntVar(&d.Port, "port", 0, "with --dev: the first node's port (default: a free one)")
	f.BoolVar(&d.TLS, "tls", false, "with --dev: the nodes serve HTTPS")
	f.StringVar(&d.Binary, "node-binary", "", "with --dev: the nodes run this `file`, such as another release (default: this program)")
	f.IntVar(&d.storageProcs, "node-procs", 0, "with --dev: each storage node behaves as on a machine of `N` cores (default: all that it may use)")
	f.IntVar(&d.exportProcs, "export-procs", 0, "with --dev: each export node behaves as on a machine of `N` cores (default: all that it may use)")
	f.DurationVar(&d.model.RoundTrip, "round-trip", 0, "with --dev: add this to each round trip between nodes, and between the live load and a node")
	f.Var(&d.model.Steal, "steal", "with --dev: stop a node for a part of every period, as in all=2ms/20ms; NODE is a number, all, meta or hot")
	f.Var(&d.model.NightSteal, "night-steal", "with --dev: the same, only in the night")
	f.IntVar(&d.killNode, "kill-node", 0, "with --dev: kill node `N` (from 1; export nodes come last) in the night, and restart it")
	f.IntVar(&d.killZone, "kill-zone", 0, "with --zones: kill all nodes of zone `N` (from 1) in the night, and restart them")
	f.IntVar(&d.cutZone, "cut-zone", 0, "with --zones: cut zone `N` off from the other nodes and all clients in the night, and join it again")
	f.IntVar(&d.rebootNode, "reboot-node", 0, "with --dev: stop node `N` in good order in the night, and restart it; no request may fail")
	f.BoolVar(&d.rollingRestart, "rolling-restart", false, "with --dev: restart every node in turn in the night; no request may fail")
	f.DurationVar(&d.killAfter, "kill-after", 3*time.Second, "how far into the night any of those begins")
	f.DurationVar(&d.killFor, "kill-for", 5*time.Second, "how long the node or the zone stays away")
	f.IntVar(&d.hogs, "hog", 0, "with --dev: keep `N` processes spinning on the storage nodes' cores in the night, to see the gates fail")
	f.StringVar((*string)(&d.storageCPUs), "storage-cpus", "", "with --dev: the storage nodes' `cores`, such as 0-15 (needs Linux's taskset)")
	f.StringVar((*string)(&d.exportCPUs), "export-cpus", "", "with --dev: the export nodes' `cores` (default: those of the storage nodes)")
	f.AddFlagSet(d.settings.flags)
	return d
}

func (d *benchCluster) validate() error {
	nodes := d.Nodes + d.ExportNodes
	missing := func(t bench.Theft) bool {
		number, _ := strconv.Atoi(t.From)
		return number > nodes
	}
	switch given := changedArgs(d.flags); {
	case d.Nodes == 0 && len(given) > 0:
		name, _, _ := strings.Cut(given[0], "=")
		return fmt.Errorf("%s needs --dev", name)
	case min(d.Nodes, d.Zones, d.ExportNodes, d.storageProcs, d.exportProcs) < 0:
		return errors.New("--dev, --zones, --export-nodes, --node-procs and --export-procs must not be negative")
	case d.model.RoundTrip < 0 || d.model.RoundTrip > time.Second:
		return errors.New("--round-trip must be from 0 to 1s")
	case d.outages() > 1:
		return errors.New("give only one of --kill-node, --kill-zone, --cut-zone, --reboot-node and --rolling-restart")
	case min(d.killNode, d.rebootNode) < 0 || max(d.killNode, d.rebootNode) > nodes:
		return errors.New("--kill-node and --reboot-node must name one of the nodes of --dev")
	case min(d.killZone, d.cutZone) < 0 || max(d.killZone, d.cutZone) > d.Zones:
		return errors.New("--kill-zone and --cut-zone must name one of the --zones")
	case slices.ContainsFunc(slices.Concat(d.model.Steal, d.model.NightSteal), missing):
		return errors.New("--steal and --night-steal must name nodes of --dev")
	case d.hogs < 0 || d.hogs > maxHogs:
		return fmt.Errorf("--hog must be from 0 to %d", maxHogs)
	}
	return d.settings.check()
}

// start starts the cluster, and points env at it.
func (d *benchCluster) start(ctx context.Context, env *bench.Env, fail func(error)) (err error) {
	cfg, m := d.Config, &d.model
	cfg.NodeFlags, cfg.OnNew = changedArgs(d.settings.flags), d.prepare
	cfg.OnExit = func(n *localcluster.Node, _ error) { fail(n.ExitError()) }
	if m.RoundTrip > 0 || d.cutZone > 0 {
		m.Network, cfg.Advertise = localcluster.NewNetwork(m.RoundTrip/2), localcluster.RelayHost
	}
	if d.hogs > 0 {
		env.Hog = func(ctx context.Context) error { return d.storageCPUs.Hog(ctx, d.hogs) }
	}
	if m.Cluster, err = localcluster.Start(ctx, cfg); err != nil {
		return err
	}
	env.Model, env.Cluster = *m, client.Config{URLs: m.Cluster.URLs(), Key: m.Cluster.AdminKey(), TLS: m.Cluster.ClientTLS()}
	if m.Network != nil {
		env.Cluster.DialContext = localcluster.DialAsClient
		for i, url := range env.Cluster.URLs {
			env.Cluster.URLs[i] = localcluster.Relayed(url)
		}
	}
	env.Disturb, err = d.disturbance(env)
	return err
}

// disturbance returns nil if the flags ask for none.
func (d *benchCluster) disturbance(env *bench.Env) (bench.Disturbance, error) {
	o := bench.Outage{After: d.killAfter, For: d.killFor, Network: d.model.Network, Cluster: env.Cluster, Logf: env.Logf}
	o.Nodes = slices.DeleteFunc(d.model.Cluster.AllNodes(), func(n *localcluster.Node) bool {
		return !d.rollingRestart && n.Number != cmp.Or(d.killNode, d.rebootNode) && n.Zone != localcluster.ZoneName(cmp.Or(d.killZone, d.cutZone))
	})
	switch {
	case d.outages() == 0:
		return nil, nil
	case len(o.Nodes) == 0:
		return nil, usageErrorf("this cluster has no such node, or none in that zone")
	case d.rollingRestart:
		return o.RollingRestart, nil
	case d.rebootNode > 0:
		return o.Reboot, nil
	case d.cutZone > 0:
		return o.CutOff, nil
	}
	return o.Crash, nil
}

// outages returns how many kinds of outage the flags ask for.
func (d *benchCluster) outages() (n int) {
	for _, asked := range []bool{d.killNode != 0, d.killZone != 0, d.cutZone != 0, d.rebootNode != 0, d.rollingRestart} {
		if asked {
			n++
		}
	}
	return n
}

const throughRelays, aroundRelays = "through", "around"

// partnersRoute sends the partners through the relays only if they are to be cut off too, since their bytes take CPU from the live load.
func (d *benchCluster) partnersRoute() string {
	switch {
	case d.cutZone > 0:
		return throughRelays
	case d.model.Network != nil:
		return aroundRelays
	}
	return ""
}

func (d *benchCluster) prepare(n *localcluster.Node) error {
	cores, procs := d.storageCPUs, d.storageProcs
	if n.Export {
		cores, procs = cmp.Or(d.exportCPUs, cores), d.exportProcs
	}
	n.Command = cores.Command(n.Command...)
	if procs > 0 {
		n.Env = append(n.Env, fmt.Sprint("GOMAXPROCS=", procs))
	}
	if d.model.Network == nil {
		return nil
	}
	return d.model.Network.Attach(n)
}

// stop ends whatever start has started, even if that failed.
func (d *benchCluster) stop() {
	if d.model.Cluster != nil {
		d.model.Cluster.Kill()
	}
	if d.model.Network != nil {
		d.model.Network.Close()
	}
}
