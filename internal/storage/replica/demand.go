package replica

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/base"
)

// The key of one unit of work in sampleEvery is noted. The samples cover two seconds of a range that is just hot enough to split.
const sampleEvery, demandSamples = 61, 128

var demandSeed = maphash.MakeSeed()

// Demand counts the work that a leader has been asked to do.
type Demand struct {
	total   atomic.Int64
	samples [demandSamples]atomic.Uint32
}

// Add counts some work for a key.
func (d *Demand) Add(key base.Key, cost int64) {
	total := d.total.Add(cost)
	for n := (total - cost) / sampleEvery; n < total/sampleEvery; n++ {
		d.samples[n%demandSamples].Store(uint32(maphash.String(demandSeed, string(key))))
	}
}

// Total returns all the work so far.
func (d *Demand) Total() int64 { return d.total.Load() }

// HottestShare estimates the part of the latest work that was for one key.
func (d *Demand) HottestShare() float64 {
	counts, most := map[uint32]int{}, 0
	for i := range d.samples {
		sample := d.samples[i].Load()
		counts[sample]++
		most = max(most, counts[sample])
	}
	return float64(most) / demandSamples
}
