// Package logwriter appends to the log that a node's Raft groups share. Whatever gathers during one sync shares the next.
//
// A job is answered only once it and all before it are durable. The writer waits out a full disk, and says when one is slow or hangs.
package logwriter

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/system/host"
	"github.com/quarrytide/tidemark/internal/system/workqueue"
)

const (
	// A leader that is ahead of its own log needs both followers, and can split nothing. So the node gives its leaderships away
	// once one write takes stallTime, or slowWrites in a row each take slowTime.
	slowWrites    = 3
	slowTime      = 200 * time.Millisecond
	stallTime     = 1500 * time.Millisecond
	diskFullPause = 200 * time.Millisecond
	maxWriteBytes = 16 << 20 // unless one job has more
	// A sync costs much the same CPU however little it carries, and on a fast disk they would
	// follow one another without a break. So those that busyJobs share are syncEvery apart, after a burst of freeSyncs.
	busyJobs  = 3
	freeSyncs = 4
	syncEvery = 2 * time.Millisecond
	// marksEvery is how often an idle log stores what it has witnessed of its peers.
	marksEvery = time.Second
)

// HangTime in one call shows that the disk has stopped.
const HangTime = 5 * time.Second

// Group is the Raft group that a job is for.
type Group interface {
	ID() base.ReplicaID
	Descriptor() base.Descriptor
}

// Job is a group's append.
type Job[G Group] struct {
	Group     G
	Write     bool // if not, the responses only have to wait for earlier writes
	HardState raftpb.HardState
	Entries   []raftpb.Entry
	Responses []raftpb.Message

	alone  func()  // if it is set, the job is only this, which needs the log to itself
	commit *commit // likewise, but this shares a write
}

// commit is a call of [Writer.RecordCommit].
type commit struct {
	rangeID base.RangeID
	replica base.ReplicaID
	index   uint64
	done    chan struct{}
}

// Config is what a writer is made of.
type Config[G Group] struct {
	Log    *raftlog.Log
	Logger *slog.Logger
	// Now never goes back.
	Now func() time.Duration
	// Respond is given the jobs that have become durable.
	Respond func([]Job[G])
	// Synced, if set, is told how long each write took.
	Synced func(time.Duration)
	// Grown is called whenever the log may have grown.
	Grown func()
	// YieldRoom is called, with the log to itself, while the disk is full for the log, or StoreFull says so.
	YieldRoom func()
	StoreFull func() bool
	// Fail is called when the node must not go on. It must not return.
	Fail func(error)
}

// Writer appends for every group. Its methods are safe for concurrent use, but Append and Cut need the log to themselves.
type Writer[G Group] struct {
	cfg    Config[G]
	ctx    context.Context
	jobs   *workqueue.Queue[Job[G]]
	writes []raftlog.Write

	unlogged  atomic.Int64 // bytes of the jobs' entries
	slowInRow atomic.Int32
	busySince atomic.Int64 // zero when idle
	callSince atomic.Int64 // the same, for one call of the log
	crawledTo atomic.Int64 // when the last call that took over stallTime ended
	full      atomic.Bool
}

// New returns a writer, whose [Writer.Run] returns once ctx has ended.
func New[G Group](ctx context.Context, cfg Config[G]) *Writer[G] {
	return &Writer[G]{cfg: cfg, ctx: ctx, jobs: workqueue.New[Job[G]]()}
}

// Expect counts the bytes of a job's entries. It must come before that job is submitted.
func (w *Writer[G]) Expect(bytes int64) { w.unlogged.Add(bytes) }

// Unlogged returns how many of the bytes that are expected have yet to be written.
func (w *Writer[G]) Unlogged() int64 { return w.unlogged.Load() }

// Submit queues some jobs.
func (w *Writer[G]) Submit(jobs ...Job[G]) { w.jobs.Push(jobs...) }

// Stalled reports whether the disk is too slow for the node to lead.
func (w *Writer[G]) Stalled(now time.Duration) bool {
	since := time.Duration(w.busySince.Load())
	return since != 0 && now-since > stallTime || w.slowInRow.Load() >= slowWrites
}

// Crawls reports whether a write to the log is taking seconds, or has done so a moment ago.
func (w *Writer[G]) Crawls() bool {
	now, since, ended := w.cfg.Now(), time.Duration(w.callSince.Load()), time.Duration(w.crawledTo.Load())
	return since != 0 && now-since > stallTime || ended != 0 && now-ended < HangTime
}

// Hangs reports whether a write to the log has had no answer for a long time. A full disk does answer.
func (w *Writer[G]) Hangs() bool {
	since := time.Duration(w.callSince.Load())
	return since != 0 && w.cfg.Now()-since > HangTime
}

// Full reports whether a write to the log is waiting for room.
func (w *Writer[G]) Full() bool { return w.full.Load() }

// call runs f, which writes to the log.
func (w *Writer[G]) call(f func() error) error {
	began := max(w.cfg.Now(), 1)
	w.callSince.Store(int64(began))
	defer w.callSince.Store(0)
	err := f()
	if now := w.cfg.Now(); now-began > stallTime {
		w.crawledTo.Store(int64(now))
	}
	return err
}

// Cut runs f, which cuts the log, and reports whether that made it shorter.
func (w *Writer[G]) Cut(f func() error) bool {
	before := w.cfg.Log.Size()
	if err := w.call(f); err != nil && !host.DiskIsFull(err) {
		w.cfg.Fail(fmt.Errorf("trim the log: %w", err))
	}
	return w.cfg.Log.Size() < before
}

// Exclusively runs f after the appends that are queued, and waits for it.
func (w *Writer[G]) Exclusively(f func()) error {
	done := make(chan struct{})
	w.jobs.Push(Job[G]{alone: func() { f(); close(done) }})
	return w.await(done)
}

// RecordCommit durably raises a group's commit index, after the appends that are queued. It shares their sync, for which await waits.
func (w *Writer[G]) RecordCommit(id base.RangeID, replica base.ReplicaID, index uint64) (await func() error) {
	c := &commit{id, replica, index, make(chan struct{})}
	w.jobs.Push(Job[G]{commit: c})
	return func() error { return w.await(c.done) }
}

// addCommit adds to the writes. An earlier one of those may have changed the group's term or vote.
func (w *Writer[G]) addCommit(c *commit) {
	hard := w.cfg.Log.Group(c.rangeID).HardState()
	for _, write := range w.writes {
		if write.Range == c.rangeID && write.HardState != (raftpb.HardState{}) {
			hard = write.HardState
		}
	}
	if hard.Commit < c.index {
		hard.Commit = c.index
		w.writes = append(w.writes, raftlog.Write{Range: c.rangeID, Replica: c.replica, HardState: hard})
	}
}

// respond answers some jobs that have become durable.
func (w *Writer[G]) respond(jobs []Job[G]) {
	w.cfg.Respond(slices.DeleteFunc(jobs, func(job Job[G]) bool {
		if job.commit != nil {
			close(job.commit.done)
		}
		return job.commit != nil
	}))
}

// await fails once the host stops, even if the job has run, since its writes may then have been skipped.
func (w *Writer[G]) await(done <-chan struct{}) error {
	select {
	case <-done:
	case <-w.ctx.Done():
	}
	return w.ctx.Err()
}

// Run does the jobs.
func (w *Writer[G]) Run() {
	marks := time.NewTicker(marksEvery)
	defer marks.Stop()
	var jobs []Job[G]
	busySyncs := rate.NewLimiter(rate.Every(syncEvery), freeSyncs)
	for {
		select {
		case <-w.ctx.Done():
			return
		case <-marks.C:
			if !w.Crawls() { // or else the next job would wait for seconds, and it stores the marks too
				w.Append(nil)
			}
			if w.cfg.StoreFull() {
				w.cfg.YieldRoom()
			}
		case <-w.jobs.Ready():
		}
		began := time.Now()
		jobs = w.jobs.Take(jobs)
		if w.Crawls() {
			putAloneLast(jobs)
		}
		for rest := jobs; len(rest) > 0; {
			rest = rest[w.runSome(rest):]
		}
		// Only on a simulated clock does a sync take no time. That clock stands still while a goroutine waits for a mutex,
		// and a replica holds its own while it waits for the log, so a pause might never end.
		if took := time.Since(began); len(jobs) >= busyJobs && took > 0 {
			time.Sleep(busySyncs.Reserve().Delay())
		}
	}
}

// putAloneLast keeps a job that needs the log to itself from parting the others, of which the later would wait for one more sync.
// Its caller is waiting, so nothing shows that it came before any of them.
func putAloneLast[G Group](jobs []Job[G]) {
	rank := func(job Job[G]) int {
		if job.alone != nil {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(jobs, func(a, b Job[G]) int { return rank(a) - rank(b) })
}

// runSome does the first job, and as many more as can share its write. It returns their number.
func (w *Writer[G]) runSome(jobs []Job[G]) int {
	if jobs[0].alone != nil {
		jobs[0].alone()
		return 1
	}
	n, bytes, unwitnessed := 0, int64(0), false
	for ; n < len(jobs) && jobs[n].alone == nil && (bytes == 0 || bytes+wire.DataBytes(jobs[n].Entries) <= maxWriteBytes); n++ {
		if job := &jobs[n]; job.commit != nil {
			w.addCommit(job.commit)
		} else if job.Write {
			d := job.Group.Descriptor()
			w.writes = append(w.writes, raftlog.Write{
				Range: d.ID, Replica: job.Group.ID(), HardState: job.HardState, Entries: job.Entries,
			})
			unwitnessed = unwitnessed || d.Voters() == 1
		}
		bytes += wire.DataBytes(jobs[n].Entries)
	}
	began := w.cfg.Now()
	// A job with nothing to write answers for the writes before it, and a host that stops may have skipped one.
	durable := w.ctx.Err() == nil && (len(w.writes) == 0 || w.Append(w.writes) && (!unwitnessed || w.persist(w.cfg.Log.Attest)))
	took := w.cfg.Now() - began
	w.unlogged.Add(-bytes)
	if durable {
		w.respond(jobs[:n])
	}
	if len(w.writes) > 0 && w.cfg.Synced != nil {
		w.cfg.Synced(took)
	}
	if took > slowTime {
		w.slowInRow.Add(1)
	} else if len(w.writes) > 0 {
		w.slowInRow.Store(0)
	}
	w.cfg.Grown()
	clear(w.writes)
	w.writes = w.writes[:0]
	return n
}

// Append writes and syncs. On a full disk it waits for room, and fails only if the host stops.
func (w *Writer[G]) Append(writes []raftlog.Write) bool {
	return w.persist(func() error { return w.cfg.Log.Append(writes, true) })
}

// persist runs a write to the log. On a full disk it waits for room, and fails only if the host stops.
func (w *Writer[G]) persist(write func() error) bool {
	w.busySince.Store(int64(w.cfg.Now()))
	defer w.busySince.Store(0)
	defer w.full.Store(false)
	for w.ctx.Err() == nil {
		err := w.call(write)
		if err == nil {
			return true
		}
		if !host.DiskIsFull(err) {
			w.cfg.Fail(fmt.Errorf("append to the log: %w", err))
		}
		if !w.full.Swap(true) {
			w.cfg.Logger.Error("the disk is full: this node takes no writes until there is room")
		}
		w.cfg.YieldRoom()
		time.Sleep(diskFullPause)
	}
	return false
}
