package observer

import (
	"context"
	"log/slog"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/stretches"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// The proportions are those of a settlement night. One entry stands for a second of a range's writes, and is a stretch.
const (
	returningRanges  = 196
	returningSources = 12
	secondsAway      = 60
	secondsKept      = 45
	entryBytes       = 32 << 10
	effectsBytes     = 48 << 10
	// With the two turns that partners leave it, the node can apply half of the commands that arrive.
	applyTime = 4 * time.Second / returningRanges
	adoptTime = applyTime / 7
)

// returning is a node that has been away, with voters whose logs grow and that answer in order until they have no room.
type returning struct {
	crowd
	began time.Time
}

// straggler is one of its observers.
type straggler struct{ member }

func (s *straggler) Follow(entries []raftpb.Entry) {
	time.Sleep(time.Duration(len(entries)) * applyTime)
	s.loneObserver.Follow(entries)
}

func (s *straggler) Adopt(stretch stretches.Stretch) bool {
	time.Sleep(adoptTime)
	return s.applied.CompareAndSwap(stretch.After, stretch.Last.Index)
}

func (r *returning) commit() uint64 { return secondsAway + uint64(time.Since(r.began)/time.Second) }

func (r *returning) Voters(key base.Key) []base.NodeID {
	return []base.NodeID{1 + base.NodeID(key[0]%returningSources)}
}

func (r *returning) Ask(_ base.NodeID, frame []byte, _ time.Duration) (answers []wire.Message, _ error) {
	time.Sleep(5 * time.Millisecond)
	_, _, questions, err := wire.Decode(nil, frame)
	commit, room := r.commit(), 4<<20
	for _, q := range questions {
		m := raftpb.Message{Commit: commit}
		for i := q.Index + 1; room > 0 && i <= commit && len(m.Entries)*entryBytes < 1<<20; i++ {
			m.Entries = append(m.Entries, raftpb.Entry{Index: i, Data: r.data[:entryBytes]})
			if i+secondsKept > commit {
				m.Responses = append(m.Responses, raftpb.Message{Index: i - 1, Commit: i, Context: r.data[:effectsBytes]})
			}
			if len(m.Responses)*effectsBytes >= 1<<20 {
				break
			}
		}
		room -= len(m.Entries)*entryBytes + len(m.Responses)*effectsBytes
		if commit != q.Index {
			answers = append(answers, wire.Message{Range: q.Range, Kind: wire.Tail, Message: m})
		}
	}
	return answers, err
}

func comeBack(t *testing.T) (*returning, *Feed) {
	ctx, stop := context.WithCancel(t.Context())
	t.Cleanup(func() {
		stop()
		time.Sleep(time.Minute) // for what is being applied
	})
	r := &returning{began: time.Now()}
	r.loneObserver, r.yields, r.data = &loneObserver{ctx: ctx}, true, make([]byte, effectsBytes)
	for id := range base.RangeID(returningRanges) {
		r.members = append(r.members, &straggler{member{id: id}})
	}
	return r, StartFeed(r, r, slog.New(slog.DiscardHandler))
}

func TestANodeThatReturnsCatchesUpThoughCommandsArriveFasterThanItApplies(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	synctest.Test(t, func(t *testing.T) {
		r, feed := comeBack(t)
		time.Sleep(5 * time.Minute)
		for _, m := range r.members {
			if behind := r.commit() - m.Progress(); behind > 3 {
				t.Fatalf("range %d is %d s behind, with %d entries applied and %d adopted", m.Descriptor().ID, behind, feed.Applied(), feed.Adopted())
			}
		}
	})
}

func TestAScanDoesNotWaitForOtherObserversToCatchUp(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	synctest.Test(t, func(t *testing.T) {
		r, feed := comeBack(t)
		time.Sleep(30 * time.Second)
		last, commit := r.members[returningRanges-1], r.commit()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		must.Equal(t, "whether the scan's wait ended in time", feed.CatchUp(ctx, last.Descriptor().Span.Start), true)
		must.Equal(t, "whether its observer has caught up", last.Progress() >= commit, true)
	})
}
