package control

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// rigWithRanges returns a leader whose table "t" has reported some ranges of 10 bytes each.
func rigWithRanges(b *testing.B, count int) *leaderRig {
	r := newLeaderRig(b)
	r.MaxExports = 2048
	r.addTable("t", 1)
	r.tables.divide(count, func(i int) []byte { return fmt.Appendf(nil, "%016d", i) })
	survey := new(Survey)
	for i := range count {
		survey.Led = append(survey.Led, Led{Range: base.RangeID(100 + i), Table: 1, Bytes: 10})
	}
	r.record(&Heartbeat{Node: 1, Survey: survey, Load: meta.Load{DiskBytes: 1 << 40, DiskFree: 1 << 40}})
	r.startPinning()
	return r
}

// BenchmarkRush creates many exports of one snapshot at once.
func BenchmarkRush(b *testing.B) {
	for _, size := range []struct{ exports, ranges int }{{400, 72}, {600, 64_000}} {
		b.Run(fmt.Sprint(size.exports, "x", size.ranges), func(b *testing.B) {
			for round := range b.N {
				b.StopTimer()
				r := rigWithRanges(b, size.ranges)
				must.Equal(b, "the refusal", r.ask(snapshotOfT(round)).Err, nil)
				b.StartTimer()
				var asking sync.WaitGroup
				for i := range size.exports {
					asking.Go(func() {
						if result := r.ask(exportOf(meta.ExportID(fmt.Sprintf("%020d", i)), "t", fmt.Sprint("s", round))); !result.Created {
							b.Errorf("export %d was not created: %v", i, result.Err)
						}
					})
				}
				asking.Wait()
			}
		})
	}
}

// BenchmarkPin is the meta leader's own part in a pin of many ranges, which answer at once.
func BenchmarkPin(b *testing.B) {
	r := rigWithRanges(b, 64_000)
	for round := 0; b.Loop(); round++ {
		must.Equal(b, "the refusal", r.ask(snapshotOfT(round)).Err, nil)
	}
}

func snapshotOfT(round int) meta.Claim {
	return meta.Claim{Snapshot: &meta.SnapshotSpec{Name: fmt.Sprint("s", round), Tables: []string{"t"}, Lease: time.Hour}}
}
