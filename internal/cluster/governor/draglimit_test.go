package governor

import (
	"math/rand/v2"
	"testing"
	"time"
)

// quickDisk models a disk that live reads share with exports. It never fills. It only gets
// slower as it is given more to do, as the one in journal/bugs/larger-than-memory.md did.
type quickDisk struct {
	onExportNode bool
	inMemory     bool                       // the exported rows are
	slows        func(work float64) float64 // how many times as long the disk takes during the export
}

const wantedOfQuickDisk = 0.6 // cores

// export returns the disk's worst slowdown, and the mean pace, once an export has had 5 s.
func (d quickDisk) export() (worst, used float64) {
	const begins, settled, ends = time.Minute, time.Minute + 5*time.Second, 3 * time.Minute
	s, pace := newSteering(true), 0.0
	for i := range ends / period {
		work, times := 0.0, 1.0
		if i*period >= begins {
			if work = wantedOfQuickDisk; pace != unlimited {
				work = min(work, pace)
			}
			times = d.slows(work)
		}
		if i*period >= settled {
			worst, used = max(worst, times), used+work*float64(period)/float64(ends-settled)
		}
		atDisk := time.Duration(times * float64(400*time.Microsecond))
		o := observation{live: true, used: work, readsDisk: !d.inMemory, medianSync: atDisk, cores: cores, idle: 24 - work, idleKnown: i%cpuPeriods == 0}
		o.latency = [signals]time.Duration{Wake: 100 * time.Microsecond, Read: atDisk, Peer: time.Millisecond, Sync: atDisk}
		if d.onExportNode {
			o.narrow(SharesDisk)
		}
		pace = s.step(o)
	}
	return worst, used
}

func TestExportsSlowReadsFromAQuickDiskByAtMostAHalf(t *testing.T) {
	for node, onExportNode := range map[string]bool{"the storage node": false, "an export node on the same disk": true} {
		const doublesAt = 0.3 // cores
		disk := quickDisk{onExportNode: onExportNode, slows: func(work float64) float64 { return 1 + work/doublesAt }}
		if times, used := disk.export(); times > 1.5 || used < minCPULimit {
			t.Errorf("while %s exports at a pace of %.3f, reads take %.1f times as long", node, used, times)
		}
	}
}

func TestADiskThatOthersHaveSlowedDoesNotStarveExports(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	unevenly := func(float64) float64 { return 1 + 2*random.Float64() }
	for name, c := range map[string]struct {
		disk  quickDisk
		least float64
	}{
		"steadily":                        {quickDisk{slows: func(float64) float64 { return 2 }}, 0.8 * wantedOfQuickDisk},
		"unevenly":                        {quickDisk{slows: unevenly}, 2 * minCPULimit},
		"while the rows come from memory": {quickDisk{slows: unevenly, inMemory: true}, 0.99 * wantedOfQuickDisk},
	} {
		c.disk.onExportNode = true
		if _, used := c.disk.export(); used < c.least {
			t.Errorf("with a disk that is slowed %s, the pace is %.3f", name, used)
		}
	}
}
