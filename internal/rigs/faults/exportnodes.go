package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const (
	exportFullDisk = "export-full-disk"

	oneExporter  role = "one export node"
	allExporters role = "all export nodes"

	// staleAfter is a little more than the 5 s for which a node may serve an export that has ended.
	staleAfter = 5200 * time.Millisecond
)

var exportRoles = []role{oneExporter, allExporters}

// harm begins a fault of an injection's victims, which are export nodes. The fault lasts until undo is called.
type harm func(*nemesis, context.Context, *injection) (undo func() error, _ error)

var exportKinds = []kind{
	{name: "export-kill", harm: eachVictim(killed)},
	{name: "export-pause", harm: eachVictim(func(node *localcluster.Node) (func() error, error) { return node.Resume, node.Pause() })},
	{name: "export-suspend", harm: eachVictim(Suspend)},
	{name: "export-isolate", harm: cutOff(func(from, to bool) bool { return from != to })},
	{name: "export-mute", harm: cutOff(func(from, _ bool) bool { return from })},
	{name: "export-deafen", harm: cutOff(func(_, to bool) bool { return to })},
	{name: "export-flap", harm: meanwhile(flap)},
	{name: "export-empty-disk", harm: (*nemesis).emptyExporters},
	{name: "export-old-disk-image", harm: eachVictim(oldDisk)},
	{name: exportFullDisk, harm: meanwhile(func(ctx context.Context, node *localcluster.Node, _ *rand.Rand) error { return keepFull(ctx, node) })},
	{name: "export-drain-and-add", harm: (*nemesis).drainExporters},
	{name: "export-dead-for-good", harm: (*nemesis).loseExporters},
}

// aimAtExporters picks the victims, once every range has its observers for them to lose.
func (n *nemesis) aimAtExporters(ctx context.Context, b *injection, target role) error {
	b.victims = n.exporters
	if target == oneExporter {
		b.victims = []*localcluster.Node{n.exporters[b.IntN(len(n.exporters))]}
	}
	ctx, cancel := context.WithTimeout(ctx, healLimit)
	defer cancel()
	var last status
	for ; ctx.Err() == nil; sleep(ctx, 100*time.Millisecond) {
		s, ok := n.status(ctx)
		if !ok {
			continue
		}
		observers, each := 0, 1
		if len(n.exporters) > 1 && s.ClusterVersion >= base.SecondObserversSince {
			each = 2
		}
		for _, node := range s.Nodes {
			if slices.Contains(n.exporters, n.member(node.URL)) {
				observers += node.Replicas
			}
		}
		last = s
		if observers >= each*s.Ranges {
			b.stores = n.storesOf(s, b.victims...)
			return nil
		}
	}
	return fmt.Errorf("the export nodes lack observers after %v: the status is %+v", healLimit, last)
}

// strikeExporters keeps a fault going until the cluster has shown that it works without the victims.
// The cluster must commit across its ranges, end one export, serve another that the victims had cached,
// and pin and serve a third. As the victims come back, they are asked for the export that has ended.
func (n *nemesis) strikeExporters(ctx context.Context, b *injection, h harm) error {
	ended, kept := n.create(anyExport(b.Rand), ""), n.create(anyExport(b.Rand), "")
	if ended == nil || kept == nil {
		return errors.New("no export could be made beforehand")
	}
	defer n.release(kept, 0)
	n.askVictims(ctx, b, ended)
	n.askVictims(ctx, b, kept)
	length := between(b.Rand, staleAfter, deadAfter+2*time.Second)
	undo, err := h(n, ctx, b)
	if err != nil {
		n.release(ended, 0) // or an interrupted run would fail its cleanup
		return err
	}

	shown := make(chan struct{})
	dice := rand.New(rand.NewPCG(b.Uint64(), 0))
	var ending sync.WaitGroup
	ending.Go(func() {
		n.release(ended, 0)
		sleep(ctx, length)
	})
	go func() {
		defer close(shown)
		n.doWithout(ctx, dice, kept)
		ending.Wait()
	}()
	select {
	case <-shown:
	case <-time.After(patience):
		n.record.Complain(history.Unharmed, "a write, a pin or a download is still waiting after %v without the export nodes", patience)
	}

	// A victim that is paused finds these requests waiting as it wakes.
	var asking sync.WaitGroup
	asking.Go(func() {
		for range 20 {
			n.askVictims(ctx, b, ended)
			sleep(ctx, 25*time.Millisecond)
		}
		n.askVictims(ctx, b, kept)
	})
	sleep(ctx, 100*time.Millisecond)
	err = undo()
	asking.Wait()
	<-shown
	return err
}

// doWithout returns once a transaction across both tables has committed, and both kinds of partner have an old export and a new one.
func (w *workload) doWithout(ctx context.Context, rng *rand.Rand, old *download) {
	t := history.Txn{ID: w.serial.Add(1)}
	for table := range tableCount {
		for slot := int64(0); slot < slots; slot += registerGap {
			t.Ops = append(t.Ops, history.Op{Key: account(table, slot), Delta: 1})
		}
	}
	w.record.Add(history.Event{Txn: &t})
	w.send(t, false)
	var pulls sync.WaitGroup
	take := func(d *download) {
		dice := rand.New(rand.NewPCG(rng.Uint64(), 0))
		pulls.Go(func() { w.pull(ctx, dice, d, time.Millisecond) })
		pulls.Go(func() { w.pullWithClient(w.finish, d, 0, nil) })
	}
	take(old)
	if fresh := w.create(anyExport(rng), ""); fresh != nil {
		defer w.release(fresh, 0)
		take(fresh)
	}
	pulls.Wait()
}

// askVictims asks each victim once for a whole export, and records whatever it answers.
func (n *nemesis) askVictims(ctx context.Context, b *injection, d *download) {
	var asking sync.WaitGroup
	for _, node := range b.victims {
		asking.Go(func() {
			n.record.Add(history.Event{Fetch: &n.fetch(ctx, node.URL, firstTimeout, d.byOffset(0), io.Discard).Fetch})
		})
	}
	asking.Wait()
}

// nodeHarm is a [harm] to one node.
type nodeHarm func(*localcluster.Node) (undo func() error, _ error)

func eachVictim(h nodeHarm) harm {
	return func(_ *nemesis, _ context.Context, b *injection) (func() error, error) {
		var undos []func() error
		for _, node := range b.victims {
			undo, err := h(node)
			if err != nil {
				return nil, err
			}
			undos = append(undos, undo)
		}
		return func() (err error) {
			for _, undo := range undos {
				err = errors.Join(err, undo())
			}
			return err
		}, nil
	}
}

func killed(node *localcluster.Node) (func() error, error) {
	node.Kill()
	return node.Start, nil
}

func (n *nemesis) emptyExporters(ctx context.Context, b *injection) (func() error, error) {
	b.lost = true
	return eachVictim(func(node *localcluster.Node) (func() error, error) {
		node.Kill()
		return node.Start, EmptyFolder(node.Dir)
	})(n, ctx, b)
}

// oldDisk lets a node run on, and in the end starts it from a copy in which the ended export is still alive.
// An export node has no vote to forget, so it may keep its id.
func oldDisk(node *localcluster.Node) (func() error, error) {
	return func() error {
		node.Kill()
		return errors.Join(Restore(node.Dir, backupOf(node)), os.RemoveAll(backupOf(node)), node.Start())
	}, errors.Join(node.Pause(), CopyFolder(backupOf(node), node.Dir), node.Resume())
}

// cutOff turns a rule into a partition. The rule is told which of a message's two ends are victims.
func cutOff(rule func(from, to bool) bool) harm {
	return func(n *nemesis, _ context.Context, b *injection) (func() error, error) {
		victim := map[int]bool{}
		for _, node := range b.victims {
			victim[node.Number] = true
		}
		n.network.Identify()
		n.network.Partition(func(from, to int) bool { return rule(victim[from], victim[to]) })
		return func() error {
			n.network.Partition(nil)
			return nil
		}, nil
	}
}

// meanwhile turns an action into a fault. The action is done to each victim until its context ends.
func meanwhile(torment func(context.Context, *localcluster.Node, *rand.Rand) error) harm {
	return func(_ *nemesis, ctx context.Context, b *injection) (func() error, error) {
		ctx, stop := context.WithCancel(ctx)
		var running errgroup.Group
		for _, node := range b.victims {
			dice := rand.New(rand.NewPCG(b.Uint64(), 0))
			running.Go(func() error { return torment(ctx, node, dice) })
		}
		return func() error {
			stop()
			return running.Wait()
		}, nil
	}
}

// flap keeps pausing and killing a node, each time too briefly for the cluster to give up on it.
func flap(ctx context.Context, node *localcluster.Node, rng *rand.Rand) (err error) {
	for err == nil && sleep(ctx, between(rng, 0, 1500*time.Millisecond)) {
		err = node.Pause()
		sleep(ctx, between(rng, 0, time.Second))
		if rng.IntN(2) == 0 {
			node.Kill()
			err = errors.Join(err, node.Start())
		} else {
			err = errors.Join(err, node.Resume())
		}
	}
	return err
}

// drainExporters drains the victims. It adds their successors only at the end, so the cluster may have no export node meanwhile.
func (n *nemesis) drainExporters(ctx context.Context, b *injection) (func() error, error) {
	n.dismiss(b.victims...)
	return func() error { return n.addExporters(ctx, len(b.victims)) }, n.drain(ctx, b)
}

func (n *nemesis) loseExporters(ctx context.Context, b *injection) (func() error, error) {
	for _, node := range b.victims {
		node.Kill()
	}
	n.dismiss(b.victims...)
	b.dead = true
	return func() error { return n.addExporters(ctx, len(b.victims)) }, nil
}

func (n *nemesis) addExporters(ctx context.Context, count int) error {
	for range count {
		node, err := n.cluster.AddExportNode(ctx)
		if err != nil {
			return err
		}
		n.setMembers(append(n.everyone(), node))
	}
	return nil
}
