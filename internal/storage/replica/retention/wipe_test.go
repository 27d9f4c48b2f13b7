package retention

import (
	"crypto/rand"
	"log/slog"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/replicatest"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

type leaderAt struct {
	leader
	now time.Duration
}

func (l *leaderAt) Now() time.Duration { return l.now }

func TestAWipeTakesEarlierStatesOffTheDisk(t *testing.T) {
	t.Parallel()
	host, disk := new(leaderAt), record.Disk{Log: replicatest.Log(t), Store: replicatest.Store(t)}
	k := must.Get(Open(host, disk, 32<<10, slog.New(slog.DiscardHandler)))
	defer k.Spill().Close()
	prepared := make([]byte, 100<<10)
	must.Get(rand.Read(prepared))
	for _, state := range [][]byte{prepared, []byte("committed")} {
		b := disk.Store.NewBuffer()
		key := record.PartKey(replicatest.Pair().ID, 0)
		b.Set(key, state)
		b.Set(store.SpareOf(key), state)
		b.Commit()
		disk.Store.Flush()
	}
	left := func() int64 {
		return (disk.Store.DiskBytes(statemachine.StateSpace[0]) + disk.Store.DiskBytes(statemachine.SpareSpace[0])) / int64(len(prepared))
	}
	must.Equal(t, "the copies before the wipe", left(), 2)
	k.Wipe()
	k.tendWipe()
	host.now += wipeEvery
	k.tendWipe()
	for deadline := time.Now().Add(time.Minute); left() > 0; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d copies of the earlier state are left", left())
		}
	}
}
