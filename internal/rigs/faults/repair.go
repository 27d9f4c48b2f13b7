package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// failedRepairs is how often one fault interrupts a repair. Each range is at a given step only for a moment.
const failedRepairs = 5

// failInRepair empties a node's disk, and kills or stops the node while it is being rebuilt, again and again.
// The last time, it comes back with the part that it had been given. No other node fails, so nothing may be lost.
func (n *nemesis) failInRepair(ctx context.Context, b *injection) error {
	b.node.Kill()
	b.lost = true
	for range failedRepairs {
		want, err := installedReplicas(b.node)
		if err := errors.Join(err, EmptyFolder(b.node.Dir), b.node.Start()); err != nil {
			return err
		}
		if err := awaitInstalled(ctx, b.node, want+1+b.IntN(6)); err != nil {
			return err
		}
		sleep(ctx, between(b.Rand, 0, 20*time.Millisecond))
		if b.IntN(4) > 0 {
			b.node.Kill()
		} else if err := b.node.Stop(); err != nil {
			return err
		}
	}
	b.hold(ctx)
	return b.node.Start()
}

// installedReplicas counts the copies that a node has ever received. Its status would tell of them too late to aim by.
func installedReplicas(node *localcluster.Node) (int, error) {
	log, err := os.ReadFile(node.Log)
	return bytes.Count(log, []byte("installed a replica")), err
}

func awaitInstalled(ctx context.Context, node *localcluster.Node, want int) error {
	ctx, cancel := context.WithTimeout(ctx, healLimit)
	defer cancel()
	for sleep(ctx, 5*time.Millisecond) {
		if count, err := installedReplicas(node); err != nil || count >= want {
			return err
		}
	}
	return fmt.Errorf("node %d is not being rebuilt after %v", node.Number, healLimit)
}
