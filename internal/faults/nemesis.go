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

	"github.com/quarrytide/tidemark/internal/faults/history"
	"github.com/quarrytide/tidemark/internal/localcluster"
)

const (
	deadAfter = 8 * time.Second
	healLimit = 2 * time.Minute
	// steadyFor is how long the cluster must look whole, since its status may be a little old.
	steadyFor = 2 * time.Second
)

// Local describes the cluster that [Inject] starts, and what befalls it.
type Local struct {
	Binary    string   // from [Build], if clocks are to be stepped
	Nodes     int      // at least 4, so that a dead node's replicas have somewhere to go
	Port      int      // 0 for any
	Kinds     []string // of [Kinds]; if empty, all that this machine permits
	EveryRole bool     // each kind strikes each role in every round
}

// nemesis injects faults.
type nemesis struct {
	*workload
	cfg       Config
	cluster   *localcluster.Cluster
	network   *network
	members   []*localcluster.Node // the nodes that should be up between faults
	smallDisk *localcluster.Node
	crashes   chan error
}

// Inject starts a cluster, and runs the clients against it while it suffers one fault after another.
func Inject(ctx context.Context, cfg Config, local Local) (_ history.Verdict, err error) {
	deck, err := chooseKinds(local.Kinds)
	if err != nil {
		return history.Verdict{}, err
	}
	for i := range deck {
		deck[i].thorough = deck[i].thorough || local.EveryRole
	}
	n := &nemesis{cfg: cfg, network: newNetwork(), crashes: make(chan error, 1)}
	defer n.network.close()
	dir := filepath.Join(cfg.Dir, "cluster")
	if i := slices.IndexFunc(deck, func(k kind) bool { return k.name == fullDisk }); i >= 0 {
		switch unmount, refusal := mountSmallDisk(filepath.Join(dir, "1")); {
		case refusal == nil:
			defer func() { err = errors.Join(err, unmount()) }()
		case len(local.Kinds) > 0:
			return history.Verdict{}, refusal
		default:
			fmt.Fprintf(cfg.Log, "leaving out %s: %v\n", fullDisk, refusal)
			deck = slices.Delete(deck, i, i+1)
		}
	}
	flags := []string{"--split-bytes", "131072", "--dead-after", deadAfter.String(), "--memory-bytes", strconv.Itoa(64 << 20)}
	n.cluster, err = localcluster.Start(ctx, localcluster.Config{
		Binary: local.Binary, Dir: dir, Nodes: local.Nodes, Port: local.Port, Advertise: relayHost,
		OnNew:     func(node *localcluster.Node) error { return errors.Join(GiveClock(node), n.network.attach(node)) },
		NodeFlags: flags,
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
	n.members = n.cluster.Nodes()
	n.smallDisk = n.members[0]
	return cfg.run(ctx, n.cluster.URLs(), n.cluster.AdminKey(), func(w *workload) {
		n.workload = w
		if err := n.schedule(ctx, deck); err != nil && ctx.Err() == nil {
			n.record.Complain(history.Healing, "%v", err)
		}
		for _, node := range n.cluster.Nodes() {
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
	if _, err := n.awaitWhole(ctx, &blow{}); err != nil {
		return err
	}
	for round := 0; ; round++ {
		for _, i := range rng.Perm(len(deck)) {
			if round > 0 && n.record.Now() > end {
				return nil
			}
			dice := rand.New(rand.NewPCG(rng.Uint64(), 0))
			targets := []role{roles[dice.IntN(len(roles))]}
			if deck[i].thorough {
				targets = roles
			}
			for _, target := range targets {
				if err := n.inject(ctx, deck[i], target, dice); err != nil {
					return fmt.Errorf("%s: %w", deck[i].name, err)
				}
			}
		}
	}
}

// blow is one fault in the making.
type blow struct {
	*rand.Rand
	node  *localcluster.Node
	store int // the id under which the cluster knows the node's data
	// lost says that the data is gone, so the cluster is not whole until it has forgotten that id.
	lost bool
	// dead says that the node will not return, so the cluster is whole once it does without it.
	dead bool
}

func (n *nemesis) inject(ctx context.Context, k kind, target role, rng *rand.Rand) error {
	b := &blow{Rand: rng}
	target, err := n.aim(ctx, b, k, target)
	if err != nil {
		return err
	}
	f := history.Fault{Kind: k.name, Target: fmt.Sprintf("node %d, %s", b.node.Number, target), Node: b.node.URL, EvictsPins: k.name == fullDisk}
	f.Start = n.record.Now()
	defer func() {
		f.End = n.record.Now()
		n.record.Add(history.Event{Fault: &f})
	}()
	fmt.Fprintf(n.cfg.Log, "%7.1fs  %s: %s\n", f.Start.Seconds(), f.Kind, f.Target)
	if err := k.strike(n, ctx, b); err != nil {
		return err
	}
	struck := n.record.Now()
	whole, err := n.awaitWhole(ctx, b)
	if f.Repair = whole - struck; err != nil || !b.dead {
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
	for _, node := range n.members {
		if url == node.URL || strings.HasSuffix(url, "//"+relayAddr(node)) {
			return node
		}
	}
	return nil
}

func (n *nemesis) setMembers(members []*localcluster.Node) {
	n.members = members
	var urls []string
	for _, node := range members {
		urls = append(urls, node.URL)
	}
	n.setNodes(urls)
}

// awaitWhole returns when the cluster became whole: every member serves, it knows of no others,
// and every range has all its replicas.
func (n *nemesis) awaitWhole(ctx context.Context, b *blow) (since time.Duration, _ error) {
	ctx, cancel := context.WithTimeout(ctx, healLimit)
	defer cancel()
	var last error
	for since = n.record.Now(); sleep(ctx, 100*time.Millisecond); {
		select {
		case err := <-n.crashes:
			return since, err
		default:
		}
		if flaw := n.flaw(ctx, b); flaw != nil {
			if since = n.record.Now(); ctx.Err() == nil {
				last = flaw
			}
		} else if n.record.Now()-since >= steadyFor {
			return since, nil
		}
	}
	return since, errors.Join(fmt.Errorf("not whole after %v", healLimit), last)
}

func (n *nemesis) flaw(ctx context.Context, b *blow) error {
	for _, node := range n.members {
		if call := n.once(ctx, node.URL, firstTimeout, request{path: "/healthz"}); !call.OK() {
			return fmt.Errorf("node %d does not serve: %v", node.Number, call)
		}
	}
	s, ok := n.status(ctx)
	up := 0
	for _, node := range s.Nodes {
		switch struck := node.ID == b.store; {
		case node.State == "up" && n.member(node.URL) != nil && (!struck || !b.lost):
			up++
		case node.State != "down" || !struck || !b.dead:
			ok = false
		}
	}
	if !ok || up != len(n.members) || s.UnderReplicated > 0 {
		return fmt.Errorf("the status is %+v", s)
	}
	return nil
}
