package bench

import (
	"math"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/latency"
)

const (
	// replicas is the most copies that the storage nodes keep of a row.
	replicas = 3
	// storeSlack is how much a store's files may grow with no new rows, as when it flushes what it had in memory.
	storeSlack = 64 << 20
	// otherSlack covers a node's small files.
	otherSlack = 1 << 20
)

// Disk is the size of the files in all nodes' folders. Every figure but
// Before counts only what is above the level at the start of the night.
type Disk struct {
	Before      int64            `json:"before_bytes"`
	Peak        int64            `json:"peak_above_bytes"`
	PeakByRole  map[string]int64 `json:"peak_above_bytes_by_role"`
	PeakStore   int64            `json:"peak_store_above_bytes"`
	PeakOther   int64            `json:"peak_other_above_bytes"` // cached pieces and checkpoints
	LeftStore   int64            `json:"left_store_above_bytes"` // at the end of the second baseline
	LeftOther   int64            `json:"left_other_above_bytes"`
	StoreChurn  int64            `json:"store_churn_bytes"` // how much of LeftStore the table's own writes and compactions can explain
	Cleanup     Number           `json:"cleanup_s"`         // from the last export's end until the files were back; infinite if they never were
	WatchedTime Number           `json:"watched_s"`         // from the last export's end until the last reading
}

// measureDisk returns nil unless every node's metrics gave the sizes of its files.
func measureDisk(cfg Config, seen *observed) *Disk {
	if len(seen.nodes) == 0 || slices.ContainsFunc(seen.readings, func(node readings) bool {
		return len(node) == 0 || slices.ContainsFunc(node, func(r reading) bool { return r.Files == nil })
	}) {
		return nil
	}
	night, step, nodes := seen.night, cfg.Window/latency.StepsPerWindow, int64(len(seen.nodes))
	nightStart, ended := night.Exports.Start, seen.exportsEnded
	before, beforeByRole := seen.filesAt(nightStart)
	lowest, highest := int64(math.MaxInt64), int64(0)
	for t := night.Baseline.Start; t <= nightStart; t += step {
		all, _ := seen.filesAt(t)
		lowest, highest = min(lowest, all.Store), max(highest, all.Store)
	}
	copies := min(nodes, replicas)
	if slices.ContainsFunc(seen.nodes, func(n client.Node) bool { return roleOf(n) == exportRole }) {
		copies = min(nodes, replicas+1) // an export node may keep one too
	}
	// Without exports, the stores could grow by at most as much as they
	// varied in the baseline, plus a new version of every row written since.
	churn := func(t time.Duration) int64 {
		return highest - lowest + nodes*storeSlack + int64(cfg.rowsWritten(t-nightStart)*float64(cfg.Ledger.Width)*float64(copies))
	}

	d := &Disk{Before: before.total(), PeakByRole: map[string]int64{}, Cleanup: latency.Infinite, WatchedTime: seconds(night.After.End - ended)}
	for t := nightStart; t <= night.After.End; t += step {
		all, byRole := seen.filesAt(t)
		d.LeftStore, d.LeftOther, d.StoreChurn = all.Store-before.Store, all.Other-before.Other, churn(t)
		d.Peak, d.PeakStore, d.PeakOther = max(d.Peak, all.total()-d.Before), max(d.PeakStore, d.LeftStore), max(d.PeakOther, d.LeftOther)
		for role, bytes := range byRole {
			d.PeakByRole[role] = max(d.PeakByRole[role], bytes-beforeByRole[role])
		}
		// The readings that are in effect at t can be two steps old, and must be from after the exports.
		if t >= ended+2*step && d.LeftOther <= nodes*otherSlack && d.LeftStore <= d.StoreChurn {
			d.Cleanup = min(d.Cleanup, seconds(t-ended))
		}
	}
	return d
}

// filesAt adds up each node's last reading that is not after t, or else its first.
func (o *observed) filesAt(t time.Duration) (all files, byRole map[string]int64) {
	byRole = map[string]int64{}
	for i, node := range o.readings {
		next, _ := slices.BinarySearchFunc(node, t+1, func(r reading, t time.Duration) int { return int(r.At - t) })
		f := node[max(next-1, 0)].Files
		all = files{all.Store + f.Store, all.Log + f.Log, all.Other + f.Other}
		byRole[roleOf(o.nodes[i])] += f.total()
	}
	return all, byRole
}

// rowsWritten is how many rows the live load writes in the first part of the night.
func (c Config) rowsWritten(d time.Duration) float64 {
	l := c.Load
	rate := l.Writes + 2*l.Hot
	if l.SurgeAfter > 0 {
		d += max(0, d-l.SurgeAfter)
	}
	if l.LargeEvery > 0 {
		rate += float64(l.LargeRows) / l.LargeEvery.Seconds()
	}
	return rate * d.Seconds()
}

// gateDisk applies the gate on cleanup by files. It adds no gate if the files were not watched for long enough to tell.
func (r *Report) gateDisk() {
	if d, limit := r.Disk, seconds(cleanupPromise); d != nil && (d.Cleanup <= limit || d.WatchedTime >= limit) {
		r.gate("cleanup, files", d.Cleanup <= limit, "%s (limit %.0f s)", inSeconds(d.Cleanup), limit)
	}
}
