package faults

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/quarrytide/tidemark/internal/localcluster"
)

// offsetFile lies outside the node's folder, so that no disk fault sets its clock.
func offsetFile(node *localcluster.Node) string { return node.Dir + ".clock" }

// giveClock gives a node a wall clock of its own, which shows the right time.
func giveClock(node *localcluster.Node) error {
	node.Env = append(node.Env, offsetVariable+"="+offsetFile(node))
	return setClock(node, 0)
}

// setClock writes in place, since a running node has the file mapped.
func setClock(node *localcluster.Node, offset time.Duration) error {
	file, err := os.OpenFile(offsetFile(node), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(file, binary.NativeEndian, int64(offset/time.Second)), file.Close())
}

// stepClock sets a node's wall clock, and makes sure by its Date header that the node sees that.
func (n *nemesis) stepClock(ctx context.Context, node *localcluster.Node, offset time.Duration) error {
	if err := setClock(node, offset); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, healLimit)
	defer cancel()
	earliest := time.Now().Add(offset).Truncate(time.Second)
	call, resp := n.open(ctx, node.URL, request{path: "/healthz"})
	for ; resp == nil; call, resp = n.open(ctx, node.URL, request{path: "/healthz"}) {
		if !sleep(ctx, retryPause) {
			return fmt.Errorf("node %d does not serve with its clock off by %v: %v", node.Number, offset, call)
		}
	}
	defer resp.Body.Close()
	shown, err := http.ParseTime(resp.Header.Get("Date"))
	if err != nil || shown.Before(earliest) || shown.After(time.Now().Add(offset)) {
		return fmt.Errorf("the clock of node %d should be off by %v, but shows %q: only a binary that the suite built can be stepped",
			node.Number, offset, resp.Header.Get("Date"))
	}
	fmt.Fprintf(n.cfg.Log, "          its clock is off by %v, and shows %s\n", offset, shown.Format(time.DateTime))
	return nil
}

// wrongClock steps a clock by more than any lease of the workload, in a direction of 1 or -1.
// Then the node restarts, since that is when it consults its wall clock, and it finds that stepped once more.
func wrongClock(direction time.Duration) func(*nemesis, context.Context, *blow) error {
	return func(n *nemesis, ctx context.Context, b *blow) error {
		step := direction * between(b.Rand, 2*longLease, 12*longLease).Truncate(time.Second)
		if err := n.stepClock(ctx, b.node, step); err != nil {
			return err
		}
		sleep(ctx, time.Second)
		b.hold(ctx)
		b.node.Kill()
		if err := errors.Join(setClock(b.node, 2*step), b.node.Start(), n.stepClock(ctx, b.node, 2*step)); err != nil {
			return err
		}
		sleep(ctx, time.Second)
		return n.stepClock(ctx, b.node, 0)
	}
}
