package upkeep

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	budgetEvery = 250 * time.Millisecond
	// The cache leaves this part of the budget free, for the history that is written between two checks.
	budgetMarginPart = 20
	// History leaves this part free, since its size in files is known only roughly before it is flushed.
	budgetErrorPart = 40
	// Unflushed history counts at its size before compression. Near the limit, it is flushed once it is this part of the budget.
	budgetDoubtPart = 40
)

// UsableBytes returns how much of a budget history and the cache may fill.
func UsableBytes(budget int64) int64 { return budget - budget/budgetMarginPart }

// diskBudget keeps the files that a node holds for exports within its ExportDiskBytes. It gives the cache whatever history
// leaves. If history alone is too large, the node reports that to the meta leader,
// which ends pins. Meanwhile what does not fit waits in memory. See journal/disk-budget.md.
type diskBudget struct {
	keeper     *Keeper
	last       atomic.Pointer[meta.Budget]
	cacheLimit int64
	flushing   sync.Mutex
	smallCache atomic.Bool // there is no room for one, or for what partners come back for
}

func (b *diskBudget) budget() meta.Budget { return *b.last.Load() }

// run has a goroutine to itself, since it may wait for a flush.
func (b *diskBudget) run() {
	for ; b.keeper.ctx.Err() == nil; time.Sleep(budgetEvery) {
		was, now := b.budget(), b.balance()
		b.last.Store(&now)
		if now.Excess() > 0 && was.Excess() <= 0 {
			b.keeper.Nudge()
		}
	}
}

// balance sets the cache's limit, and measures the budget.
func (b *diskBudget) balance() meta.Budget {
	k, db := b.keeper, b.keeper.Host.Store
	unflushed := db.UnflushedHistoryBytes() // first, so that a flush in between is counted twice and not missed
	files := db.HistoryFileBytes()
	load, left := k.diskLoad(), UsableBytes(k.ExportDiskBytes)-files-unflushed
	// The standing copies may take half of what they and the cache could have, of the budget and of the disk.
	k.Exports.SetStandingLimit(max(0, min(left, control.SpareBytes(load)+k.Exports.StandingBytes()+k.Exports.CacheBytes())/2))
	room := min(k.CacheBytes, left-k.Exports.StandingBytes())
	pressure := control.PressureOf(load)
	if pressure >= control.NoCache {
		room = 0
	}
	b.giveCache(max(room, 0))
	b.smallCache.Store(room <= 0 || k.Exports.CacheTooSmall())

	budget := b.needing(files + unflushed)
	db.SetTight(budget.Full() || pressure >= control.NoNewPins)
	if budget.Full() {
		budget = b.measureNearLimit(unflushed)
	}
	budget.Used = db.HistoryFileBytes() + k.Exports.CacheBytes() + k.Exports.StandingBytes()
	return budget
}

func (b *diskBudget) needing(history int64) meta.Budget {
	return meta.Budget{Limit: b.keeper.ExportDiskBytes, History: history}
}

// measureNearLimit returns the figure that decides whether pins end, so it must not count what is deleted, or what compression will save.
// It flushes if that is in doubt, but does not wait out a slow disk: history grows meanwhile, and the meta leader must hear of that.
func (b *diskBudget) measureNearLimit(unflushed int64) meta.Budget {
	budget := b.measure()
	if unflushed <= budget.Limit/budgetDoubtPart || budget.Excess() > 0 || !b.needing(budget.History+unflushed).Full() {
		return budget
	}
	wait.AtMost(budgetEvery, b.flush)
	return b.measure()
}

// flush does nothing while an earlier one is under way.
func (b *diskBudget) flush() {
	alone := b.flushing.TryLock()
	if alone {
		defer b.flushing.Unlock()
		b.keeper.Host.Checkpoint()
	}
}

// measure returns the budget with the history that is in files or waits for room there, less what has been deleted.
func (b *diskBudget) measure() meta.Budget {
	db := b.keeper.Host.Store
	return b.needing(db.HistoryFileBytes() - db.DeletedHistoryBytes() + db.WaitingHistoryBytes())
}

// giveCache lets the cache have some of the budget, and history the rest. Neither gets more until the other has given it up.
func (b *diskBudget) giveCache(bytes int64) {
	k := b.keeper
	leave := func(forCache int64) {
		k.Host.Store.SetHistoryLimit(k.ExportDiskBytes - k.ExportDiskBytes/budgetErrorPart - k.Exports.StandingBytes() - max(forCache, k.Exports.CacheBytes()))
	}
	leave(max(bytes, b.cacheLimit))
	k.Exports.SetCacheLimit(bytes)
	b.cacheLimit = bytes
	leave(bytes)
}

// guardBudget returns the pins that must end for this node's history to fit its budget. An export node drops an observer instead.
func (k *Keeper) guardBudget(view *meta.View) []base.Timestamp {
	switch budget := k.diskBudget.budget(); {
	case budget.Excess() <= 0:
	case k.feed != nil:
		k.shedObserver(2*budgetEvery, func(r ranges.Report) int64 { return r.HistoryWeight })
	default:
		// The files are measured again, and after the ranges. The last figure may include history that a range has dropped since.
		h := k.holdings(view)
		return h.toFree(h.excess(k.diskBudget.measure()))
	}
	return nil
}

// excess returns how much live history must go for the files to fit a budget. The two are measured differently, so it goes by their ratio.
func (h *holdings) excess(budget meta.Budget) int64 {
	if budget.Excess() <= 0 {
		return 0
	}
	return int64(math.Ceil(float64(budget.Excess())/float64(budget.History)*float64(h.live+h.leaving))) - h.leaving
}
