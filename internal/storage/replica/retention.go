package replica

import (
	"math"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/retention"
)

// SetSpillBudget sets the most disk that entries for absent members may take. If they would take more, they are all dropped.
func (h *Host) SetSpillBudget(bytes int64) { h.retention.SetSpillBudget(bytes) }

// SpilledBytes returns how much of that budget is used.
func (h *Host) SpilledBytes() int64 { return h.retention.Spill().Bytes() }

// WipeLog is [retention.Keeper.Wipe].
func (h *Host) WipeLog() { h.retention.Wipe() }

// longLog returns the replica's log together with what it has spilled.
func (r *Replica) longLog() *raftlog.Spilled {
	if r.spilled.Load() == nil {
		r.spilled.Store(r.host.retention.Spill().Group(r.rangeID))
	}
	return r.spilled.Load()
}

// retentionHost implements [retention.Host].
type retentionHost struct{ services }

func (s retentionHost) Node() base.NodeID { return s.host.Node }

func (s retentionHost) SaveDue() record.Indexes {
	if s.host.full.Load() == nil {
		s.host.tendSpares(false)
	}
	return s.host.saveAll(saveEvery, (*Replica).saveIfRoom)
}
func (s retentionHost) Checkpoint() record.Indexes { return s.host.checkpoint((*Replica).save) }

func (s retentionHost) Cut(cut func() error) bool {
	var shorter atomic.Bool
	_ = s.host.writer.Exclusively(func() { shorter.Store(s.host.writer.Cut(cut)) }) // fails only when the host stops
	return shorter.Load()
}

func (s retentionHost) Members(yield func(base.Descriptor, *retention.Spilling) bool) {
	for _, r := range s.host.Replicas() {
		if !r.Observes() && !yield(r.Descriptor(), &r.spilling) {
			return
		}
	}
}

func (s retentionHost) Spilling(id base.RangeID) *retention.Spilling {
	if r := s.host.Replica(id); r != nil {
		return &r.spilling
	}
	return nil
}

func (s retentionHost) Needed(before record.Indexes) record.Indexes {
	needed := record.Indexes{}
	err := s.host.inRaft(func() {
		for id, g := range s.host.raft.groups {
			if g.leading && g.neededAfter() < before[id] {
				needed[id] = g.neededAfter()
			}
		}
	})
	if err != nil {
		return nil
	}
	return needed
}

// neededAfter returns the index after which the leader's log serves the live member that is furthest behind.
func (g *group) neededAfter() uint64 {
	index := uint64(math.MaxUint64)
	first, _ := g.log.FirstIndex()
	g.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, p tracker.Progress) {
		id, has := base.ReplicaID(raftID), p.Next-1
		if s := g.snapshots[id]; s != nil && s.from != 0 {
			has = s.from
		} else if p.State == tracker.StateSnapshot {
			return // its snapshot has yet to be taken
		}
		if has+1 >= first && g.host.Network.Alive(id.Node()) {
			index = min(index, has)
		}
	})
	return index
}
