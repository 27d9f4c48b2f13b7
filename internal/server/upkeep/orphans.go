package upkeep

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const (
	// These times only say when to ask the coordinator about an attempt. A
	// slow transaction is left alone for as long as its coordinator answers.
	preparedTooLong = 250 * time.Millisecond
	decidedTooLong  = 5 * time.Second
	// forgetWithin is how long the meta group keeps the verdict on a commit that is finished.
	forgetWithin = 500 * time.Millisecond
	// askTime bounds the wait for a coordinator that is slow. The transport gives up on a silent one within a second.
	askTime = 3 * time.Second
	// The aborts of an attempt that has ended may still be on their way. They are given asksPerAbort
	// times as long as the question to the coordinator took, since a busy node is slow at both.
	asksPerAbort, longestAbort = 4, 500 * time.Millisecond
)

// suspect is an attempt that has stayed in a replica so long that its coordinator may have abandoned it.
type suspect struct {
	ranges.Orphan
	in *replica.Replica
}

func (k *Keeper) suspectsIn(r *replica.Replica, w *replicaStats) (suspects []suspect) {
	if w.report.InFlight {
		now := k.Now()
		r.Inspect(func(m statemachine.Machine) {
			for _, o := range w.sighted.orphans(m.(*ranges.Range), now, k.uptime()) {
				suspects = append(suspects, suspect{o, r})
			}
		})
	}
	return suspects
}

// sightings says when this node first saw each attempt of a range whose clock is ahead, by [uptime].
// Such a clock stands still until the cluster's has caught up, which may take hours, so its stamps say nothing of an attempt's age.
type sightings map[sighting]time.Duration

type sighting struct {
	txn     ranges.TxnID
	decided bool
}

// orphans returns the attempts that have stayed in a range too long.
func (s *sightings) orphans(r *ranges.Range, now base.Time, uptime time.Duration) []ranges.Orphan {
	earlier := *s
	*s = nil
	if r.Now().Sub(now) <= meta.Agreement {
		return r.Orphans(now.Add(-preparedTooLong), now.Add(-decidedTooLong))
	}
	*s = sightings{}
	return slices.DeleteFunc(r.Orphans(math.MaxInt64, math.MaxInt64), func(o ranges.Orphan) bool {
		seen := sighting{o.Txn, o.Decided != 0}
		since, known := earlier[seen]
		if !known {
			since = uptime
		}
		(*s)[seen] = since
		return uptime-since < preparedTooLong || seen.decided && uptime-since < decidedTooLong
	})
}

// remains checks whether the attempt is still in the replica. On a busy
// node, most suspects end while their coordinators are being asked.
func (s suspect) remains() (remains bool) {
	s.in.Inspect(func(m statemachine.Machine) { remains = m.(*ranges.Range).Holds(s.Orphan) })
	return remains
}

// settle finishes the attempts whose coordinators have abandoned them, or do not answer.
func (k *Keeper) settle(view *meta.View, suspects []suspect) {
	byCoordinator := map[base.NodeID][]suspect{}
	for _, o := range suspects {
		byCoordinator[o.Txn.Coordinator] = append(byCoordinator[o.Txn.Coordinator], o)
	}
	type settling struct {
		txn   ranges.TxnID
		where ranges.Bounds
	}
	for coordinator, suspects := range byCoordinator {
		k.startTask(coordinator, func(ctx context.Context) {
			running, took := k.askRunning(ctx, coordinator, suspects)
			for _, o := range suspects {
				if running[o.Txn] {
					continue
				}
				k.startTask(settling{o.Txn, o.Here[0]}, func(ctx context.Context) {
					time.Sleep(min(asksPerAbort*took, longestAbort))
					if o.remains() {
						_ = k.Coordinator.Settle(ctx, o.Orphan, view) // if it fails, the next round finds the orphan again
					}
				})
			}
		})
	}
}

// askRunning returns the attempts that a coordinator still runs, and how long it took to say so. Without an answer, both are zero.
func (k *Keeper) askRunning(ctx context.Context, coordinator base.NodeID, suspects []suspect) (map[ranges.TxnID]bool, time.Duration) {
	addr := k.Book.Addr(coordinator)
	if addr == "" {
		return nil, 0
	}
	var ids attempts
	for _, o := range suspects {
		ids = append(ids, o.Txn)
	}
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	began := time.Now()
	body, err := k.Transport.Call(ctx, addr, route.MethodRunning, statemachine.Encode(nil, ids))
	if err == nil {
		_, err = ids.UnmarshalMsg(body)
	}
	if err != nil {
		return nil, 0
	}
	running := map[ranges.TxnID]bool{}
	for _, id := range ids {
		running[id] = true
	}
	return running, time.Since(began)
}

// ServeRunning tells a peer which of some attempts this node still coordinates.
func (k *Keeper) ServeRunning(body []byte) ([]byte, error) {
	var ids attempts
	if _, err := ids.UnmarshalMsg(body); err != nil {
		return nil, err
	}
	return statemachine.Encode(nil, slices.DeleteFunc(ids, func(id ranges.TxnID) bool { return !k.Coordinator.Running(id) })), nil
}
