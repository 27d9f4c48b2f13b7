package ranges

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
)

// BenchmarkEffects sets what a stretch costs both sides beside what its commands do. Its rows are in the write buffers, so no command reads a cold one.
// The range has about 64 segments, and one attempt is prepared at the end of each stretch.
func BenchmarkEffects(b *testing.B) {
	const rows = 20_000
	for _, writes := range []int{1, 10, 100} {
		b.Run(fmt.Sprint(writes, " writes"), func(b *testing.B) {
			var plain, voter, observer *rig
			for _, r := range []**rig{&plain, &voter, &observer} {
				*r = openRig(b, machinetest.NewStore(b), wideState(200<<10))
				for id := range rows {
					w := cellValues{"id": fmt.Sprint(id)}.change(1, "n", "a", "d")
					w.Key = key(id)
					(*r).write(1, w)
				}
			}
			random, ts, bytes := rand.New(rand.NewPCG(1, 2)), base.Timestamp(1), 0
			var spent [3]time.Duration
			timed := func(i int, f func()) { began := time.Now(); f(); spent[i] += time.Since(began) }
			for b.Loop() {
				var commands [][]byte
				for range writes {
					ts++
					for _, c := range []Command{commit(uint64(ts-1), ts), prepare(uint64(ts), add(random.IntN(rows), 1))} {
						c.Key = key(0)
						commands = append(commands, statemachine.Encode(nil, &c))
					}
				}
				applyAll := func(r *rig) {
					for _, command := range commands {
						r.Apply(1, command)
					}
				}
				var effects []byte
				timed(0, func() { applyAll(plain) })
				timed(1, func() { voter.Record(); applyAll(voter); effects = voter.Cut() })
				timed(2, func() { must.Get(observer.Adopt(effects)) })
				bytes += len(effects)
			}
			for i, name := range []string{"applying", "recording", "adopting"} {
				b.ReportMetric(float64(spent[i])/float64(b.N*writes), name+"-ns/write")
			}
			b.ReportMetric(float64(bytes)/float64(b.N*writes), "bytes/write")
		})
	}
}
