package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// Disturbance is something that happens to the cluster in a night. It plants each fault by passing it to strike.
// One that plants none, such as an orderly restart, must go unnoticed: no time is exempt, and no request may fail.
type Disturbance func(ctx context.Context, strike func(fault func())) error

// Outage takes some nodes of a local cluster away, some time into the night, and brings them back. Each of its methods is a [Disturbance].
type Outage struct {
	Nodes      []*localcluster.Node
	After, For time.Duration
	Network    *localcluster.Network // for CutOff
	Cluster    client.Config         // for RollingRestart
	Logf       func(format string, args ...any)
}

// healTimeout is how long a rolling restart waits for the cluster to be whole again.
const healTimeout = 5 * time.Minute

// Crash kills the nodes at one moment.
func (o Outage) Crash(ctx context.Context, strike func(func())) error {
	return o.run(ctx, "Killing", func() (err error) {
		strike(func() { err = localcluster.KillTogether(o.Nodes...) })
		return err
	}, o.restart)
}

// CutOff lets the nodes reach only each other.
func (o Outage) CutOff(ctx context.Context, strike func(func())) error {
	inside := o.numbers()
	return o.run(ctx, "Cutting off", func() error {
		o.Network.Identify()
		strike(func() {
			o.Network.Partition(func(from, to int) bool { return slices.Contains(inside, from) != slices.Contains(inside, to) })
		})
		return nil
	}, func(ctx context.Context) error {
		o.Network.Partition(nil)
		return o.each(func(n *localcluster.Node) error { return n.WaitReady(ctx) })
	})
}

// Reboot stops the nodes in good order.
func (o Outage) Reboot(ctx context.Context, _ func(func())) error {
	return o.run(ctx, "Stopping", func() error { return o.each((*localcluster.Node).Stop) }, o.restart)
}

// RollingRestart restarts the nodes one at a time, and after each waits until no range is under-replicated, as the manual says.
func (o Outage) RollingRestart(ctx context.Context, _ func(func())) error {
	admin, err := client.New(o.Cluster)
	if err != nil {
		return err
	}
	defer admin.Close()
	for _, n := range o.Nodes {
		if err := (Outage{Nodes: []*localcluster.Node{n}, After: o.After, Logf: o.Logf}).Reboot(ctx, nil); err != nil {
			return err
		}
		if err := awaitWhole(ctx, admin); err != nil {
			return fmt.Errorf("after the restart of node %d: %w", n.Number, err)
		}
		o.After = 0
	}
	return nil
}

func awaitWhole(ctx context.Context, admin *client.Client) error {
	ctx, cancel := context.WithTimeoutCause(ctx, healTimeout, fmt.Errorf("the cluster was not whole again within %v", healTimeout))
	defer cancel()
	for {
		status, err := admin.Status(ctx)
		if err == nil && status.UnderReplicated == 0 && !slices.ContainsFunc(status.Nodes, func(n client.Node) bool { return n.State == "down" }) {
			return nil
		}
		if err := wait.For(ctx, sampleEvery); err != nil {
			return err
		}
	}
}

func (o Outage) run(ctx context.Context, verb string, begin func() error, end func(context.Context) error) error {
	if err := wait.For(ctx, o.After); err != nil {
		return err
	}
	o.Logf("%s the nodes %v", verb, o.numbers())
	if err := begin(); err != nil {
		return err
	}
	if err := wait.For(ctx, o.For); err != nil {
		return err
	}
	o.Logf("Bringing back the nodes %v", o.numbers())
	return end(ctx)
}

func (o Outage) restart(ctx context.Context) error {
	return o.each(func(n *localcluster.Node) error { return n.Restart(ctx) })
}

func (o Outage) each(f func(*localcluster.Node) error) error {
	var g errgroup.Group
	for _, n := range o.Nodes {
		g.Go(func() error { return f(n) })
	}
	return g.Wait()
}

func (o Outage) numbers() (numbers []int) {
	for _, n := range o.Nodes {
		numbers = append(numbers, n.Number)
	}
	return numbers
}
