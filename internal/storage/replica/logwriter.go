package replica

import (
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/system/host"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/system/workqueue"
)

const (
	// A leader applies nothing before its own log has it. So the node gives its leaderships away
	// once one write takes stallTime, or slowWrites in a row each take slowTime.
	slowWrites = 3
	slowTime   = 200 * time.Millisecond
	stallTime  = 1500 * time.Millisecond
	// After hangTime in one call, the disk is taken to have stopped.
	hangTime      = 5 * time.Second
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

// logWriter appends for every group. Whatever gathers during one sync shares the next.
type logWriter struct {
	host   *Host
	jobs   *workqueue.Queue[logJob]
	out    wire.Outbox
	writes []raftlog.Write
	// grown has a token when the log is due to be cut. That cannot wait for a timer: a bulk load
	// could fill a small disk meanwhile, and cutting the log needs room to flush the store.
	grown chan struct{}

	unlogged  atomic.Int64 // bytes of the jobs' entries
	slowInRow atomic.Int32
	busySince atomic.Int64 // on the host's clock; zero when idle
	callSince atomic.Int64 // the same, for one call of the log

	yieldedAt   time.Duration // when the log last tried to give room to a full disk
	yieldedFrom atomic.Int64  // its size before it did; zero once the disk has room again
}

// logJob is a group's append or, if alone is set, work that needs the log to itself.
type logJob struct {
	group     *group
	write     bool // if not, the responses only have to wait for earlier writes
	hard      raftpb.HardState
	entries   []raftpb.Entry
	responses []raftpb.Message

	alone func()
}

func (w *logWriter) init(h *Host) {
	w.host, w.jobs, w.out, w.grown = h, workqueue.New[logJob](), wire.NewOutbox(h.sender, h.Network), make(chan struct{}, 1)
}

func (w *logWriter) stalled(now time.Duration) bool {
	since := time.Duration(w.busySince.Load())
	return since != 0 && now-since > stallTime || w.slowInRow.Load() >= slowWrites
}

// DiskHangs reports whether a write to the log has had no answer for a long time. A full disk does answer.
func (h *Host) DiskHangs() bool {
	since := time.Duration(h.writer.callSince.Load())
	return since != 0 && h.now()-since > hangTime
}

// call runs f, which writes to the log.
func (w *logWriter) call(f func() error) error {
	w.callSince.Store(int64(max(w.host.now(), 1)))
	defer w.callSince.Store(0)
	return f()
}

// cut runs f, which cuts the log, and reports whether that made it shorter.
func (w *logWriter) cut(f func() error) bool {
	before := w.host.Log.Size()
	if err := w.call(f); err != nil && !host.DiskIsFull(err) {
		w.host.Fail(fmt.Errorf("trim the log: %w", err))
	}
	return w.host.Log.Size() < before
}

// exclusively runs f after the appends that are queued, and waits for it.
func (w *logWriter) exclusively(f func()) error {
	done := make(chan struct{})
	w.jobs.Push(logJob{alone: func() { f(); close(done) }})
	return w.host.wait(done)
}

func (w *logWriter) run() {
	marks := time.NewTicker(marksEvery)
	defer marks.Stop()
	var jobs []logJob
	busySyncs := rate.NewLimiter(rate.Every(syncEvery), freeSyncs)
	for {
		select {
		case <-w.host.ctx.Done():
			return
		case <-marks.C:
			if w.append(nil); w.host.Store.Full() {
				w.yieldRoom()
			}
		case <-w.jobs.Ready():
		}
		began := time.Now()
		jobs = w.jobs.Take(jobs)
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

// runSome does the first job, and as many more as can share its write. It returns their number.
func (w *logWriter) runSome(jobs []logJob) int {
	if jobs[0].alone != nil {
		jobs[0].alone()
		return 1
	}
	n, bytes, unwitnessed := 0, int64(0), false
	for ; n < len(jobs) && jobs[n].alone == nil && (bytes == 0 || bytes+wire.DataBytes(jobs[n].entries) <= maxWriteBytes); n++ {
		if job := &jobs[n]; job.write {
			w.writes = append(w.writes, raftlog.Write{
				Range: job.group.rangeID, Replica: job.group.id, HardState: job.hard, Entries: job.entries,
			})
			unwitnessed = unwitnessed || job.group.Descriptor().Voters() == 1
		}
		bytes += wire.DataBytes(jobs[n].entries)
	}
	began := w.host.now()
	// A job with nothing to write answers for the writes before it, and a host that stops may have skipped one.
	durable := w.host.ctx.Err() == nil && (len(w.writes) == 0 || w.append(w.writes) && (!unwitnessed || w.persist(w.host.Log.Attest)))
	took := w.host.now() - began
	if w.unlogged.Add(-bytes); durable {
		w.respond(jobs[:n])
	}
	if len(w.writes) > 0 && w.host.Synced != nil {
		w.host.Synced(took)
	}
	if took > slowTime {
		w.slowInRow.Add(1)
	} else if len(w.writes) > 0 {
		w.slowInRow.Store(0)
	}
	if w.host.logIsLong() {
		wait.Signal(w.grown)
	}
	clear(w.writes)
	w.writes = w.writes[:0]
	return n
}

// append writes and syncs, as [logWriter.persist] describes.
func (w *logWriter) append(writes []raftlog.Write) bool {
	return w.persist(func() error { return w.host.Log.Append(writes, true) })
}

// persist runs a write to the log. On a full disk it waits for room, and fails only if the host stops.
func (w *logWriter) persist(write func() error) bool {
	w.busySince.Store(int64(w.host.now()))
	defer w.busySince.Store(0)
	for warned := false; w.host.ctx.Err() == nil; warned = true {
		err := w.call(write)
		if err == nil {
			return true
		}
		if !host.DiskIsFull(err) {
			w.host.Fail(fmt.Errorf("append to the log: %w", err))
		}
		if !warned {
			w.host.Logger.Error("the disk is full: this node takes no writes until there is room")
		}
		w.yieldRoom()
		time.Sleep(diskFullPause)
	}
	return false
}

// respond sends what was waiting for the jobs to be durable.
func (w *logWriter) respond(jobs []logJob) {
	type localResponses struct {
		group    *group
		messages []raftpb.Message
	}
	w.host.raft.plug.Hold()
	defer w.host.raft.plug.Release()
	local := make([]localResponses, len(jobs))
	for i, job := range jobs {
		local[i] = localResponses{job.group, job.responses}
		for j := range job.responses {
			if m := &job.responses[j]; m.To != uint64(job.group.id) {
				w.out.Add(job.group.rangeID, wire.Plain, m)
			}
		}
	}
	w.out.Flush()
	w.host.steps.Push(func() {
		for _, l := range local {
			for i := range l.messages {
				if l.messages[i].To == uint64(l.group.id) {
					l.group.step(l.messages[i])
				}
			}
		}
	})
}
