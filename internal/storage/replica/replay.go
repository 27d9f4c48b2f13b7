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
	replayer := r.replayer()
	if d := r.Descriptor(); !r.votesAlone() || d.IsJoint() { // or else whatever it has logged is committed
		replayer.Tail = r.knownCommitted() + 1
	}
	return r.replayBy(func(rec record.Record) *replay.Result { return replayer.Around(rec, end, touches) })
}

func (r *Replica) knownCommitted() uint64 {
	return max(r.Progress(), r.stopAt, r.host.Log.Group(r.rangeID).HardState().Commit)
}

// TermStart returns the index of a term's first entry, if this process has led that term and committed the entry. Otherwise it returns zero.
func (r *Replica) TermStart(term uint64) uint64 {
	if led := r.led.Load(); led != nil && led.Term == term && r.Progress() >= led.Index {
		return led.Index
	}
	return 0
}

// Overtaken returns the first entry that a recovery should leave out, or else the highest index. It takes a term of the range, and its [Replica.TermStart] or zero.
//
// From that start on, no entry of an earlier term was ever committed. If the start is unknown or far ahead, a process that has led still knows
// which of its entries it never acknowledged. The log's commit index lags, so after a restart those look like the last ones that were.
func (r *Replica) Overtaken(term, start uint64) uint64 {
	log := r.host.Log.Group(r.rangeID)
	last, _ := log.LastIndex()
	lastTerm, _ := log.Term(last)
	switch led, open := r.led.Load(), r.knownCommitted()+1; {
	case lastTerm >= term || open > last || start == last+1:
	case start != 0 && start <= last:
		return max(open, start)
	case led != nil && led.Term == lastTerm && r.stopAt == 0:
		return max(open, led.Index)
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
