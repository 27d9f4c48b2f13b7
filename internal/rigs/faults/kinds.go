package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const fullDisk = "full-disk"

// kind is a kind of fault. Its strike function does the harm, and then does what an operator would do to mend it.
type kind struct {
	name    string
	strike  func(*nemesis, context.Context, *injection) error
	zoned   bool // it needs three zones or more
	removes bool // the node leaves for good
	// thorough makes the kind strike each role in every round. Other kinds draw one role at random.
	thorough bool
	// harm is set, in place of strike, for a kind that befalls export nodes.
	harm harm
}

var kinds = slices.Concat(storageKinds, exportKinds, outageKinds)

var storageKinds = []kind{
	{name: "kill", strike: (*nemesis).kill},
	{name: "kill-twice", strike: (*nemesis).killTwice},
	{name: "kill-all", strike: (*nemesis).killAll},
	{name: "rolling-restart", strike: (*nemesis).rollingRestart},
	{name: rollingUpgrade, strike: (*nemesis).rollingUpgrade},
	{name: "secret-change", strike: (*nemesis).changeSecret},
	{name: "pause", strike: (*nemesis).pause},
	{name: "long-pause", strike: (*nemesis).longPause},
	{name: "suspend", strike: (*nemesis).suspend},
	{name: "isolate", strike: partition(func(node, _, from, to int) bool { return (from == node) != (to == node) })},
	{name: "mute", strike: partition(func(node, _, from, _ int) bool { return from == node })},
	{name: "deafen", strike: partition(func(node, _, _, to int) bool { return to == node })},
	{name: "cut-one-link", strike: partition(func(node, other, from, to int) bool {
		return from == node && to == other || from == other && to == node
	})},
	{name: "split-off-two", strike: partition(func(node, other, from, to int) bool {
		return (from == node || from == other) != (to == node || to == other)
	})},
	{name: "flickering-links", strike: (*nemesis).flicker},
	{name: "stutter", strike: (*nemesis).stutter},
	{name: "slow-machine", strike: (*nemesis).slowDown},
	{name: "empty-disk", strike: (*nemesis).emptyDisk},
	{name: "fail-in-repair", strike: (*nemesis).failInRepair},
	{name: "old-copy-stopped", strike: (*nemesis).oldCopyStopped},
	{name: "old-copy-running", strike: (*nemesis).oldCopyRunning},
	{name: "old-disk-image", strike: (*nemesis).oldDiskImage},
	{name: "old-image-unwitnessed", strike: (*nemesis).oldImageUnwitnessed},
	{name: "corrupt-store", strike: corrupt(StoreFiles, RunFiles)},
	{name: "corrupt-log", strike: corrupt(LogFiles)},
	{name: fullDisk, strike: (*nemesis).fillDisk},
	{name: "add-and-drain", strike: (*nemesis).addAndDrain, removes: true},
	{name: "dead-for-good", strike: (*nemesis).deadForGood, removes: true},
	{name: "kill-all-one-for-good", strike: (*nemesis).killAllOneForGood, removes: true},
	{name: "clock-ahead", strike: wrongClock(1), thorough: true},
	{name: "clock-behind", strike: wrongClock(-1), thorough: true},
}

// Kinds returns the names of the kinds of fault.
func Kinds() (names []string) {
	for _, k := range kinds {
		names = append(names, k.name)
	}
	return names
}

func chooseKinds(names []string, exportNodes, zones int) (chosen []kind, _ error) {
	switch {
	case len(names) > 0:
	case zones >= 3:
		return slices.Clone(outageKinds), nil
	case exportNodes == 0:
		return slices.Clone(storageKinds), nil
	default:
		return slices.Concat(storageKinds, exportKinds), nil
	}
	for _, name := range names {
		i := slices.Index(Kinds(), name)
		if i < 0 {
			return nil, fmt.Errorf("%q is not among the faults %v", name, Kinds())
		}
		if kinds[i].harm != nil && exportNodes == 0 {
			return nil, fmt.Errorf("the fault %s needs export nodes", name)
		}
		if kinds[i].zoned && zones < 3 {
			return nil, fmt.Errorf("the fault %s needs three zones", name)
		}
		chosen = append(chosen, kinds[i])
	}
	return chosen, nil
}

// hold waits while a fault lasts, for between less than an election and more than a node's lease on the catalog.
func (b *injection) hold(ctx context.Context) {
	sleep(ctx, between(b.Rand, 300*time.Millisecond, 6*time.Second))
}

func (n *nemesis) other(b *injection) *localcluster.Node {
	return n.members[(slices.Index(n.members, b.node)+1+b.IntN(len(n.members)-1))%len(n.members)]
}

func (n *nemesis) kill(ctx context.Context, b *injection) error {
	b.node.Kill()
	b.hold(ctx)
	return b.node.Start()
}

// killTwice kills a node again while it recovers, and a second node with it.
func (n *nemesis) killTwice(ctx context.Context, b *injection) error {
	if err := n.kill(ctx, b); err != nil {
		return err
	}
	sleep(ctx, between(b.Rand, 0, time.Second))
	return crash(ctx, b, []*localcluster.Node{b.node, n.other(b)})
}

func (n *nemesis) killAll(ctx context.Context, b *injection) error {
	return crash(ctx, b, n.everyone())
}

// crash kills nodes at one moment, and brings them back one by one.
func crash(ctx context.Context, b *injection, nodes []*localcluster.Node) error {
	err := localcluster.KillTogether(nodes...)
	b.hold(ctx)
	for _, i := range b.Perm(len(nodes)) {
		err = errors.Join(err, nodes[i].Start())
		sleep(ctx, between(b.Rand, 0, 500*time.Millisecond))
	}
	return err
}

func (n *nemesis) rollingRestart(ctx context.Context, _ *injection) error {
	for _, node := range n.everyone() {
		if err := errors.Join(node.Stop(), node.Restart(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (n *nemesis) pause(ctx context.Context, b *injection) error {
	err := b.node.Pause()
	b.hold(ctx)
	return errors.Join(err, b.node.Resume())
}

// longPause wakes a node that has been given up for dead.
func (n *nemesis) longPause(ctx context.Context, b *injection) error {
	err := b.node.Pause()
	sleep(ctx, deadAfter)
	b.hold(ctx)
	return errors.Join(err, b.node.Resume())
}

// partition turns a rule into a fault. The rule is given the target, some other node, and a message's two ends.
func partition(rule func(node, other, from, to int) bool) func(*nemesis, context.Context, *injection) error {
	return func(n *nemesis, ctx context.Context, b *injection) error {
		other := n.other(b).Number
		n.network.Partition(func(from, to int) bool { return rule(b.node.Number, other, from, to) })
		defer n.network.Partition(nil)
		b.hold(ctx)
		b.hold(ctx)
		return nil
	}
}

// flicker keeps holding up another few links, each one way, for about as long as the nodes' timeouts.
// So messages overtake each other, and arrive after their senders were given up on.
func (n *nemesis) flicker(ctx context.Context, b *injection) error {
	defer n.network.Partition(nil)
	for range 12 {
		held := map[[2]int]bool{}
		all := n.everyone()
		for range all {
			held[[2]int{all[b.IntN(len(all))].Number, all[b.IntN(len(all))].Number}] = true
		}
		n.network.Partition(func(from, to int) bool { return held[[2]int{from, to}] })
		sleep(ctx, between(b.Rand, 200*time.Millisecond, 1500*time.Millisecond))
		n.network.Partition(nil)
		sleep(ctx, between(b.Rand, 0, 500*time.Millisecond))
	}
	return nil
}

// stutter freezes one node after another, each for about as long as an election takes.
func (n *nemesis) stutter(ctx context.Context, b *injection) (err error) {
	for range 8 {
		err = errors.Join(err, b.node.Pause())
		sleep(ctx, between(b.Rand, 200*time.Millisecond, 2*time.Second))
		err = errors.Join(err, b.node.Resume())
		sleep(ctx, between(b.Rand, 0, 500*time.Millisecond))
		b.node = n.other(b)
	}
	return err
}

// slowDown stops a node for 80 ms of every 100, for long enough that it loses its leaderships.
func (n *nemesis) slowDown(ctx context.Context, b *injection) error {
	ctx, cancel := context.WithTimeout(ctx, between(b.Rand, 8*time.Second, 12*time.Second))
	defer cancel()
	b.node.Steal(ctx, 80*time.Millisecond, 100*time.Millisecond, b.Rand)
	return nil
}

func (n *nemesis) emptyDisk(_ context.Context, b *injection) error {
	b.node.Kill()
	b.lost = true
	return errors.Join(EmptyFolder(b.node.Dir), b.node.Start())
}

func backupOf(node *localcluster.Node) string { return node.Dir + ".backup" }

func (n *nemesis) oldCopyStopped(ctx context.Context, b *injection) error {
	err := errors.Join(b.node.Stop(), CopyFolder(backupOf(b.node), b.node.Dir), b.node.Restart(ctx))
	return errors.Join(err, n.goBack(ctx, b))
}

func (n *nemesis) oldCopyRunning(ctx context.Context, b *injection) error {
	return errors.Join(CopyFolder(backupOf(b.node), b.node.Dir), n.goBack(ctx, b))
}

func (n *nemesis) oldDiskImage(ctx context.Context, b *injection) error {
	err := errors.Join(b.node.Pause(), CopyFolder(backupOf(b.node), b.node.Dir), b.node.Resume())
	return errors.Join(err, n.goBack(ctx, b))
}

// goBack lets a node acknowledge more writes, and then starts it from the backup. It catches up under its old id, unless the copy is torn.
func (n *nemesis) goBack(ctx context.Context, b *injection) error {
	sleep(ctx, time.Second)
	b.hold(ctx)
	b.node.Kill()
	return errors.Join(Restore(b.node.Dir, backupOf(b.node)), os.RemoveAll(backupOf(b.node)), b.node.Start())
}

// corrupt damages files, and restarts the node so that it cannot answer from memory. Damage to a
// block that nobody reads stays hidden, and with the next fault would make two lost stores. So if the
// node has not given up its data after a while, it gets a new disk.
func corrupt(patterns ...string) func(*nemesis, context.Context, *injection) error {
	return func(n *nemesis, ctx context.Context, b *injection) error {
		b.node.Kill()
		var files int
		var err error
		for _, pattern := range patterns {
			more, failure := Corrupt(b.node.Dir, pattern, b.Rand)
			files, err = files+more, errors.Join(err, failure)
		}
		if err := errors.Join(err, b.node.Start()); err != nil {
			return err
		}
		b.lost = true
		for end := time.Now().Add(10 * time.Second); time.Now().Before(end) && sleep(ctx, 200*time.Millisecond); {
			var s status
			n.once(ctx, n.shuffledNodes()[0], firstTimeout, request{path: "/v1/status", into: &s})
			for _, node := range s.Nodes {
				if n.member(node.URL) == b.node && !slices.Contains(b.stores, node.ID) {
					return nil
				}
			}
		}
		fmt.Fprintf(n.cfg.Log, "          the damage to %d files stayed hidden\n", files)
		return n.emptyDisk(ctx, b)
	}
}

// fillDisk takes every byte of a node's disk, and whatever the node frees.
func (n *nemesis) fillDisk(ctx context.Context, b *injection) error {
	ctx, cancel := context.WithTimeout(ctx, between(b.Rand, 3*time.Second, 12*time.Second))
	defer cancel()
	return keepFull(ctx, b.node)
}

// keepFull frees the disk again once ctx ends.
func keepFull(ctx context.Context, node *localcluster.Node) error {
	filler := filepath.Join(node.Dir, "filler")
	err := fill(filler)
	for err == nil && sleep(ctx, 100*time.Millisecond) {
		err = fill(filler)
	}
	return errors.Join(err, os.Remove(filler))
}

func (n *nemesis) addNode(ctx context.Context) error {
	node, err := n.cluster.AddNode(ctx)
	if err == nil {
		n.setMembers(append(n.everyone(), node))
	}
	return err
}

func (n *nemesis) dismiss(nodes ...*localcluster.Node) {
	n.setMembers(slices.DeleteFunc(n.everyone(), func(m *localcluster.Node) bool { return slices.Contains(nodes, m) }))
}

func (n *nemesis) addAndDrain(ctx context.Context, b *injection) error {
	if err := n.addNode(ctx); err != nil {
		return err
	}
	b.hold(ctx)
	n.dismiss(b.node)
	return n.drain(ctx, b)
}

func (n *nemesis) drain(ctx context.Context, b *injection) error {
	b.lost, b.dead = true, false
	ctx, cancel := context.WithTimeout(ctx, healLimit)
	defer cancel()
	for _, id := range b.stores {
		if call := n.insist(ctx, request{method: http.MethodDelete, path: fmt.Sprint("/v1/nodes/", id)}); !call.OK() {
			return fmt.Errorf("draining the node with id %d: %v", id, call)
		}
	}
	return nil
}

// deadForGood has a spare node ready, so that the cluster keeps its size.
func (n *nemesis) deadForGood(ctx context.Context, b *injection) error {
	if err := n.addNode(ctx); err != nil {
		return err
	}
	b.node.Kill()
	n.dismiss(b.node)
	b.dead = true
	return nil
}
