package retention

import (
	"log/slog"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/replicatest"
)

// leader is a [Host] that leads one range, and has one follower.
type leader struct {
	durable, needed record.Indexes
	followerIsDown  bool
	spilling        Spilling
}

func (l *leader) Node() base.NodeID                    { return 1 }
func (l *leader) Now() time.Duration                   { return 0 }
func (l *leader) Alive(base.NodeID) bool               { return !l.followerIsDown }
func (l *leader) SaveDue() record.Indexes              { return l.durable }
func (l *leader) Checkpoint() record.Indexes           { return l.durable }
func (l *leader) Needed(record.Indexes) record.Indexes { return l.needed }
func (l *leader) Cut(cut func() error) bool            { return cut() == nil }
func (l *leader) Spilling(base.RangeID) *Spilling      { return &l.spilling }

func (l *leader) Members(yield func(base.Descriptor, *Spilling) bool) {
	yield(replicatest.Pair(), &l.spilling)
}

func TestAnOldEntryStaysForALiveMemberAndIsSpilledForAnAbsentOne(t *testing.T) {
	const old, last = 50, 200
	d := replicatest.Pair()
	for name, c := range map[string]struct {
		host            *leader
		spillBudget     int64
		logged, spilled bool
	}{
		"nobody needs it":        {&leader{durable: record.Indexes{d.ID: last}}, 1 << 30, false, false},
		"the store lacks it":     {&leader{durable: record.Indexes{d.ID: old - 1}}, 1 << 30, true, false},
		"a live member lacks it": {&leader{durable: record.Indexes{d.ID: last}, needed: record.Indexes{d.ID: old - 1}}, 1 << 30, true, false},
		"a member is absent":     {&leader{durable: record.Indexes{d.ID: last}, followerIsDown: true}, 1 << 30, false, true},
		"the spill has no room":  {&leader{durable: record.Indexes{d.ID: last}, followerIsDown: true}, 1 << 10, false, false},
	} {
		log := replicatest.Log(t)
		must.Do(log.Append([]raftlog.Write{{Range: d.ID, Replica: d.Replicas[0].ID, Reset: &record.Origin}}, true))
		for index := record.Origin.Index + 1; index <= last; index++ {
			entries := []raftpb.Entry{{Index: index, Term: 1, Data: make([]byte, 1<<10)}}
			must.Do(log.Append([]raftlog.Write{{Range: d.ID, Replica: d.Replicas[0].ID, HardState: raftpb.HardState{Term: 1, Commit: index}, Entries: entries}}, true))
		}
		k := must.Get(Open(c.host, record.Disk{Log: log}, 32<<10, slog.New(slog.DiscardHandler)))
		k.SetSpillBudget(c.spillBudget)
		k.trimLog()
		got := []bool{must.Get(log.Group(d.ID).FirstIndex()) <= old, k.Spill().Group(d.ID).IsSpilled(old)}
		must.Equal(t, "logged and spilled if "+name, got, []bool{c.logged, c.spilled})
		k.Spill().Close()
	}
}
