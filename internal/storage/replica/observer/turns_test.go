package observer

import (
	"log/slog"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// crowd is a node with many observers, on three sources. Each has two entries to apply, which takes it a second.
type crowd struct {
	*loneObserver
	members  []Replica
	yields   bool
	data     []byte // of each first entry
	fetched  atomic.Int32
	applying atomic.Int32
}

type member struct {
	loneObserver
	of *crowd
	id base.RangeID
}

func (m *member) Descriptor() base.Descriptor {
	return base.Descriptor{ID: m.id, Span: base.Span{Start: base.Key([]byte{byte(m.id)})}}
}

func (m *member) Follow(entries []raftpb.Entry) {
	m.of.applying.Add(1)
	defer m.of.applying.Add(-1)
	select {
	case <-time.After(time.Second):
	case <-m.of.ctx.Done():
	}
	m.loneObserver.Follow(entries)
}

func (c *crowd) Replicas() []Replica               { return c.members }
func (c *crowd) Holding(key base.Key) Replica      { return c.members[key[0]] }
func (c *crowd) Voters(key base.Key) []base.NodeID { return []base.NodeID{1 + base.NodeID(key[0]%3)} }
func (c *crowd) PartnersWait() bool                { return c.yields }
func (c *crowd) NewFrame() []byte {
	return wire.Sender{Seq: func() uint64 { return 0 }}.NewFrame(nil)
}

func (c *crowd) Ask(_ base.NodeID, frame []byte, _ time.Duration) (answers []wire.Message, _ error) {
	_, _, questions, err := wire.Decode(nil, frame)
	for _, q := range questions {
		if q.Index == 0 && len(answers)*len(c.data) < 4<<20 {
			c.fetched.Add(1)
			answers = append(answers, wire.Message{Range: q.Range, Kind: wire.Tail, Message: raftpb.Message{Commit: 2, Entries: []raftpb.Entry{{Index: 1, Data: c.data}, {Index: 2}}}})
		}
	}
	return answers, err
}

func TestObserversTakeTurnsUnlessAScanWaits(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	for yields, want := range map[bool]int32{false: 8, true: 2} {
		synctest.Test(t, func(t *testing.T) {
			c := &crowd{loneObserver: &loneObserver{ctx: t.Context()}, yields: yields}
			for id := range base.RangeID(60) {
				c.members = append(c.members, &member{of: c, id: id})
			}
			feed := StartFeed(c, c, slog.New(slog.DiscardHandler))
			time.Sleep(5 * FetchEvery)
			must.Equal(t, "observers that apply at once", c.applying.Load(), want)

			asked := time.Now()
			for _, m := range c.members {
				go feed.CatchUp(t.Context(), m.Descriptor().Span.Start)
			}
			for _, m := range c.members {
				feed.CatchUp(t.Context(), m.Descriptor().Span.Start)
				must.Equal(t, "the entries applied", m.Progress(), 2)
			}
			must.Equal(t, "the wait for all", time.Since(asked), time.Second)
		})
	}
}

func TestANodeThatIsFarBehindFetchesNoFasterThanItApplies(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		c := &crowd{loneObserver: &loneObserver{ctx: t.Context()}, data: make([]byte, 1<<20)}
		for id := range base.RangeID(100) {
			c.members = append(c.members, &member{of: c, id: id})
		}
		StartFeed(c, c, slog.New(slog.DiscardHandler))
		time.Sleep(time.Second)
		if megabytes := c.fetched.Load(); megabytes > mostQueuedBytes>>20+3*4 {
			t.Errorf("it has fetched %d MiB", megabytes)
		}
		time.Sleep(2 * time.Minute)
		for _, m := range c.members {
			must.Equal(t, "the entries applied", m.Progress(), 2)
		}
	})
}
