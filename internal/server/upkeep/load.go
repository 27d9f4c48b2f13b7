package upkeep

import (
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/recovery"
	"github.com/quarrytide/tidemark/internal/system/threads"
)

// saturatedCore is how much of each second a core is busy, on a node that can do no more.
const saturatedCore = 800 * time.Millisecond

// Load returns the figures of the node's load that the keeper measures: its disk, its budget for exports, and its CPU time.
func (k *Keeper) Load() meta.Load {
	load := k.diskLoad()
	load.Budget, load.DiskBound, load.CPU = k.diskBudget.budget(), k.diskBudget.smallCache.Load(), k.ProcessCPU()
	load.Stateless = k.Host.Stateless()
	if k.Transport.Version() >= recovery.DoubtsSince {
		load.Unmended = k.Host.Unmended()
	}
	return load
}

// CoresSaturated reports whether the process kept all of its cores busy in about the last second.
func (k *Keeper) CoresSaturated() bool {
	return time.Duration(k.cpu.rate.Load()) > time.Duration(threads.Cores())*saturatedCore
}

// diskLoad returns the part of the node's load that [control.PressureOf] looks at.
func (k *Keeper) diskLoad() meta.Load {
	load := meta.Load{HistoryBytes: k.historyBytes.Load(), DiskFilling: k.filling.rate.Load()}
	look := func() {
		if disk, err := k.FS.GetDiskUsage(k.Dir); err == nil {
			load.DiskBytes, load.DiskFree = int64(disk.TotalBytes), max(load.DiskFree, int64(disk.AvailBytes))
		}
	}
	look()
	if control.PressureOf(load) >= control.NoNewPins {
		// Writes go on for about a second after the disk is found full, and each goes to the log and to the store.
		// Their history does not count, since they are refused for this only once no instant holds any.
		load.DiskOwed = k.Host.OwedBytes() + 2*k.writing.rate.Load()
	} else {
		k.Host.NoteRoom()
	}
	if control.PressureOf(load) >= control.EvictingPins {
		load.DiskReturning = k.Host.Store.ReturningBytes()
		look() // what has come back since the first look is in neither figure
	}
	if k.Host.DiskIsFull() || k.ballast.spent.Load() { // a quota, or a lack of inodes, does not show in the free space
		load.DiskFree = 0
	}
	k.Host.SetSpillBudget(control.SpillBudget(load))
	return load
}

// HasRoom reports whether the disk could take so many more bytes, and be under no pressure.
func (k *Keeper) HasRoom(bytes int64) bool {
	load := k.diskLoad()
	load.DiskFree -= bytes
	return control.PressureOf(load) == control.Roomy
}

// NoteFull takes the nodes whose disks have no room for writes. A node that has history goes on following its ranges
// even so, because the entries that release it come behind the others.
func (k *Keeper) NoteFull(nodes []base.NodeID) {
	if len(nodes) > 0 && k.historyBytes.Load() > 0 {
		nodes = nil
	}
	k.Host.SetFull(nodes)
}

// uptime paces upkeep. It stands still while the machine is suspended, so no lease may use it.
func (k *Keeper) uptime() time.Duration { return time.Since(k.began) }

func (k *Keeper) readMeters(now time.Duration) {
	k.filling.read(k.Host.Store.Written(), now)
	k.writing.read(k.Host.Store.WrittenLive(), now)
	k.cpu.read(int64(k.ProcessCPU()), now)
}

// meter turns the readings of a counter into its growth in about the last second.
type meter struct {
	rate  atomic.Int64
	count int64
	at    time.Duration
}

func (m *meter) read(count int64, now time.Duration) {
	if since := now - m.at; since >= time.Second {
		m.rate.Store(int64(float64(count-m.count) / since.Seconds()))
		m.count, m.at = count, now
	}
}
