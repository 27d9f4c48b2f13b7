package upkeep

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// rangeHistory is one replica's buckets, and those of its pins that are live.
type rangeHistory struct {
	table   base.TableID
	buckets []ranges.Bucket
	live    []base.Timestamp
}

// holdings looks at the history of each replica as it is now.
func (k *Keeper) holdings(view *meta.View) *holdings {
	var all []rangeHistory
	for r := range k.replicas {
		r.Inspect(func(m statemachine.Machine) {
			if rng, ok := m.(*ranges.Range); ok {
				buckets, pins := rng.History()
				span := rng.Descriptor().Span
				live := slices.DeleteFunc(pins, func(ts base.Timestamp) bool { return view.Released(ts, span) })
				all = append(all, rangeHistory{span.Start.Table(), slices.Clone(buckets), live})
			}
		})
	}
	db := k.Host.Store
	return weigh(all, db.FileBytes, db.UnflushedHistoryBytes())
}

// weigh counts history by the disk that it takes. Ranges weigh it mostly as NDJSON, of which one table's may take a hundredth of another's room.
// The files are measured for each table, since most buckets of one range are smaller than the blocks by which that is done.
// What has yet to be flushed is shared out by its weight.
func weigh(all []rangeHistory, fileBytes func(statemachine.Interval) int64, unflushed int64) *holdings {
	text, disk, measured := map[base.TableID]float64{}, map[base.TableID]float64{}, map[statemachine.Interval]bool{}
	var allText float64
	for _, r := range all {
		for _, b := range r.buckets {
			text[r.table], allText = text[r.table]+float64(b.Weight()), allText+float64(b.Weight())
			if in := b.Within(base.TableSpan(r.table)); !measured[in] {
				measured[in], disk[r.table] = true, disk[r.table]+float64(fileBytes(in))
			}
		}
	}
	var h holdings
	for _, r := range all {
		for i, b := range r.buckets {
			if b.Weight() > 0 {
				r.buckets[i].Bytes = max(1, int64(float64(b.Weight())*(disk[r.table]/text[r.table]+float64(unflushed)/allText)))
			}
		}
		h.add(r.buckets, r.live)
	}
	return &h
}
