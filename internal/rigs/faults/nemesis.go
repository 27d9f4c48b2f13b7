package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const (
	deadAfter = 8 * time.Second
	// buildUp is how long a crowd or wide rows load the cluster before each fault.
	buildUp = 5 * time.Second
)

// Local describes the cluster that [Inject] starts, and what befalls it.
type Local struct {
	Binary      string // from [Build], if clocks are to be stepped
	NextBinary  string // from [BuildNext]; without it, there is no rolling upgrade
	Nodes       int    // at least 4, so that a dead node's replicas have somewhere to go
	ExportNodes int
	Zones       int      // that the nodes of each role are dealt out to
	Port        int      // 0 for any
	Kinds       []string // of [Kinds]; if empty, all that this machine permits
	NodeFlags   []string // for every node; they override the suite's own
	EveryRole   bool     // each kind strikes each role in every round
	// WaitLimit, if set, is how long a write or a pin may take while only export nodes fail. None may then be refused.
	// That takes a machine with time to spare. Without it, they must only end before the fault does.
	WaitLimit time.Duration
}

// nemesis injects faults.
type nemesis struct {
	*workload
	cfg                Config
	cluster            *localcluster.Cluster
	network            *localcluster.Network
	members            []*localcluster.Node // the storage nodes that should be up between faults
	exporters          []*localcluster.Node // likewise, the export nodes
	waitLimit          time.Duration
	smallDisk          *localcluster.Node
	binary, nextBinary string // the first is for new nodes
	crashes            chan error
}

// Inject starts a cluster, and runs the clients against it while it suffers one fault after another.
func Inject(ctx context.Context, cfg Config, local Local) (_ history.Verdict, err error) {
	deck, err := chooseKinds(local.Kinds, local.ExportNodes, local.Zones)
	if err != nil {
		return history.Verdict{}, err
	}
	if local.NextBinary == "" {
		if slices.Contains(local.Kinds, rollingUpgrade) {
			return history.Verdict{}, fmt.Errorf("the fault %s needs executables that are built from this module", rollingUpgrade)
		}
		deck = slices.DeleteFunc(deck, func(k kind) bool { return k.name == rollingUpgrade })
	}
	for i := range deck {
		deck[i].thorough = deck[i].thorough || local.EveryRole
	}
	n := &nemesis{cfg: cfg, network: localcluster.NewNetwork(0), crashes: make(chan error, 1), waitLimit: local.WaitLimit, binary: local.Binary, nextBinary: local.NextBinary}
	defer n.network.Close()
	dir := filepath.Join(cfg.Dir, "cluster")
	var disks smallDisks
	defer func() { err = errors.Join(err, disks.unmount()) }()
	fills := func(k kind) bool { return k.name == fullDisk || k.name == exportFullDisk }
	if slices.ContainsFunc(deck, fills) {
		switch refusal := disks.mount(filepath.Join(dir, "1")); {
		case refusal == nil:
		case len(local.Kinds) > 0:
			return history.Verdict{}, refusal
		default:
			fmt.Fprintf(cfg.Log, "leaving out full disks: %v\n", refusal)
			deck = slices.DeleteFunc(deck, fills)
		}
	}
	flags := []string{"--split-bytes", "131072", "--dead-after", deadAfter.String(), "--memory-bytes", strconv.Itoa(64 << 20)}
	if slices.ContainsFunc(deck, func(k kind) bool { return k.name == longReboot }) {
		flags = append(flags, "--memory-limit", shortLogMemory)
	}
	if cfg.Regular {
		flags = append(flags, regularFlags...)
	}
	n.cluster, err = localcluster.Start(ctx, localcluster.Config{
		Binary: local.Binary, Dir: dir, Nodes: local.Nodes, ExportNodes: local.ExportNodes, Zones: local.Zones, Port: local.Port, Advertise: localcluster.RelayHost,
		OnNew: func(node *localcluster.Node) (err error) {
			node.Command[0] = n.binary
			node.Sheltered = true // after an interrupt, the clients still need the nodes to settle their transactions
			if node.Export && len(disks) > 0 {
				err = disks.mount(node.Dir)
			}
			return errors.Join(err, GiveClock(node), n.network.Attach(node))
		},
		NodeFlags: append(flags, local.NodeFlags...),
		OnExit: func(node *localcluster.Node, exit error) {
			if exit != nil { // a drained node ends by itself, without an error
				select {
				case n.crashes <- node.ExitError():
				default:
				}
			}
		},
	})
	if err != nil {
		return history.Verdict{}, err
	}
	defer n.cluster.Kill()
	n.smallDisk = n.cluster.Nodes()[0]
	return cfg.run(ctx, n.cluster.URLs(), n.cluster.AdminKey(), func(w *workload) {
		n.workload = w
		w.calm.Store(true)
		n.setMembers(n.cluster.AllNodes())
		if err := n.schedule(ctx, deck); err != nil && ctx.Err() == nil {
			n.record.Complain(history.Healing, "%v", err)
		}
		for _, node := range n.cluster.AllNodes() {
			if err := HiddenCrash(node); err != nil {
				n.record.Complain(history.Healing, "%v", err)
			}
		}
	})
}

// schedule deals the kinds of fault in shuffled rounds. It always completes the first.
func (n *nemesis) schedule(ctx context.Context, deck []kind) error {
	rng := rand.New(rand.NewPCG(n.cfg.Seed, 1<<32))
	end := n.record.Now() + n.cfg.Duration
	if _, err := n.awaitWhole(ctx, &injection{}); err != nil {
		return err
	}
	for round := 0; ; round++ {
		for _, i := range rng.Perm(len(deck)) {
			if round > 0 && n.record.Now() > end {
				return nil
			}
			dice := rand.New(rand.NewPCG(rng.Uint64(), 0))
			targets := roles
			if deck[i].harm != nil {
				targets = exportRoles
			}
			if drawn := dice.IntN(len(targets)); !deck[i].thorough {
				targets = targets[drawn : drawn+1]
			}
			for _, target := range targets {
				if err := n.inject(ctx, deck[i], target, dice); err != nil {
					return fmt.Errorf("%s: %w", deck[i].name, err)
				}
				if deck[i].harm != nil {
					sleep(ctx, n.waitLimit) // a request that began in this fault is held to the limit, so the next one must not strike it
				}
			}
		}
	}
}

// injection is one fault while it is being injected.
type injection struct {
	*rand.Rand
	node    *localcluster.Node
	victims []*localcluster.Node // that node, or the export nodes that are struck in its place
	stores  []int                // the ids under which the cluster knows their data
	// lost says that the data is gone, so the cluster is not whole until it has forgotten those ids.
	lost bool
	// dead says that the node will not return, so the cluster is whole once it does without it.
	dead bool
}

func (n *nemesis) inject(ctx context.Context, k kind, target role, rng *rand.Rand) error {
	n.calm.Store(false)
	if n.crowd > 1 || n.wide {
		sleep(ctx, buildUp)
	}
	b := &injection{Rand: rng}
	f := history.Fault{Kind: k.name, EvictsPins: k.name == fullDisk, OfExportNodes: k.harm != nil}
	var err error
	if k.harm != nil {
		k.strike = func(n *nemesis, ctx context.Context, b *injection) error { return n.strikeExporters(ctx, b, k.harm) }
		f.WaitLimit = n.waitLimit
		err = n.aimAtExporters(ctx, b, target)
	} else {
		target, err = n.aim(ctx, b, k, target)
		b.victims = []*localcluster.Node{b.node}
	}
	if err != nil {
		return err
	}
	for _, node := range b.victims {
		f.Target += fmt.Sprintf("node %d, ", node.Number)
		f.Nodes = append(f.Nodes, node.URL)
	}
	f.Target += string(target)
	f.Start = n.record.Now()
	defer func() {
		f.End = n.record.Now()
		n.record.Add(history.Event{Fault: &f})
	}()
	fmt.Fprintf(n.cfg.Log, "%7.1fs  %s: %s\n", f.Start.Seconds(), f.Kind, f.Target)
	err = k.strike(n, ctx, b)
	n.calm.Store(true)
	if err != nil {
		return err
	}
	struck := n.record.Now()
	whole, err := n.awaitWhole(ctx, b)
	f.Repair = whole - struck
	if err != nil || !b.dead {
		return err
	}
	if err := n.drain(ctx, b); err != nil {
		return err
	}
	_, err = n.awaitWhole(ctx, b)
	return err
}

// member returns the member that has a URL, its own or its relay's, or nil.
func (n *nemesis) member(url string) *localcluster.Node {
	for _, node := range n.everyone() {
		if url == node.URL || strings.HasSuffix(url, "//"+localcluster.Relayed(node.Addr)) {
			return node
		}
	}
	return nil
}

// everyone returns the members of both roles.
func (n *nemesis) everyone() []*localcluster.Node { return slices.Concat(n.members, n.exporters) }

func (n *nemesis) setMembers(everyone []*localcluster.Node) {
	n.members, n.exporters = nil, nil
	var urls []string
	for _, node := range everyone {
		urls = append(urls, node.URL)
		if node.Export {
			n.exporters = append(n.exporters, node)
		} else {
			n.members = append(n.members, node)
		}
	}
	n.setNodes(urls)
}

// awaitWhole returns when the cluster became whole: every member serves, it knows of no others,
// and every range has all its replicas.
func (n *nemesis) awaitWhole(ctx context.Context, b *injection) (since time.Duration, _ error) {
	return n.awaitFlawless(ctx, n.crashes, func(ctx context.Context) error { return n.flaw(ctx, b) })
}

func (n *nemesis) flaw(ctx context.Context, b *injection) error {
	if err := n.silentNode(ctx); err != nil {
		return err
	}
	s, ok := n.status(ctx)
	up := 0
	for _, node := range s.Nodes {
		switch struck := slices.Contains(b.stores, node.ID); {
		case node.State == "up" && n.member(node.URL) != nil && (!struck || !b.lost):
			up++
		case node.State != "down" || !struck || !b.dead:
			ok = false
		}
	}
	if !ok || up != len(n.everyone()) || s.UnderReplicated > 0 {
		return fmt.Errorf("the status is %+v", s)
	}
	return nil
}
