package replica

import (
	"math"

	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/replay"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func (r *Replica) replayer() replay.Replayer {
	log := replay.Log{Log: r.host.Log, Range: r.rangeID, Fail: r.host.Fail}
	return replay.Replayer{Range: r.rangeID, Store: r.host.Store, Open: r.host.Open, EntriesAfter: log.EntriesAfter, Fail: r.host.Fail}
}

// Replay returns the replica as it would be once it had applied all of its log, or nil if the replica has been removed.
func (r *Replica) Replay() *replay.Result { return r.replayBy(r.replayer().All) }

// ReplayAround is [Replica.Replay] for a recovery. It goes on past bad blocks, and leaves out the entries from an index on.
func (r *Replica) ReplayAround(end uint64, touches replay.Touches) *replay.Result {
	return r.replayBy(func(rec record.Record) *replay.Result { return r.replayer().Around(rec, end, touches) })
}

// Overtaken returns the first entry that the leader of a term may have replaced, and that is known not to have been acknowledged. Otherwise it returns the highest index.
// Only the process that led can know that. The log's commit index lags, so after a restart those entries look like the last ones that were acknowledged.
func (r *Replica) Overtaken(term uint64) uint64 {
	log := r.host.Log.Group(r.rangeID)
	last, _ := log.LastIndex()
	lastTerm, _ := log.Term(last)
	if led := r.led.Load(); led != nil && led.Term == lastTerm && lastTerm < term && r.stopAt == 0 && r.Progress() < last {
		return max(r.Progress()+1, led.Index)
	}
	return math.MaxUint64
}

func (r *Replica) replayBy(run func(record.Record) *replay.Result) *replay.Result {
	if r.Observes() { // it has no log from which to apply again what it has not saved
		r.Inspect(func(statemachine.Machine) { r.save() })
	}
	m := r.replaySaved(run)
	if r.host.Damaged {
		r.host.Store.Flush() // see [store.Buffer.Page]
	}
	return m
}

func (r *Replica) replaySaved(run func(record.Record) *replay.Result) (m *replay.Result) {
	r.mu.Lock() // so that nothing is saved meanwhile
	defer r.mu.Unlock()
	for _, rec := range r.host.disk().Records(r.rangeID, r.rangeID+1) {
		if rec.ID != r.id {
			return nil
		}
		m = run(rec)
	}
	return m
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
