package observer

import (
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
type busyNode struct {
	*loneObserver
	t                           *testing.T
	began                       time.Time
	entryBytes                  int
	idle, split, votersHaveDied atomic.Bool
}

const entriesPerSecond = 10

func startBusyNode(t *testing.T, entryBytes int) (*busyNode, *Feed) {
	n := &busyNode{loneObserver: &loneObserver{ctx: t.Context()}, t: t, began: time.Now(), entryBytes: entryBytes}
	return n, StartFeed(n, n, slog.New(slog.DiscardHandler))
}

func (n *busyNode) PartnersWait() bool       { return !n.idle.Load() }
func (n *busyNode) Alive(base.NodeID) bool   { return !n.votersHaveDied.Load() }
func (n *busyNode) Replicas() []Replica      { return []Replica{n} }
func (n *busyNode) Holding(base.Key) Replica { return n }
func (n *busyNode) committed() uint64 {
	return uint64(time.Since(n.began) * entriesPerSecond / time.Second)
}

func (n *busyNode) Assigned() []base.Descriptor {
	if n.split.Load() {
		return []base.Descriptor{n.Descriptor(), {ID: 8}}
	}
	return []base.Descriptor{n.Descriptor()}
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
	_, _, questions, err := wire.Decode(nil, frame)
	must.Do(err)
	answer := wire.Message{Range: 7, Kind: wire.Tail, Message: raftpb.Message{Commit: n.committed()}}
	if questions[0].Index+entriesPerSecond < answer.Commit {
		return []wire.Message{{Range: 7, Kind: wire.TooOld}}, nil
	}
	for i := questions[0].Index + 1; i <= answer.Commit; i++ {
		answer.Entries = append(answer.Entries, raftpb.Entry{Index: i, Data: make([]byte, n.entryBytes)})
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

func TestObserversMakeWayForPartnersAndNeedNoLongerALog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, feed := startBusyNode(t, 100)
		n.mustLagAfter(10*time.Second, 10)
		n.mustLagAfter(time.Minute, 20)
		must.Equal(t, "the reported lag", feed.Lag().Truncate(time.Second), longestDelay)
		n.idle.Store(true)
		n.mustLagAfter(2*time.Second, 14)
		n.mustLagAfter(5*time.Second, 0)
	})
}

func TestABacklogIsBoundedInBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _ := startBusyNode(t, maxBacklogBytes/(3*entriesPerSecond))
		n.mustLagAfter(10*time.Second, 3)
	})
}

func TestAScanDoesNotWaitOutTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, feed := startBusyNode(t, 100)
		n.mustLagAfter(10*time.Second, 10)
		asked := time.Now()
		must.Equal(t, "whether there is an observer", feed.CatchUp(t.Context(), ""), true)
		must.Equal(t, "the entries applied", n.Progress(), n.committed())
		must.Equal(t, "the wait", time.Since(asked), 0)
	})
}

func TestABacklogIsAppliedAfterASplitOrTheLossOfTheVoters(t *testing.T) {
	for _, splits := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			n, _ := startBusyNode(t, 100)
			n.mustLagAfter(10*time.Second, 10)
			committed := n.committed()
			n.split.Store(splits)
			n.votersHaveDied.Store(!splits)
			time.Sleep(time.Second)
			if n.Progress() < committed {
				t.Errorf("it has applied %d entries of %d", n.Progress(), committed)
			}
		})
	}
}

// recordingNode is a [busyNode] whose source promises effects and never sends any. It may also hang.
type recordingNode struct {
	*busyNode
	hangs atomic.Bool
}

func (n *recordingNode) Ask(to base.NodeID, frame []byte, timeout time.Duration) ([]wire.Message, error) {
	if n.hangs.Load() {
		<-n.ctx.Done()
		return nil, n.ctx.Err()
	}
	answers, err := n.busyNode.Ask(to, frame, timeout)
	answers[0].RejectHint = max(n.Progress(), 1)
	return answers, err
}

func TestEntriesWaitForTheirEffectsOnlyBrieflyAndNotThroughAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &recordingNode{busyNode: &busyNode{loneObserver: &loneObserver{ctx: t.Context()}, t: t, began: time.Now()}}
		n.idle.Store(true)
		feed := StartFeed(n, n, slog.New(slog.DiscardHandler))
		n.mustLagAfter(HoldTime, 3)
		n.mustLagAfter(time.Second/2, 0)
		n.mustLagAfter(time.Second, 1)
		fetched := n.committed()
		n.hangs.Store(true)
		time.Sleep(2 * FetchEvery)
		feed.ApplyAll()
		must.Equal(t, "the entries applied", n.Progress(), fetched)
	})
}
