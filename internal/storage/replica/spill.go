package replica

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

// spillLinger is how long a range goes on spilling after it last had an absent member, or sent one old entries.
// It covers the time in which a returning member is found, and a new leader finds its place.
const spillLinger = 30 * time.Second

// spiller decides what the spill keeps. Only its budget and the spill itself may be used outside [Host.upkeep].
type spiller struct {
	*raftlog.Spill
	budget  atomic.Int64
	absent  map[base.NodeID]bool
	givenUp map[base.NodeID]bool // those of the absent whose entries have been dropped, so that later ones would be of no use
}

// SetSpillBudget sets the most disk that entries for absent members may take. If they would take more, they are all dropped.
func (h *Host) SetSpillBudget(bytes int64) { h.spill.budget.Store(bytes) }

// SpilledBytes returns how much of that budget is used.
func (h *Host) SpilledBytes() int64 { return h.spill.Bytes() }

// longLog returns the replica's log together with what it has spilled.
func (r *Replica) longLog() *raftlog.Spilled {
	if r.spilled.Load() == nil {
		r.spilled.Store(r.host.spill.Group(r.rangeID))
	}
	return r.spilled.Load()
}

func (r *Replica) keepSpilling() { r.spillsUntil.Store(int64(r.host.now() + spillLinger)) }

func (h *Host) spills(id base.RangeID) bool {
	r := h.Replica(id)
	return r != nil && h.now() < time.Duration(r.spillsUntil.Load())
}

// reviewSpill finds out who is absent, and drops what nobody needs.
func (h *Host) reviewSpill() {
	s := &h.spill
	s.absent = map[base.NodeID]bool{}
	alive := map[base.NodeID]bool{h.Node: true}
	for _, r := range slices.DeleteFunc(h.Replicas(), (*Replica).Observes) {
		for _, member := range r.Descriptor().Replicas {
			node := member.ID.Node()
			if _, known := alive[node]; !known {
				alive[node] = h.Network.Alive(node)
			}
			if node != h.Node && (member.Demoted || !alive[node]) {
				if s.absent[node] = true; !s.givenUp[node] {
					r.keepSpilling()
				}
			}
		}
	}
	maps.DeleteFunc(s.givenUp, func(node base.NodeID, _ bool) bool { return !s.absent[node] })
	if s.Retain(h.spills); s.Bytes() > s.budget.Load() {
		h.giveUpSpill(raftlog.ErrSpillFull)
	}
}

// spillBefore comes before the log is cut by some bytes.
func (h *Host) spillBefore(cutBytes int64, durable record.Indexes) {
	h.reviewSpill()
	through := maps.Clone(durable)
	maps.DeleteFunc(through, func(id base.RangeID, _ uint64) bool { return !h.spills(id) })
	if err := h.spill.Extend(cutBytes, through, h.spill.budget.Load()); err != nil {
		h.giveUpSpill(err)
	}
}

func (h *Host) giveUpSpill(why error) {
	s := &h.spill
	h.Logger.Warn("no more entries are kept for the nodes that are away, so they will need snapshots",
		"nodes", slices.Sorted(maps.Keys(s.absent)), "bytes", s.Bytes(), "budget", s.budget.Load(), "why", why)
	s.givenUp = s.absent
	for _, r := range h.Replicas() {
		r.spillsUntil.Store(0)
	}
	s.Clear()
}
