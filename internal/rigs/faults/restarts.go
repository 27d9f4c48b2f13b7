package faults

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// temptation is how long nodes that must not serve are left to themselves. It outlasts every election, and every wait at a node's start.
const temptation = 10 * time.Second

// oldImageUnwitnessed starts a node from an old image while the nodes that share its later writes are down. With the nodes that missed those writes, it is a majority.
func (n *nemesis) oldImageUnwitnessed(ctx context.Context, b *injection) error {
	others := slices.DeleteFunc(slices.Clone(n.members), func(m *localcluster.Node) bool { return m == b.node })
	b.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	laggards, witnesses := others[:len(others)/2], others[len(others)/2:]
	lags := func(number int) bool {
		return slices.ContainsFunc(laggards, func(m *localcluster.Node) bool { return m.Number == number })
	}
	err := errors.Join(b.node.Pause(), CopyFolder(backupOf(b.node), b.node.Dir), b.node.Resume())
	n.network.Partition(func(from, to int) bool { return lags(from) != lags(to) })
	sleep(ctx, 4*time.Second)
	b.hold(ctx)

	// The laggards restart too, or the relays would hand them what they have missed.
	err = errors.Join(err, localcluster.KillTogether(n.everyone()...))
	n.network.Partition(nil)
	err = errors.Join(err, Restore(b.node.Dir, backupOf(b.node)), os.RemoveAll(backupOf(b.node)), b.node.Start(), startAll(laggards))
	sleep(ctx, temptation)
	return errors.Join(err, startAll(witnesses), startAll(n.exporters))
}

// killAllOneForGood kills every node, and one never returns. The operator then vouches for the others. It has a spare node ready, so that the cluster keeps its size.
func (n *nemesis) killAllOneForGood(ctx context.Context, b *injection) error {
	if err := n.addNode(ctx); err != nil {
		return err
	}
	b.hold(ctx)
	err := localcluster.KillTogether(n.everyone()...)
	n.dismiss(b.node)
	b.dead = true
	b.hold(ctx)
	if err := errors.Join(err, startAll(n.everyone())); err != nil {
		return err
	}
	b.hold(ctx)
	return Vouch(ctx, n.cluster)
}

func startAll(nodes []*localcluster.Node) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, node.Start())
	}
	return err
}

// Vouch gives an operator's word for the disks of all of a cluster's nodes that run, once they all answer.
func Vouch(ctx context.Context, cluster *localcluster.Cluster) error {
	secret, err := os.ReadFile(cluster.SecretFile())
	if err != nil {
		return err
	}
	running := slices.DeleteFunc(cluster.AllNodes(), func(node *localcluster.Node) bool { return node.PID() == 0 })
	c, err := client.New(client.Config{URLs: cluster.URLs(), Key: client.SecretProof(secret), TLS: cluster.ClientTLS()})
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, healLimit)
	defer cancel()
	for {
		if vouched, err := c.Vouch(ctx); err != nil || len(vouched) >= len(running) {
			return err
		}
		sleep(ctx, 100*time.Millisecond)
	}
}
