package observer

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// busyNode is a [loneObserver] whose voters commit an entry every 100 ms, and keep only the last second of their logs.
// They promise effects, and never send any.
type busyNode struct {
	*loneObserver
	t                            *testing.T
	began                        time.Time
	hangs, fails, votersHaveDied atomic.Bool
}

const entriesPerSecond = 10

func startBusyNode(t *testing.T) (*busyNode, *Feed) {
	n := &busyNode{loneObserver: &loneObserver{ctx: t.Context()}, t: t, began: time.Now()}
	return n, StartFeed(n, n, slog.New(slog.DiscardHandler))
}

func (n *busyNode) Alive(base.NodeID) bool   { return !n.votersHaveDied.Load() }
func (n *busyNode) Replicas() []Replica      { return []Replica{n} }
func (n *busyNode) Holding(base.Key) Replica { return n }
func (n *busyNode) committed() uint64 {
	return uint64(time.Since(n.began) * entriesPerSecond / time.Second)
}

func (n *busyNode) Follow(entries []raftpb.Entry) {
	if entries[0].Index != n.Progress()+1 {
		n.t.Errorf("entry %d was applied after %d", entries[0].Index, n.Progress())
	}
	n.loneObserver.Follow(entries)
}

func (n *busyNode) NewFrame() []byte {
	return wire.Sender{Seq: func() uint64 { return 0 }}.NewFrame(nil)
}

func (n *busyNode) Ask(_ base.NodeID, frame []byte, _ time.Duration) ([]wire.Message, error) {
	if n.hangs.Load() {
		<-n.ctx.Done()
	}
	if n.hangs.Load() || n.fails.Load() {
		return nil, context.DeadlineExceeded
	}
	_, _, questions, err := wire.Decode(nil, frame)
	must.Do(err)
	answer := wire.Message{Range: 7, Kind: wire.Tail, Message: raftpb.Message{Commit: n.committed(), RejectHint: max(n.Progress(), 1)}}
	if questions[0].Index+entriesPerSecond < answer.Commit {
		return []wire.Message{{Range: 7, Kind: wire.TooOld}}, nil
	}
	for i := questions[0].Index + 1; i <= answer.Commit; i++ {
		answer.Entries = append(answer.Entries, raftpb.Entry{Index: i})
	}
	return []wire.Message{answer}, nil
}

// mustLagAfter waits, and then checks how many whole seconds of entries have not been applied.
func (n *busyNode) mustLagAfter(wait time.Duration, seconds uint64) {
	n.t.Helper()
	time.Sleep(wait)
	synctest.Wait()
	must.Equal(n.t, "the seconds behind", (n.committed()-n.Progress()+entriesPerSecond/2)/entriesPerSecond, seconds)
	must.Equal(n.t, "removals", n.removed.Load(), 0)
}

func TestEntriesWaitForTheirEffectsOnlyBrieflyAndNeedNoLongerALog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _ := startBusyNode(t)
		n.mustLagAfter(HoldTime, 3)
		n.mustLagAfter(time.Second/2, 0)
		n.mustLagAfter(time.Second, 1)
	})
}

func TestAScanWaitsForNoEffects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, feed := startBusyNode(t)
		n.mustLagAfter(2*time.Second, 2)
		asked := time.Now()
		must.Equal(t, "whether there is an observer", feed.CatchUp(t.Context(), ""), true)
		must.Equal(t, "the entries applied", n.Progress(), n.committed())
		must.Equal(t, "the wait", time.Since(asked), 0)
	})
}

func TestABacklogIsAppliedWhenItsSourceFailsOrItsNodeStops(t *testing.T) {
	for name, event := range map[string]func(*busyNode, *Feed){
		"the voters die":   func(n *busyNode, _ *Feed) { n.votersHaveDied.Store(true) },
		"the source fails": func(n *busyNode, _ *Feed) { n.fails.Store(true) },
		"the node stops while the source hangs": func(n *busyNode, feed *Feed) {
			n.hangs.Store(true)
			time.Sleep(2 * FetchEvery)
			feed.ApplyAll()
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			n, feed := startBusyNode(t)
			n.mustLagAfter(2*time.Second, 2)
			fetched := n.committed()
			event(n, feed)
			time.Sleep(3 * FetchEvery)
			must.Equal(t, "the entries applied once "+name, n.Progress(), fetched)
		})
	}
}
