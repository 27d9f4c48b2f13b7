package observer

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/stretches"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// loneObserver is a [Host], its only [Replica] and their [Directory]. The voters are on nodes 1 to 3, and have applied entry 2.
type loneObserver struct {
	ctx     context.Context
	hasLog  base.NodeID // the only voter whose log reaches back far enough
	applied atomic.Uint64
	removed atomic.Int32
}

func (o *loneObserver) Context() context.Context      { return o.ctx }
func (o *loneObserver) Go(f func())                   { go f() }
func (o *loneObserver) Now() time.Duration            { return time.Duration(time.Now().UnixNano()) }
func (o *loneObserver) Alive(base.NodeID) bool        { return true }
func (o *loneObserver) NewFrame() []byte              { return nil }
func (o *loneObserver) Replicas() []Replica           { return []Replica{o} }
func (o *loneObserver) Holding(base.Key) Replica      { return o }
func (o *loneObserver) Lacks(base.Descriptor) bool    { return false }
func (o *loneObserver) Descriptor() base.Descriptor   { return base.Descriptor{ID: 7} }
func (o *loneObserver) Applied() raftlog.Position     { return raftlog.Position{Index: o.Progress()} }
func (o *loneObserver) Progress() uint64              { return o.applied.Load() }
func (o *loneObserver) Follow(entries []raftpb.Entry) { o.applied.Add(uint64(len(entries))) }
func (o *loneObserver) Adopt(stretches.Stretch) bool  { return false }
func (o *loneObserver) Remove()                       { o.removed.Add(1) }
func (o *loneObserver) Voters(base.Key) []base.NodeID { return []base.NodeID{1, 2, 3} }
func (o *loneObserver) Assigned() []base.Descriptor   { return nil }
func (o *loneObserver) Room() Room                    { return RoomForEntries }
func (o *loneObserver) PartnersWait() bool            { return false }

func (o *loneObserver) Ask(to base.NodeID, _ []byte, _ time.Duration) ([]wire.Message, error) {
	if to != o.hasLog {
		return []wire.Message{{Range: 7, Kind: wire.TooOld}}, nil
	}
	return []wire.Message{{Range: 7, Kind: wire.Tail, Message: raftpb.Message{Commit: 2, Entries: []raftpb.Entry{{Index: 1}, {Index: 2}}[o.Progress():]}}}, nil
}

func TestAnObserverIsDeletedOnlyIfItIsTooOldForEveryVoter(t *testing.T) {
	for hasLog, want := range map[base.NodeID][]int{1: {2, 0}, 3: {2, 0}, 0: {0, 1}} {
		synctest.Test(t, func(t *testing.T) {
			o := &loneObserver{ctx: t.Context(), hasLog: hasLog}
			StartFeed(o, o, slog.New(slog.DiscardHandler))
			time.Sleep(time.Second)
			must.Equal(t, fmt.Sprint("entries and removals with the log on node ", hasLog), []int{int(o.Progress()), int(o.removed.Load())}, want)
		})
	}
}

// orphan is a [loneObserver] whose first voters take a while to turn out dead.
type orphan struct{ *loneObserver }

func (o orphan) Ask(to base.NodeID, frame []byte, timeout time.Duration) ([]wire.Message, error) {
	if to != o.hasLog {
		time.Sleep(200 * time.Millisecond)
		return nil, context.DeadlineExceeded
	}
	return o.loneObserver.Ask(to, frame, timeout)
}

func TestACatchUpGoesOnUntilEveryVoterHasFailed(t *testing.T) {
	for alive, want := range map[base.NodeID]uint64{1: 2, 3: 2, 0: 0} {
		synctest.Test(t, func(t *testing.T) {
			o := &loneObserver{ctx: t.Context(), hasLog: alive}
			feed := StartFeed(orphan{o}, o, slog.New(slog.DiscardHandler))
			time.Sleep(FetchEvery + time.Millisecond)
			must.Equal(t, "whether there is an observer", feed.CatchUp(t.Context(), ""), true)
			must.Equal(t, fmt.Sprint("entries with node ", alive, " alive"), o.Progress(), want)
			t.Cleanup(func() { time.Sleep(time.Second) }) // for the last question to end
		})
	}
}
