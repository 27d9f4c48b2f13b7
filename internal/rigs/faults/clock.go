package faults

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// offsetFile lies outside the node's folder, so that no disk fault sets its clock.
func offsetFile(node *localcluster.Node) string { return node.Dir + ".clock" }

// clockOffsets say how a node's clocks differ from the machine's.
type clockOffsets struct {
	WallSeconds int64         // by which the wall clock is ahead
	Suspended   time.Duration // which the monotonic clock has not counted
}

// GiveClock gives a node clocks of its own from its next start, which show the right time. Its binary must come from [Build].
func GiveClock(node *localcluster.Node) error {
	node.Env = append(node.Env, offsetVariable+"="+offsetFile(node))
	return os.WriteFile(offsetFile(node), make([]byte, binary.Size(clockOffsets{})), 0o600)
}

// changeClock writes in place, since a running node has the file mapped.
func changeClock(node *localcluster.Node, change func(*clockOffsets)) error {
	file, err := os.OpenFile(offsetFile(node), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var offsets clockOffsets
	if err = binary.Read(file, binary.NativeEndian, &offsets); err == nil {
		change(&offsets)
		err = binary.Write(io.NewOffsetWriter(file, 0), binary.NativeEndian, offsets)
	}
	return errors.Join(err, file.Close())
}

// SetClock makes the wall clock of a node, which must have been given one by [GiveClock], wrong by some whole seconds.
func SetClock(node *localcluster.Node, offset time.Duration) error {
	return changeClock(node, func(o *clockOffsets) { o.WallSeconds = int64(offset / time.Second) })
}

// Suspend stops a node as if its machine had gone to sleep: after resume, Go's monotonic clock
// goes on from where it was. The node must have been given a clock by [GiveClock].
func Suspend(node *localcluster.Node) (resume func() error, err error) {
	if err := node.Pause(); err != nil {
		return nil, err
	}
	time.Sleep(10 * time.Millisecond) // for all of its threads to stop, or its clock would go back
	began := time.Now()
	return func() error {
		return errors.Join(changeClock(node, func(o *clockOffsets) { o.Suspended += time.Since(began) }), node.Resume())
	}, nil
}

func (n *nemesis) suspend(ctx context.Context, b *injection) error {
	resume, err := Suspend(b.node)
	if err != nil {
		return err
	}
	b.hold(ctx)
	return resume()
}

// stepClock sets a node's wall clock, and makes sure by its Date header that the node sees that.
func (n *nemesis) stepClock(ctx context.Context, node *localcluster.Node, offset time.Duration) error {
	if err := SetClock(node, offset); err != nil {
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
// Then the node restarts, since leases go by wall clocks only after a gap, and it finds that stepped once more.
func wrongClock(direction time.Duration) func(*nemesis, context.Context, *injection) error {
	return func(n *nemesis, ctx context.Context, b *injection) error {
		step := direction * between(b.Rand, 2*longLease, 12*longLease).Truncate(time.Second)
		if err := n.stepClock(ctx, b.node, step); err != nil {
			return err
		}
		sleep(ctx, time.Second)
		b.hold(ctx)
		b.node.Kill()
		if err := errors.Join(SetClock(b.node, 2*step), b.node.Start(), n.stepClock(ctx, b.node, 2*step)); err != nil {
			return err
		}
		sleep(ctx, time.Second)
		return n.stepClock(ctx, b.node, 0)
	}
}
