package replica

import (
	"errors"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/logwriter"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

type logJob = logwriter.Job[*group]

func (h *Host) newLogWriter() *logwriter.Writer[*group] {
	out := wire.NewOutbox(h.sender, h.Network)
	return logwriter.New(h.ctx, logwriter.Config[*group]{
		Log: h.Log, Now: h.now, Logger: h.Logger, Fail: h.Fail, Synced: h.Synced, YieldRoom: h.yieldRoom, Grown: h.retention.NoteGrowth,
		StoreFull: func() bool { return h.Store.Full() || h.roomWanted.Load() },
		Respond:   func(jobs []logJob) { h.respond(&out, jobs) },
	})
}

// DiskHangs reports whether a write to the log, or a call for one of the store's files, has had no answer for a long time. A full disk does answer.
func (h *Host) DiskHangs() bool { return h.writer.Hangs() || h.Store.Hangs(h.now()) }

// LogHangs reports whether the node acknowledges nothing for that reason.
func (h *Host) LogHangs() bool { return h.writer.Hangs() }

// DiskIsFull reports whether the log or the store is waiting for room.
func (h *Host) DiskIsFull() bool { return h.writer.Full() || h.Store.Full() }

// respond sends what was waiting for the jobs to be durable.
func (h *Host) respond(out *wire.Outbox, jobs []logJob) {
	type localResponses struct {
		group    *group
		messages []raftpb.Message
	}
	h.raft.combiner.Hold()
	defer h.raft.combiner.Release()
	local := make([]localResponses, len(jobs))
	for i, job := range jobs {
		local[i] = localResponses{job.Group, job.Responses}
		for j := range job.Responses {
			if m := &job.Responses[j]; m.To != uint64(job.Group.id) {
				out.Add(job.Group.rangeID, wire.Plain, m)
			}
		}
	}
	out.Flush()
	h.steps.Push(func() {
		for _, l := range local {
			for i := range l.messages {
				if l.messages[i].To == uint64(l.group.id) {
					l.group.step(l.messages[i])
				}
			}
		}
	})
}

// ScrubLog checks all of the log as it is on the disk. It calls pace before each read.
func (h *Host) ScrubLog(pace func(bytes int) error) error {
	found := make(chan []raftlog.Extent, 1)
	if err := h.writer.Exclusively(func() { found <- h.Log.Extents() }); err != nil {
		return err
	}
	for _, e := range <-found {
		if err := h.Log.Scrub(e, pace); err != nil {
			if errors.Is(err, raftlog.ErrCorrupt) { // the cluster may be unable to spare this node
				h.retention.Wipe()
			}
			return err
		}
	}
	return nil
}

func (h *Host) dropLog(id base.RangeID, replica base.ReplicaID) {
	_ = h.writer.Exclusively(func() { // fails only when the host stops
		h.writer.Append([]raftlog.Write{{Range: id, Replica: replica, Drop: true}})
	})
}

// ReleaseDiscards is [raftlog.Log.ReleaseDiscards]. It does not wait for room on the disk.
func (h *Host) ReleaseDiscards(through uint64) bool {
	var released atomic.Bool
	_ = h.writer.Exclusively(func() { // fails only when the host stops
		h.writer.Cut(func() error {
			done, err := h.Log.ReleaseDiscards(through)
			released.Store(done)
			return err
		})
	})
	return released.Load()
}
