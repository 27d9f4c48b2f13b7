package replica

import (
	"iter"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/replay"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// A log's tail is its entries after the commit index that it has saved. They may have been acknowledged, and a leader may replace them.

// TailEnds returns the last entry of each tail that has a command.
func (h *Host) TailEnds() map[base.RangeID]raftlog.Position {
	ends := map[base.RangeID]raftlog.Position{}
	for _, id := range h.Log.Groups() {
		for at := range h.Tail(id) {
			ends[id] = at
		}
	}
	return ends
}

// Tail yields the commands in the tail of one of the log's groups.
func (h *Host) Tail(id base.RangeID) iter.Seq2[raftlog.Position, []byte] {
	return func(yield func(raftlog.Position, []byte) bool) {
		log := h.Log.Group(id)
		first, _ := log.FirstIndex()
		from := raftlog.Position{Index: max(log.HardState().Commit+1, first) - 1}
		from.Term, _ = log.Term(from.Index) // without it, no entry follows
		for e := range h.logOf(id).EntriesAfter(record.Record{ID: log.Replica(), Applied: from}) {
			if command := wire.Command(&e); command != nil && !yield(raftlog.Position{Index: e.Index, Term: e.Term}, command) {
				return
			}
		}
	}
}

func (h *Host) logOf(id base.RangeID) replay.Log {
	return replay.Log{Log: h.Log, Range: id, Fail: h.Fail}
}

// HasApplied reports whether the log shows that a replica has applied that very entry.
func (h *Host) HasApplied(id base.RangeID, entry raftlog.Position) bool {
	if r := h.Replica(id); r == nil || r.Progress() < entry.Index {
		return false
	}
	term, err := h.Log.Group(id).Term(entry.Index)
	return err == nil && term == entry.Term
}

// ReplayTail is [Replica.Replay] with the logs of the ranges that split off. It also returns the records that the tails write.
func (r *Replica) ReplayTail(rows func(command []byte) []string) (m *replay.Result, written map[string]bool) {
	written = map[string]bool{}
	noting := func(id base.RangeID, rec record.Record) iter.Seq[raftpb.Entry] {
		return func(yield func(raftpb.Entry) bool) {
			committed := r.host.Log.Group(id).HardState().Commit
			for e := range r.host.logOf(id).EntriesAfter(rec) {
				if e.Index > committed {
					for _, key := range rows(wire.Command(&e)) {
						written[key] = true
					}
				}
				if !yield(e) {
					return
				}
			}
		}
	}
	replayer := r.replayer()
	replayer.EntriesAfter = func(rec record.Record) iter.Seq[raftpb.Entry] { return noting(r.rangeID, rec) }
	replayer.SplitEntries = func(child base.RangeID) iter.Seq[raftpb.Entry] {
		return noting(child, record.Record{ID: r.id, Applied: record.Origin})
	}
	r.saveIfOlder(0, (*Replica).saveIfRoom) // so that it replays no split that has a replica of its own
	return r.replayBy(replayer.All), written
}
