package replica

import (
	"errors"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/confchange"
)

// storage is a replica's [raft.Storage].
type storage struct {
	*raftlog.Group
	replica *Replica
	start   raftlog.Position // what was applied when the replica started
}

func (s storage) InitialState() (raftpb.HardState, raftpb.ConfState, error) {
	hard := s.HardState()
	// A release that ran ahead had been applied, and so was committed. The replica must replay it without
	// a leader, because it sends no snapshot until then, and the range may need one to elect a leader.
	last, _ := s.LastIndex()
	hard.Commit = max(hard.Commit, s.start.Index, min(s.replica.releasedAt, last))
	return hard, confchange.State(s.replica.Descriptor()), nil
}

func (s storage) FirstIndex() (uint64, error) {
	first, err := s.replica.longLog().FirstIndex()
	return max(first, s.replica.unreadableTo.Load()+1), err
}

func (s storage) Term(index uint64) (uint64, error) { return s.replica.longLog().Term(index) }

func (s storage) Entries(lo, hi, maxSize uint64) ([]raftpb.Entry, error) {
	switch g := s.replica.group; {
	case g == nil:
	case g.isOld(lo):
		return g.resend.from(lo, hi), nil
	case g.readsForProbe:
		maxSize = min(maxSize, probeBytes)
	case g.readsToApply:
		entries, err := g.readToApply(lo, hi, maxSize)
		g.moreToApply = uint64(len(entries)) < hi-lo
		return entries, err
	}
	entries, err := s.replica.entries(s.Group, lo, hi, maxSize)
	if errors.Is(err, raft.ErrCompacted) && s.replica.longLog().IsSpilled(lo) { // just now
		return nil, nil
	}
	return entries, err
}

// entrySource is a replica's log, with or without what it has spilled.
type entrySource interface {
	Entries(lo, hi, maxSize uint64) ([]raftpb.Entry, error)
}

// entries reads the replica's log. Any goroutine may call it.
//
// If the log is damaged where the replica has yet to apply it, the node stops. Entries that it has applied are only for
// other members, so those count as cut. A member that needs them is sent a snapshot, and the node keeps its votes.
func (r *Replica) entries(log entrySource, lo, hi, maxSize uint64) ([]raftpb.Entry, error) {
	entries, err := log.Entries(lo, hi, maxSize)
	if err == nil || errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable) {
		return entries, err
	}
	h, applied := r.host, r.Progress()
	if lo > applied {
		h.Fail(fmt.Errorf("read the log of range %d: %w", r.rangeID, err))
	}
	if lo > r.unreadableTo.Load() {
		r.unreadableTo.Store(min(hi-1, applied))
		h.Logger.Error("cannot read some old entries of the log, so whoever needs them is sent a snapshot", "range", r.rangeID, "error", err)
		h.retention.Wipe() // or the next start would find the damage
	}
	return nil, raft.ErrCompacted
}

// Snapshot only tells Raft the least index that a snapshot would reach. The real snapshot is streamed outside Raft.
func (s storage) Snapshot() (raftpb.Snapshot, error) {
	return raftpb.Snapshot{Metadata: raftpb.SnapshotMetadata{Index: s.replica.group.appliedIndex}}, nil
}

// raftLogger keeps the library's running commentary at the debug level.
type raftLogger struct{ *slog.Logger }

func (l raftLogger) Debug(...any)                {}
func (l raftLogger) Debugf(string, ...any)       {}
func (l raftLogger) Info(v ...any)               { l.Logger.Debug(fmt.Sprint(v...)) }
func (l raftLogger) Infof(f string, v ...any)    { l.Logger.Debug(fmt.Sprintf(f, v...)) }
func (l raftLogger) Warning(v ...any)            { l.Warn(fmt.Sprint(v...)) }
func (l raftLogger) Warningf(f string, v ...any) { l.Warn(fmt.Sprintf(f, v...)) }
func (l raftLogger) Error(v ...any)              { l.Logger.Error(fmt.Sprint(v...)) }
func (l raftLogger) Errorf(f string, v ...any)   { l.Logger.Error(fmt.Sprintf(f, v...)) }
func (l raftLogger) Fatal(v ...any)              { panic(fmt.Sprint(v...)) }
func (l raftLogger) Fatalf(f string, v ...any)   { panic(fmt.Sprintf(f, v...)) }
func (l raftLogger) Panic(v ...any)              { panic(fmt.Sprint(v...)) }
func (l raftLogger) Panicf(f string, v ...any)   { panic(fmt.Sprintf(f, v...)) }
