package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
)

// Deleting a table takes room before it gives any: its entries are logged, and the store is flushed. So a host keeps
// its last room from entries that its ranges can do without, and gives up its old log if the disk fills all the same.

// yieldRoomEvery is how often a log on a full disk looks for something to give up.
const yieldRoomEvery = time.Second

// SetFull tells the host which nodes have no room for writes. That matters only if it is one of them.
func (h *Host) SetFull(nodes []base.NodeID) {
	if slices.Contains(nodes, h.Node) {
		h.full.Store(&nodes)
	} else {
		h.full.Store(nil)
	}
}

// dispensable reports whether this node is full, and a range has a majority without it: of nodes that are up, and of those that also have room.
func (h *Host) dispensable(d base.Descriptor) (byLive, byRoomy bool) {
	full := h.full.Load()
	if full == nil || d.ID == base.MetaRange {
		return false, false
	}
	if r := h.Replica(d.ID); r != nil && r.needed.Load() {
		return false, false
	}
	live := func(node base.NodeID) bool { return node != h.Node && h.Network.Alive(node) }
	return d.HasQuorum(live), d.HasQuorum(func(node base.NodeID) bool { return live(node) && !slices.Contains(*full, node) })
}

// sitsOut reports whether the range goes on taking writes that this node has no room for.
func (g *group) sitsOut() bool {
	_, byRoomy := g.host.dispensable(g.Descriptor())
	return byRoomy
}

// declines reports whether an append is to be left until there is room. Once a range refuses writes, its full
// replicas take what is not yet committed, since they are needed to close it, but none catches up.
func (g *group) declines(m *raftpb.Message) bool {
	byLive, byRoomy := g.host.dispensable(g.Descriptor())
	return byRoomy || byLive && m.Commit >= m.Entries[len(m.Entries)-1].Index
}

// yieldRoom drops the spill, or else cuts from the log all that the store has durably. Followers that needed it get snapshots.
func (h *Host) yieldRoom() {
	if h.Damaged || h.yieldedAt != 0 && h.now()-h.yieldedAt < yieldRoomEvery {
		return
	}
	h.yieldedAt = h.now()
	if h.SpilledBytes() > 0 {
		h.retention.Spill().Clear()
		return
	}
	before, durable := h.Log.Size(), h.disk().Durable()
	if h.writer.Cut(func() error { return h.Log.Trim(0, durable.Of) }) {
		h.yieldedFrom.Store(max(before, h.yieldedFrom.Load()))
		h.Logger.Warn("the disk is full: the log has given up its old entries", "bytes", before-h.Log.Size())
	}
}

// OwedBytes returns how much more of the disk the host needs even if it takes no more writes: for what
// the store has yet to flush, and for what the log has given up, which is the room kept for the next time.
func (h *Host) OwedBytes() int64 {
	return h.Store.MemTableBytes() + max(h.yieldedFrom.Load()-h.Log.Size(), 0)
}

// WantRoom says whether the log should give up what it can, as it does on a full disk.
func (h *Host) WantRoom(wanted bool) { h.roomWanted.Store(wanted) }

// NoteRoom tells the host that its disk is not short.
func (h *Host) NoteRoom() { h.yieldedFrom.Store(0) }
