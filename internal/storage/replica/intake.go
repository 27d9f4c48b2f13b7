package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
)

// Raft bounds the entries that one range holds in memory, but a node has thousands of ranges, and after
// an outage or behind a stalled disk they all reach their bounds together. These bounds are for the whole node.
// Each shrinks with the node's memory. See journal/memory-limit.md.
const (
	// mostUnloggedBytes of entries may wait for the log before followers stop taking more.
	mostUnloggedBytes = 256 << 20
	// The ranges share mostUnappliedBytes for the entries that they have read from the log and have yet to apply.
	mostUnappliedBytes = 512 << 20
	// One range has up to applyBatchBytes of that, and may always have leastApplyBatchBytes.
	applyBatchBytes, leastApplyBatchBytes = 4 << 20, 64 << 10
	// It has up to applyBatchEntries, since after a restart each is a read of the log on the Raft goroutine.
	applyBatchEntries = 1024
	// inflightBytes of a range's entries may be on their way to one follower.
	inflightBytes = 8 << 20
)

// hasRoomFor reports whether to take a message. To Raft, one that is not taken is lost, and the leader sends its entries again.
func (g *group) hasRoomFor(m *raftpb.Message) bool {
	return m.Type != raftpb.MsgApp || len(m.Entries) == 0 || g.rangeID == base.MetaRange ||
		g.host.writer.Unlogged() < g.host.Memory.Bytes(mostUnloggedBytes) && !g.declines(m)
}

// applyShare returns how many bytes of committed entries a range may read at once. It reads no more until those are applied.
func (s *stepper) applyShare() uint64 {
	return uint64(max(s.host.Memory.Count(mostUnappliedBytes)/max(len(s.groups), 1), leastApplyBatchBytes))
}
