package governor

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// slowdown models a quick disk that live reads share with exports, and returns how many times as long those reads take once the pace has settled.
// Such a disk never fills. It only gets slower as it is given more to do, as the one in journal/bugs/larger-than-memory.md did.
func slowdown(onExportNode bool) float64 {
	const wanted, doublesAt = 0.6, 0.3 // in cores
	s, pace, times := newSteering(true), 0.0, 1.0
	for i := range int(3 * time.Minute / period) {
		work := 0.0
		if i >= int(time.Minute/period) {
			work = wanted
			if pace != unlimited {
				work = min(work, pace)
			}
		}
		times = 1 + work/doublesAt
		o := observation{live: true, used: work, readsDisk: true, cores: cores, idle: 24 - work, idleKnown: i%cpuPeriods == 0}
		atDisk := time.Duration(times * float64(400*time.Microsecond))
		o.latency = [signals]time.Duration{Wake: 100 * time.Microsecond, Read: atDisk, Peer: time.Millisecond, Sync: atDisk}
		if onExportNode {
			o.narrow(SharesDisk)
		}
		pace = s.step(o)
	}
	return times
}

func TestExportsSlowReadsFromAQuickDiskByAtMostAHalf(t *testing.T) {
	for node, onExportNode := range map[string]bool{"the storage node": false, "an export node on the same disk": true} {
		known.Bug(t, "read-latency", func() error {
			if times := slowdown(onExportNode); times > 1.5 {
				return known.Broken("while %s exports, reads take %.1f times as long", node, times)
			}
			return nil
		})
	}
}
