package replica

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/observer"
	"github.com/quarrytide/tidemark/internal/storage/replica/stretches"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A voter from which observers fetch records the effects of its commands, in stretches, and sends those beside the entries.
// They only save work: an observer that gets none applies the entries. See journal/observing-effects.md.

const (
	// effectsSince is the first cluster version at which voters offer effects.
	effectsSince base.Version = 6
	// A stretch ends after stretchTime, or at so many bytes of effects or of entries. Each one costs both sides a copy of the range's locks.
	stretchTime       = observer.HoldTime / 3
	stretchBytes      = 128 << 10
	stretchEntryBytes = 512 << 10
	// recordingTime is how long a voter goes on after an observer last asked, and keeps a stretch, so that one which restarts can catch up cheaply.
	recordingTime = 2 * time.Minute
	// keptEffectsBytes bounds the stretches of all of a node's replicas.
	keptEffectsBytes = 64 << 20
)

// recording is a voter's side of that.
type recording struct {
	wantedUntil atomic.Int64 // on the host's clock
	beganAt     atomic.Int64 // likewise, for the open stretch's first entry; zero if it has none
	list        stretches.List

	// These are guarded by the replica's lock.
	machine    statemachine.Recorder // nil unless a stretch is open
	entryBytes int
}

// recordNext comes before an entry is applied. It opens a stretch if there should be one, or ends one that cannot have the entry.
func (r *Replica) recordNext(e *raftpb.Entry) {
	c := &r.recording
	if c.machine == nil && c.wantedUntil.Load() == 0 {
		return
	}
	if e.Type != raftpb.EntryNormal || len(e.Data) >= bulkBytes { // the effects of a load would double its traffic
		r.endStretch()
		c.list.Open(e.Index)
		return
	}
	if c.machine != nil && (c.entryBytes >= stretchEntryBytes || c.machine.RecordedBytes() >= stretchBytes) {
		r.endStretch()
	}
	if c.machine == nil {
		r.beginStretch()
	}
	c.entryBytes += len(e.Data)
}

func (r *Replica) beginStretch() {
	c, now := &r.recording, r.host.now()
	machine, records := r.machine.(statemachine.Recorder)
	if !records || now > time.Duration(c.wantedUntil.Load()) || r.host.Damaged || !r.whole() {
		c.wantedUntil.Store(0)
		c.list.Open(0)
		return
	}
	machine.Record()
	c.machine, c.entryBytes = machine, 0
	c.beganAt.Store(int64(now) + 1)
	c.list.Open(r.applied.Index)
}

// endStretch ends the open stretch, if there is one, with the last entry that has been applied.
func (r *Replica) endStretch() {
	if c := &r.recording; c.machine != nil {
		r.keepStretch(c.machine.Cut(), r.applied, r.applied.Index)
	}
}

// keepStretch takes the effects of a stretch that has ended, which may be nil. The next can begin after some entry.
func (r *Replica) keepStretch(effects []byte, last raftlog.Position, next uint64) {
	c := &r.recording
	c.machine = nil
	c.beganAt.Store(0)
	r.host.effects.Close(&c.list, effects, last, next, r.host.now())
}

func (r *Replica) stretchIsOlder(age time.Duration) bool {
	began := r.recording.beganAt.Load()
	return began != 0 && r.host.now()+1-time.Duration(began) >= age
}

// offerEffects adds to an answer the stretches that an observer lacks, as far as it has their entries. It waits for no command.
func (r *Replica) offerEffects(q, answer *raftpb.Message, room bool) {
	r.recording.wantedUntil.Store(int64(r.host.now() + recordingTime))
	age := stretchTime
	if q.Vote != 0 {
		age = 0
	}
	if r.stretchIsOlder(age) && r.mu.TryLock() {
		if !r.stopped {
			r.endStretch()
		}
		r.mu.Unlock()
	}
	bytes := 0
	if room && wire.DataBytes(answer.Entries) <= rangeBatchBytes { // a longer entry may leave none in the frame
		bytes = rangeBatchBytes
	}
	r.host.effects.Expire(r.host.now() - recordingTime)
	r.host.effects.Offer(&r.recording.list, q, answer, bytes)
}

// Adopt implements [observer.Replica].
func (r feedReplica) Adopt(s stretches.Stretch) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	machine, adopts := r.machine.(statemachine.Recorder)
	if r.stopped || !adopts || s.After != r.applied.Index {
		return false
	}
	saveBeforeScan, err := machine.Adopt(s.Effects)
	if err != nil {
		r.host.Logger.Warn("an observer cannot use a voter's effects, and applies the commands", "range", r.rangeID, "error", err)
		return false
	}
	r.applied, r.saveBeforeScan = s.Last, r.saveBeforeScan || saveBeforeScan
	r.saveIfLarge()
	r.progress.Store(r.applied.Index)
	return true
}
