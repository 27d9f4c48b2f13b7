package replica

import (
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/replay"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func (r *Replica) replayer() replay.Replayer {
	return replay.Replayer{Range: r.rangeID, Store: r.host.Store, Open: r.host.Open, EntriesAfter: r.entriesAfter, Fail: r.host.Fail}
}

// Replay returns the replica as it would be once it had applied all of its log, or nil if the replica has been removed.
func (r *Replica) Replay() *replay.Result {
	if r.Observes() { // it has no log from which to apply again what it has not saved
		r.Inspect(func(statemachine.Machine) { r.save() })
	}
	m := r.replaySaved()
	if r.host.Damaged {
		r.host.Store.Flush() // see [store.Buffer.Page]
	}
	return m
}

func (r *Replica) replaySaved() (m *replay.Result) {
	r.mu.Lock() // so that nothing is saved meanwhile
	defer r.mu.Unlock()
	for _, rec := range r.host.disk().Records(r.rangeID, r.rangeID+1) {
		if rec.ID != r.id {
			return nil
		}
		m = r.replayer().All(rec)
	}
	return m
}

// entriesAfter yields the entries of the log that follow a record, if the log goes on from there.
func (r *Replica) entriesAfter(rec record.Record) iter.Seq[raftpb.Entry] {
	return func(yield func(raftpb.Entry) bool) {
		if r.Observes() {
			return
		}
		log := r.host.Log.Group(r.rangeID)
		if term, err := log.Term(rec.Applied.Index); err != nil || term != rec.Applied.Term || log.Replica() != rec.ID {
			return
		}
		last, _ := log.LastIndex()
		for next := rec.Applied.Index + 1; next <= last; {
			entries, _ := r.entries(log, next, min(next+sliceEntries, last+1), sliceBytes) // there are none if a new leader has just cut the log
			if len(entries) == 0 || slices.ContainsFunc(entries, func(e raftpb.Entry) bool { return !yield(e) }) {
				return
			}
			next += uint64(len(entries))
		}
	}
}

// InspectUncommitted calls f with the machine as it would be if all of the log were committed, which may never come true.
// It saves the replica and copies its state, so it is not for a node that is serving.
func (r *Replica) InspectUncommitted(f func(statemachine.Machine)) {
	r.Inspect(func(m statemachine.Machine) {
		if last, _ := r.host.Log.Group(r.rangeID).LastIndex(); last > r.applied.Index {
			if r.saved < r.applied.Index {
				r.saveIfRoom()
			}
			for _, saved := range r.host.disk().Records(r.rangeID, r.rangeID+1) {
				if ahead, _ := r.replayer().Guess(saved, last, r.host.Store.NewBuffer()); ahead != nil {
					m = ahead
				}
			}
		}
		f(m)
	})
}
