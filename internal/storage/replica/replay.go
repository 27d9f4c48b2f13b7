package replica

import (
	"iter"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/replay"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func (r *Replica) replayer() replay.Replayer {
	log := r.host.logOf(r.rangeID)
	return replay.Replayer{Range: r.rangeID, Store: r.host.Store, Open: r.host.Open, EntriesAfter: log.EntriesAfter, Fail: r.host.Fail}
}

// Replay returns the replica as it would be once it had applied all of its log, or nil if the replica has been removed.
func (r *Replica) Replay() *replay.Result { return r.replayBy(r.replayer().All) }

// ReplayAround is [Replica.Replay] for a recovery. It goes on past bad blocks, and leaves out the entries from an index on.
func (r *Replica) ReplayAround(end uint64, guessing statemachine.Guessing) *replay.Result {
	replayer := r.replayer()
	replayer.SplitEntries = func(child base.RangeID) iter.Seq[raftpb.Entry] {
		return r.host.logOf(child).EntriesAfter(record.Record{ID: r.id, Applied: record.Origin})
	}
	if d := r.Descriptor(); !r.votesAlone() || d.IsJoint() { // or else whatever it has logged is committed
		replayer.Tail = r.knownCommitted() + 1
		replayer.SplitTail = func(child base.RangeID) uint64 { return r.host.Log.Group(child).HardState().Commit + 1 }
	}
	if r.host.Damaged && !r.Observes() {
		replayer.LogStart = r.host.logStart(r.rangeID)
	}
	return r.replayBy(func(rec record.Record) *replay.Result { return replayer.Around(rec, end, guessing) })
}

// logStart returns the entry after which a range's log begins.
func (h *Host) logStart(id base.RangeID) raftlog.Position {
	log := h.Log.Group(id)
	first, _ := log.FirstIndex()
	term, _ := log.Term(first - 1) // without it, no entry follows
	return raftlog.Position{Index: first - 1, Term: term}
}

// StatelessLog is the log of a range that is [Host.Stateless].
type StatelessLog struct {
	Range    base.RangeID
	Marks    []raftlog.Position // see [replay.Result.Marks]
	Commands [][]byte           // one for each entry
}

// StatelessLogs reads them all.
func (h *Host) StatelessLogs() (logs []StatelessLog) {
	for _, id := range h.Stateless() {
		start := h.logStart(id)
		log := StatelessLog{Range: id, Marks: []raftlog.Position{start, start}}
		for e := range h.logOf(id).EntriesAfter(record.Record{ID: h.Log.Group(id).Replica(), Applied: start}) {
			log.Marks, log.Commands = replay.Mark(log.Marks, &e), append(log.Commands, wire.Command(&e))
		}
		logs = append(logs, log)
	}
	return logs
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

// LastEntry returns the end of the replica's log.
func (r *Replica) LastEntry() raftlog.Position {
	log := r.host.Log.Group(r.rangeID)
	index, _ := log.LastIndex()
	term, _ := log.Term(index)
	return raftlog.Position{Index: index, Term: term}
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

func (h *Host) logOf(id base.RangeID) replay.Log {
	return replay.Log{Log: h.Log, Range: id, Fail: h.Fail}
}
