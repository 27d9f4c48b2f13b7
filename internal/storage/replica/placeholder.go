package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/storage/replica/machinestore"
)

// Raft hands out at least one committed entry of a range, however large. A follower that is behind in many ranges would hold one
// for each while they waited for their turns. So it is handed a placeholder, and its worker reads the entry only to apply it.
// A leader gets the real one, since Raft subtracts its size from that of the proposals under way.

// placeholder is the data of such an entry. No command is that short.
var placeholder = []byte{0}

// oversized reports whether an entry is so large that not every range could hold one like it.
func (g *group) oversized(index uint64) bool {
	return uint64(g.longLog().EntryBytes(index)) > min(g.stepper.applyShare(), machinestore.HugeBytes)
}

// readToApply returns some committed entries, from lo on. Only the first may be a placeholder.
// The entries after it come with it, so that a large prepare is soon followed by its commit.
func (g *group) readToApply(lo, hi, maxSize uint64) ([]raftpb.Entry, error) {
	hi, maxSize = min(hi, lo+applyBatchEntries), min(maxSize, g.stepper.applyShare())
	if g.leading || !g.oversized(lo) {
		return g.entries(g.log, lo, hi, maxSize)
	}
	term, err := g.log.Term(lo)
	first := []raftpb.Entry{{Index: lo, Term: term, Data: placeholder}}
	if err != nil || lo+1 == hi || g.oversized(lo+1) {
		return first, err
	}
	rest, err := g.entries(g.log, lo+1, hi, maxSize)
	return append(first, rest...), err
}

// inFull returns e, or the entry for which it stands in. The caller holds r.mu, and must apply it.
func (r *Replica) inFull(e *raftpb.Entry) *raftpb.Entry {
	if e.Type != raftpb.EntryNormal || len(e.Data) != len(placeholder) {
		return e
	}
	r.store.AwaitTurn(r.log.EntryBytes(e.Index))
	entries, err := r.entries(r.log, e.Index, e.Index+1, 0)
	if err != nil {
		r.host.Fail(fmt.Errorf("read entry %d of range %d: %w", e.Index, r.rangeID, err))
	}
	return &entries[0]
}
