package sim

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const (
	keepEvery       = 100 * time.Millisecond
	preparedTooLong = 100 * time.Millisecond
)

// keep does for the ranges that a node leads what a real node's keeper does, only sooner.
func (n *node) keep() {
	for n.sleep(keepEvery/2 + n.upTo(keepEvery)) {
		n.coordinator.Tidy(pick(n.world, 0, keepEvery))
		if source := pick(n.world, n.metaGroup().replicas[:]...); !n.isCut() && n.chance(0.5) {
			n.catalog = meta.Catalog{}
			must.Get(n.catalog.UnmarshalMsg(statemachine.Encode(nil, &source.machine.(*meta.Machine).Catalog)))
		}
		for _, g := range n.rangeGroups() {
			if g.leader != nil && g.host.id == n.id {
				n.unpin(g)
				n.settle(g.leader.asRange())
			}
		}
	}
}

func (n *node) unpin(g *group) {
	span := g.leader.machine.Descriptor().Span
	command := ranges.Command{Key: span.Start, Now: n.Now()}
	for _, pin := range g.leader.asRange().Report().Pins {
		if n.catalog.Released(pin.TS, span) {
			command.Unpin = append(command.Unpin, pin.TS)
			if n.catalog.Pinned(pin.TS, span.Start.Table()) != nil {
				n.mark("progress releases a range")
			}
		}
	}
	if command.Unpin != nil {
		n.after(n.latency(), func() { g.propose(statemachine.Encode(nil, &command), func([]byte, error) {}) })
	}
}

func (n *node) settle(r *ranges.Range) {
	for _, orphan := range r.Orphans(n.Now().Add(-preparedTooLong), 0) {
		if coordinator := n.node(orphan.Txn.Coordinator); coordinator.coordinator.Running(orphan.Txn) {
			if !coordinator.isCut() && !n.chance(n.weather.suspicion) {
				continue
			}
			n.mark("a live coordinator is taken for dead")
		}
		n.start(func() {
			// If this fails, the next round finds the orphan again.
			n.within(time.Second, func() { _ = n.coordinator.Settle(context.Background(), orphan, &n.catalog) })
		})
	}
}

func (w *world) node(id base.NodeID) *node { return w.nodes[id-1] }
