package node

import (
	"context"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/machine"
	"github.com/quarrytide/tidemark/internal/meta"
	"github.com/quarrytide/tidemark/internal/peer"
	"github.com/quarrytide/tidemark/internal/ranges"
	"github.com/quarrytide/tidemark/internal/replica"
	"github.com/quarrytide/tidemark/internal/wait"
)

const (
	// These only say when to ask the coordinator. A slow transaction is left alone while that answers.
	preparedTooLong = 250 * time.Millisecond
	decidedTooLong  = 5 * time.Second
	// forgetWithin is how long a coordinator keeps a finished decision. It is well under decidedTooLong.
	forgetWithin = 2500 * time.Millisecond
	// askTime is for a coordinator that is only slow. The transport gives up a silent one within a second.
	askTime = 3 * time.Second
	// A command takes about so many times as long as a question.
	asksPerCommand = 4
)

// suspect is an attempt that has been in a replica for long.
type suspect struct {
	ranges.Orphan
	in *replica.Replica
}

func (k *keeper) suspectsIn(r *replica.Replica, w *ward) (suspects []suspect) {
	if w.report.InFlight {
		now := k.Now()
		r.Inspect(func(m machine.Machine) {
			for _, o := range m.(*ranges.Range).Orphans(now.Add(-preparedTooLong), now.Add(-decidedTooLong)) {
				suspects = append(suspects, suspect{o, r})
			}
		})
	}
	return suspects
}

// remains looks again. On a busy node, most suspects end while their coordinators are being asked.
func (s suspect) remains() (remains bool) {
	s.in.Inspect(func(m machine.Machine) { remains = m.(*ranges.Range).Holds(s.Orphan) })
	return remains
}

// settle finishes the attempts that their coordinators have abandoned, or cannot speak for.
func (k *keeper) settle(view *meta.View, suspects []suspect) {
	byCoordinator := map[base.NodeID][]suspect{}
	for _, o := range suspects {
		byCoordinator[o.Txn.Coordinator] = append(byCoordinator[o.Txn.Coordinator], o)
	}
	type settling struct {
		txn   ranges.TxnID
		where ranges.Bounds
	}
	for coordinator, suspects := range byCoordinator {
		k.chore(coordinator, func(ctx context.Context) {
			began := time.Now()
			running, answered := k.askRunning(ctx, coordinator, suspects)
			if answered { // the aborts of those that it has ended may be on their way
				_ = wait.For(ctx, asksPerCommand*time.Since(began))
			}
			for _, o := range suspects {
				if !running[o.Txn] && o.remains() {
					// If this fails, the next round finds the orphan again.
					k.chore(settling{o.Txn, o.Here[0]}, func(ctx context.Context) { _ = k.coordinator.Settle(ctx, o.Orphan, view) })
				}
			}
		})
	}
}

func (k *keeper) askRunning(ctx context.Context, coordinator base.NodeID, suspects []suspect) (running map[ranges.TxnID]bool, answered bool) {
	addr := k.node.book.Addr(coordinator)
	if addr == "" {
		return nil, false
	}
	var ids attempts
	for _, o := range suspects {
		ids = append(ids, o.Txn)
	}
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	body, err := k.node.transport.Call(ctx, addr, peer.Running, machine.Encode(nil, ids))
	if err == nil {
		_, err = ids.UnmarshalMsg(body)
	}
	running = map[ranges.TxnID]bool{}
	for _, id := range ids {
		running[id] = err == nil
	}
	return running, err == nil
}

func (m *member) serveRunning(body []byte) ([]byte, error) {
	var ids attempts
	if _, err := ids.UnmarshalMsg(body); err != nil {
		return nil, err
	}
	return machine.Encode(nil, slices.DeleteFunc(ids, func(id ranges.TxnID) bool { return !m.coordinator.Running(id) })), nil
}
