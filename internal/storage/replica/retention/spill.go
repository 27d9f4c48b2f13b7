package retention

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
)

// While a range has a member that is down or demoted, every other member spills the entries that its log drops, since any of them may come to lead.
// The absent one is then sent what it has missed, and no snapshot. See journal/spilling-the-log.md.

// SpillLinger is how long a range goes on spilling after it last had an absent member, or sent one old entries.
// It covers the time in which a returning member is found, and a new leader finds its place.
const SpillLinger = 30 * time.Second

// spiller decides what the spill keeps. Only its budget and the spill itself may be used outside [Keeper.Run].
type spiller struct {
	*raftlog.Spill
	budget  atomic.Int64
	absent  map[base.NodeID]bool
	givenUp map[base.NodeID]bool // those of the absent whose entries have been dropped, so that later ones would be of no use
}

// SetSpillBudget sets the most disk that entries for absent members may take. If they would take more, they are all dropped.
func (k *Keeper) SetSpillBudget(bytes int64) { k.spill.budget.Store(bytes) }

// Spill returns the entries that are kept.
func (k *Keeper) Spill() *raftlog.Spill { return k.spill.Spill }

// Spilling says until when one replica spills its log. The zero value does not.
type Spilling struct{ until atomic.Int64 }

// Prolong has the replica spill for [SpillLinger] from now.
func (s *Spilling) Prolong(now time.Duration) { s.until.Store(int64(now + SpillLinger)) }

func (k *Keeper) spills(id base.RangeID) bool {
	s := k.host.Spilling(id)
	return s != nil && k.host.Now() < time.Duration(s.until.Load())
}

// reviewSpill finds out who is absent, and drops what nobody needs.
func (k *Keeper) reviewSpill() {
	s := &k.spill
	s.absent = map[base.NodeID]bool{}
	alive := map[base.NodeID]bool{k.host.Node(): true}
	for d, spilling := range k.host.Members {
		for _, member := range d.Replicas {
			node := member.ID.Node()
			if _, known := alive[node]; !known {
				alive[node] = k.host.Alive(node)
			}
			if node != k.host.Node() && (member.Demoted || !alive[node]) {
				s.absent[node] = true
				if !s.givenUp[node] {
					spilling.Prolong(k.host.Now())
				}
			}
		}
	}
	maps.DeleteFunc(s.givenUp, func(node base.NodeID, _ bool) bool { return !s.absent[node] })
	s.Retain(k.spills)
	if s.Bytes() > s.budget.Load() {
		k.giveUpSpill(raftlog.ErrSpillFull)
	}
}

// spillBefore comes before the log is cut by some bytes.
func (k *Keeper) spillBefore(cutBytes int64, durable record.Indexes) {
	k.reviewSpill()
	through := maps.Clone(durable)
	maps.DeleteFunc(through, func(id base.RangeID, _ uint64) bool { return !k.spills(id) })
	if err := k.spill.Extend(cutBytes, through, k.spill.budget.Load()); err != nil {
		k.giveUpSpill(err)
	}
}

func (k *Keeper) giveUpSpill(why error) {
	s := &k.spill
	k.logger.Warn("no more entries are kept for the nodes that are away, so they will need snapshots",
		"nodes", slices.Sorted(maps.Keys(s.absent)), "bytes", s.Bytes(), "budget", s.budget.Load(), "why", why)
	s.givenUp = s.absent
	for _, spilling := range k.host.Members {
		spilling.until.Store(0)
	}
	s.Clear()
}
