// Package retention keeps the log that a node's Raft groups share within its budget.
//
// The log is cut only below what the store has flushed. What live members still need stays if it can, and what absent ones need is spilled.
package retention

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Host has the replicas that share the log.
type Host interface {
	Node() base.NodeID
	// Now never goes back.
	Now() time.Duration
	// Alive is a guess, used only to choose what to spill.
	Alive(base.NodeID) bool
	// SaveDue saves the replicas that have waited long enough, and returns how far each replica is saved.
	SaveDue() record.Indexes
	// Checkpoint saves them all and flushes the store, and returns how far each is durable.
	Checkpoint() record.Indexes
	// Needed returns the index after which some live member needs the log, for the ranges that are led here and have it before another.
	Needed(before record.Indexes) record.Indexes
	// Cut runs cut while no append can, and reports whether that made the log shorter.
	Cut(cut func() error) bool
	// Members yields the replicas, but no observer.
	Members(yield func(base.Descriptor, *Spilling) bool)
	// Spilling returns nil if a range has no replica here.
	Spilling(base.RangeID) *Spilling
}

// Keeper keeps a log near its budget. It is safe for concurrent use.
type Keeper struct {
	host   Host
	log    *raftlog.Log
	store  *store.Store
	logger *slog.Logger
	budget int64
	spill  spiller
	wiper  wiper
	// grown has a token when the log is due to be cut. That cannot wait for a timer: a bulk load
	// could fill a small disk meanwhile, and cutting the log needs room to flush the store.
	grown chan struct{}
}

// Open opens a log's spill, which the caller must close. The budget is how many bytes of log to keep for replicas that fall behind.
func Open(host Host, disk record.Disk, budget int64, logger *slog.Logger) (*Keeper, error) {
	spill, err := raftlog.OpenSpill(disk.Log)
	if err != nil {
		return nil, err
	}
	k := &Keeper{host: host, log: disk.Log, store: disk.Store, logger: logger, budget: budget, spill: spiller{Spill: spill}, grown: make(chan struct{}, 1)}
	k.SetSpillBudget(spill.Bytes() + 2*budget) // until someone has looked at the disk
	return k, nil
}

// NoteGrowth is called after appends. It does not block.
func (k *Keeper) NoteGrowth() {
	if k.IsLong() {
		wait.Signal(k.grown)
	}
}

// Run saves replicas, and keeps the log short. It sheds one segment at a time, behind the flushes that the
// store makes anyway. Only if the log outgrows that does it force a flush and cut much, which live traffic notices.
func (k *Keeper) Run(ctx context.Context, every time.Duration) {
	ticker := time.NewTicker(every)
	defer ticker.Stop()
	var flushing, durable record.Indexes // the latter is nil while it is of no use
	flushed := func() bool { return true }
	for grown := k.grown; ; {
		select {
		case <-ctx.Done():
			return
		case <-grown:
		case <-ticker.C:
			k.reviewSpill()
			k.tendWipe()
			if saved := k.host.SaveDue(); flushed() {
				durable, flushing, flushed = flushing, saved, k.store.Mark()
			}
			if durable != nil && k.log.Size() > k.budget+k.budget/8 && !k.shedLog(durable) {
				durable = nil
			}
		}
		grown = k.grown
		if k.IsLong() && !k.trimLog() {
			grown = nil // it cannot be cut yet, so do not flush again for every append
		}
	}
}

// IsLong reports whether the log is so far over its budget that it must be cut now.
func (k *Keeper) IsLong() bool { return k.log.Size() > 2*k.budget }

func (k *Keeper) shedLog(durable record.Indexes) bool {
	k.spillBefore(1, durable)
	spent := shortOf(durable, k.holds(durable))
	return k.host.Cut(func() error { return k.log.Shed(spent.Of) })
}

// trimLog keeps what members still need. If that is so much that the log cannot be cut, it gives up those furthest behind.
func (k *Keeper) trimLog() bool {
	durable := k.host.Checkpoint()
	excess := k.log.Size() - k.budget
	k.spillBefore(excess, durable)
	for holds := k.holds(durable); ; holds = holds[:len(holds)/2] {
		spent := shortOf(durable, holds)
		if shorter := k.host.Cut(func() error { return k.log.Trim(k.log.Size()-excess, spent.Of) }); shorter || len(holds) == 0 {
			return shorter
		}
	}
}

// logHold is the part of a range's log that a live member has yet to get. Without it, a heavy load would
// move the log on while each snapshot is on its way, and the member would need another.
type logHold struct {
	rangeID base.RangeID
	after   uint64
	bytes   int64
}

// holds returns those that begin before what is durable, the smallest first.
func (k *Keeper) holds(durable record.Indexes) []logHold {
	var holds []logHold
	for id, after := range k.host.Needed(durable) {
		holds = append(holds, logHold{id, after, k.log.Group(id).BytesAfter(after)})
	}
	slices.SortFunc(holds, func(a, b logHold) int { return cmp.Compare(a.bytes, b.bytes) })
	return holds
}

// shortOf returns indexes that stop short of some holds.
func shortOf(x record.Indexes, holds []logHold) record.Indexes {
	short := maps.Clone(x)
	for _, hold := range holds {
		short[hold.rangeID] = hold.after
	}
	return short
}
