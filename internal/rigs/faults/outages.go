package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const (
	longReboot = "long-reboot"
	// demotionTime is how long a node must be away before another may restart.
	demotionTime = 30 * time.Second
	// With shortLogMemory as its limit, a node cuts its log before that has rebootPadding more bytes.
	shortLogMemory, rebootPadding = "1GiB", 280 << 20
)

// outageKinds outlast a demotion. They are what a cluster with zones suffers, unless other kinds are named.
var outageKinds = []kind{
	{name: "zone-kill", strike: loseZone((*nemesis).killZone), zoned: true},
	{name: "zone-isolate", strike: loseZone((*nemesis).isolateZone), zoned: true},
	{name: longReboot, strike: (*nemesis).longReboot},
}

// loseZone loses the target's zone, with its export nodes. The others must commit, finish an earlier export and serve a new one.
func loseZone(lose func(*nemesis, []*localcluster.Node) (undo func() error, _ error)) func(*nemesis, context.Context, *injection) error {
	return func(n *nemesis, ctx context.Context, b *injection) error {
		kept := n.create(anyExport(b.Rand), "")
		if kept == nil {
			return errors.New("no export could be made beforehand")
		}
		defer n.release(kept, 0)
		zone := slices.DeleteFunc(n.everyone(), func(node *localcluster.Node) bool { return node.Zone != b.node.Zone })
		end := time.Now().Add(2 * deadAfter)
		undo, err := lose(n, zone)
		shown := make(chan struct{})
		go func() { defer close(shown); n.doWithout(ctx, b.Rand, kept) }()
		select {
		case <-shown:
		case <-time.After(patience):
			err = errors.Join(err, fmt.Errorf("a write, a pin or a download is still waiting after %v without %s", patience, b.node.Zone))
		}
		sleep(ctx, time.Until(end))
		err = errors.Join(err, undo())
		<-shown
		return err
	}
}

func (*nemesis) killZone(zone []*localcluster.Node) (undo func() error, _ error) {
	return func() (err error) {
		for _, node := range zone {
			err = errors.Join(err, node.Start())
		}
		return err
	}, localcluster.KillTogether(zone...)
}

func (n *nemesis) isolateZone(zone []*localcluster.Node) (undo func() error, _ error) {
	inside := map[int]bool{}
	for _, node := range zone {
		inside[node.Number] = true
	}
	n.network.Partition(func(from, to int) bool { return inside[from] != inside[to] })
	return func() error { n.network.Partition(nil); return nil }, nil
}

// longReboot keeps a node away until the others have spilled their logs, and one of them has restarted. A cordon stands in for a long --dead-after.
func (n *nemesis) longReboot(ctx context.Context, b *injection) error {
	ask := func(verb, body string) error {
		if call := n.insist(ctx, request{method: http.MethodPost, path: fmt.Sprint("/v1/nodes/", b.stores[0], "/", verb), body: []byte(body)}); !call.OK() {
			return fmt.Errorf("%s: %v", verb, call)
		}
		return nil
	}
	if err := ask("cordon", `{"for_s":600}`); err != nil {
		return err
	}
	b.node.Kill()
	end := time.Now().Add(demotionTime)
	n.pad(rebootPadding)
	sleep(ctx, time.Until(end))
	var err error
	if spilled, _ := filepath.Glob(filepath.Join(n.cluster.Dir(), "*", LogFiles+".spill")); len(spilled) == 0 {
		err = errors.New("no node has spilled its log")
	}
	return errors.Join(err, crash(ctx, b, []*localcluster.Node{n.other(b)}), b.node.Restart(ctx), ask("uncordon", ""))
}
