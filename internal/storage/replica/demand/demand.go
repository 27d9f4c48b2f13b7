// Package demand counts the work of a range, and estimates how much of it is for one key, which no split could spread.
package demand

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/base"
)

// The key of one unit of work in sampleEvery is noted. The samples cover two seconds of a range that is just hot enough to split.
const sampleEvery, sampleCount = 61, 128

var seed = maphash.MakeSeed()

// Counter counts the work that a leader has been asked to do. It is safe for concurrent use.
type Counter struct {
	total   atomic.Int64
	samples [sampleCount]atomic.Uint32
}

// Add counts some work for a key.
func (c *Counter) Add(key base.Key, cost int64) {
	total := c.total.Add(cost)
	for n := (total - cost) / sampleEvery; n < total/sampleEvery; n++ {
		c.samples[n%sampleCount].Store(uint32(maphash.String(seed, string(key))))
	}
}

// Total returns all the work so far.
func (c *Counter) Total() int64 { return c.total.Load() }

// HottestShare estimates the part of the latest work that was for one key.
func (c *Counter) HottestShare() float64 {
	counts, most := map[uint32]int{}, 0
	for i := range c.samples {
		sample := c.samples[i].Load()
		counts[sample]++
		most = max(most, counts[sample])
	}
	return float64(most) / sampleCount
}
