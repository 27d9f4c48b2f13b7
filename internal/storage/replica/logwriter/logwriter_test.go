package logwriter

import (
	"context"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/replicatest"
)

type follower struct{}

func (follower) ID() base.ReplicaID          { return replicatest.Pair().Replicas[1].ID }
func (follower) Descriptor() base.Descriptor { return replicatest.Pair() }

func appending(index uint64) Job[follower] {
	return Job[follower]{Write: true, HardState: raftpb.HardState{Term: 1}, Entries: []raftpb.Entry{{Index: index, Term: 1}}}
}

// notingWriter notes, at each response, the number of its jobs and the end of the log.
func notingWriter(ctx context.Context, t *testing.T) (*Writer[follower], *[][2]int) {
	log, id, responses := replicatest.Log(t), replicatest.Pair().ID, new([][2]int)
	must.Do(log.Append([]raftlog.Write{{Range: id, Replica: follower{}.ID(), Reset: &record.Origin}}, true))
	return New(ctx, Config[follower]{
		Log: log, Now: func() time.Duration { return time.Second }, Grown: func() {},
		Respond: func(jobs []Job[follower]) {
			*responses = append(*responses, [2]int{len(jobs), int(must.Get(log.Group(id).LastIndex()))})
		},
	}), responses
}

func TestJobsShareAWriteUpToOneThatNeedsTheLogToItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, responses := notingWriter(t.Context(), t)
		w.Submit(appending(2), appending(3), Job[follower]{alone: func() {}}, appending(4))
		go w.Run()
		must.Do(w.Exclusively(func() {}))
		must.Equal(t, "the responses", *responses, [][2]int{{2, 3}, {1, 4}})
	})
}

func TestOnADiskThatCrawlsAllTheJobsThatWaitShareOneWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, responses := notingWriter(t.Context(), t)
		began := time.Now()
		w.cfg.Now = func() time.Duration { return time.Since(began) }
		must.Do(w.call(func() error { time.Sleep(2 * stallTime); return nil }))
		w.Submit(appending(2), Job[follower]{alone: func() {}}, appending(3))
		go w.Run()
		must.Do(w.Exclusively(func() {}))
		must.Equal(t, "the responses", *responses, [][2]int{{2, 3}})
	})
}

func TestAHostThatStopsAcknowledgesNoEntryThatItHasNotWritten(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	w, responses := notingWriter(ctx, t)
	stop()
	w.runSome([]Job[follower]{appending(2)})
	w.runSome([]Job[follower]{{}}) // it answers a repeat of the append, and so has nothing to write
	must.Equal(t, "the acknowledgements", len(*responses), 0)
}

// A replica that took such a job for done would start Raft on a log that does not reach its state.
func TestAJobWhoseWriteWasSkippedDoesNotSucceed(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	w, _ := notingWriter(ctx, t)
	stop()
	done := make(chan struct{})
	w.runSome([]Job[follower]{{alone: func() { w.Append(nil); close(done) }}})
	for range 100 { // a select picks at random among the cases that are ready
		must.Equal(t, "whether it failed", w.await(done) != nil, true)
	}
}

func TestALogIsFullForJustAsLongAsItWaitsForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := notingWriter(t.Context(), t)
		w.cfg.Logger, w.cfg.YieldRoom = slog.New(slog.DiscardHandler), func() {}
		var full []bool
		w.persist(func() error {
			full = append(full, w.Full())
			if len(full) < 3 {
				return syscall.ENOSPC
			}
			return nil
		})
		must.Equal(t, "full at each try, and afterwards", append(full, w.Full()), []bool{false, true, true, false})
	})
}

func TestACommitSharesAWriteAndKeepsTheVoteThatCameBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, responses := notingWriter(t.Context(), t)
		id, recorded := replicatest.Pair().ID, make(chan error)
		w.Submit(appending(2), Job[follower]{Write: true, HardState: raftpb.HardState{Term: 2, Vote: 7, Commit: 1}})
		go func() { recorded <- w.RecordCommit(id, follower{}.ID(), 2)() }()
		synctest.Wait()
		w.Submit(Job[follower]{Write: true, Entries: []raftpb.Entry{{Index: 3, Term: 2}}})
		go w.Run()
		must.Do(<-recorded)
		synctest.Wait()
		must.Equal(t, "the responses", *responses, [][2]int{{3, 3}})
		must.Equal(t, "the hard state", w.cfg.Log.Group(id).HardState(), raftpb.HardState{Term: 2, Vote: 7, Commit: 2})
	})
}
