package upkeep

import (
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

func loneKeeper(t *testing.T, cfg Config) *Keeper {
	cfg.Host = machinetest.LoneHost(t, func(_ base.RangeID, state []byte, s statemachine.Store) (statemachine.Machine, error) {
		return ranges.Open(state, s)
	})
	return New(cfg)
}

// commitRecords gives the store some bytes of one kind of record, which do not compress.
func (k *Keeper) commitRecords(space string, bytes int) {
	const each = 1000
	buffer := k.Host.Store.NewBuffer()
	for i := range bytes / each {
		value := make([]byte, each)
		must.Get(rand.Read(value))
		buffer.Set(fmt.Sprintf("%s%08d", space, i), value)
	}
	buffer.Commit()
}

// An instant has just ended, so the last second's rate of writing has as much history as rows.
func TestHistoryThatIsNoLongerMadeRefusesNoWrites(t *testing.T) {
	const disk, rate = 256 << 20, 10 << 20
	fs := &filledFS{FS: vfs.NewMem(), total: disk}
	k := loneKeeper(t, Config{FS: fs, ProcessCPU: func() time.Duration { return 0 }})
	k.commitRecords(statemachine.RowSpace, rate)
	k.commitRecords(statemachine.PieceSpace, rate)
	k.Host.Store.Flush()
	k.readMeters(time.Second)

	refusesWith := func(free int64) bool {
		fs.free = uint64(k.Host.OwedBytes() + free)
		return control.PressureOf(k.diskLoad()) == control.NoWrites
	}
	must.Equal(t, "refusing with room for three seconds of rows", refusesWith(3*rate), false)
	must.Equal(t, "refusing with room for two", refusesWith(2*rate), true)
}

type filledFS struct {
	vfs.FS
	total, free uint64
}

func (fs *filledFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: fs.total, UsedBytes: fs.total - fs.free, AvailBytes: fs.free}, nil
}

func TestTheBudgetIsMeasuredWhileAFlushWaits(t *testing.T) {
	const limit = 1_000_000
	k := loneKeeper(t, Config{ExportDiskBytes: limit})
	table := must.Get(schema.Compile(schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}}}))
	d := base.Descriptor{ID: 2, Span: base.TableSpan(1), Generation: base.FirstGeneration, Replicas: []base.Replica{{ID: base.NewReplicaID(1, 1)}}}
	k.Host.Bootstrap(d, ranges.EmptyState(d, table.Definition(), 1))

	var full atomic.Bool
	k.Host.Replica(d.ID).Inspect(func(statemachine.Machine) { // no checkpoint ends meanwhile
		wait.AtMost(30*time.Second, func() {
			must.Equal(t, "full with no history in files", k.diskBudget.measureNearLimit(limit).Full(), false)
			k.commitRecords(statemachine.PieceSpace, limit*87/100)
			k.Host.Store.Flush()
			full.Store(k.diskBudget.measureNearLimit(limit).Full())
		})
	})
	must.Equal(t, "full before the checkpoint has ended", full.Load(), true)
	k.diskBudget.flushing.Lock() // the store must outlast it
}
