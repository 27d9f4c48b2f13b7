package governor

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestWhatFootprintsShare(t *testing.T) {
	mine := Footprint{"a", 1, []byte{0b0011}}
	for want, other := range map[Sharing]Footprint{
		0: {"b", 1, []byte{0b0011}}, SharesDisk: {"a", 1, []byte{0b1100, 0b0011}},
		SharesCores: {"a", 2, []byte{0b0110}}, SharesDisk | SharesCores: mine,
	} {
		must.Equal(t, "what is shared", mine.With(other), want)
	}
	must.Equal(t, "by footprints that are not known", Footprint{}.With(Footprint{}), 0)
	must.Equal(t, "by two folders of this process", FindFootprint(t.TempDir()).With(FindFootprint(t.TempDir())), SharesDisk|SharesCores)
}

func TestADedicatedNodeMakesWayOnlyForWhatItShares(t *testing.T) {
	paces := func(shared Sharing) (quiet, slowDisk float64) {
		s := newSteering(true)
		step := func(used float64, sync time.Duration) (pace float64) {
			for range 2 * learnPeriods {
				o := observation{live: true, used: used, readsDisk: true}
				o.latency[Wake], o.latency[Sync] = time.Microsecond, sync
				o.narrow(shared)
				pace = s.step(o)
			}
			return pace
		}
		return step(0, time.Millisecond), step(1, 50*time.Millisecond)
	}
	quiet, slow := paces(0)
	must.Equal(t, "sharing nothing", []float64{quiet, slow}, []float64{unlimited, unlimited})
	quiet, slow = paces(SharesCores)
	must.Equal(t, "sharing cores", []float64{quiet, slow}, []float64{minCPULimit, minCPULimit})
	quiet, slow = paces(SharesDisk)
	if quiet != unlimited || slow <= 0 || slow >= 1 {
		t.Errorf("sharing a disk, the pace is %v, and %v once that is slow", quiet, slow)
	}
}

func TestOnADedicatedNodeAQueueHoldsBackOnlyTheWorkThatCanMakeIt(t *testing.T) {
	for _, c := range []struct {
		name   string
		slow   Signal
		stored float64
		want   [3]float64 // the paces of all work, of sending and of writing
	}{
		{"slow peers", Peer, 0.01, [3]float64{minCPULimit, minPace, unlimited}},
		{"slow reads at other nodes", Read, 0.01, [3]float64{minCPULimit, unlimited, unlimited}},
		{"slow syncs", Sync, 0.01, [3]float64{minCPULimit, unlimited, minPace}},
		{"slow syncs, and next to no writing", Sync, minPace, [3]float64{minCPULimit, unlimited, unlimited}},
	} {
		s := newSteering(true)
		var pace float64
		for i := range 100 {
			o := observation{live: true, latency: [signals]time.Duration{time.Microsecond, time.Millisecond, time.Millisecond, time.Millisecond}}
			if i > learnPeriods {
				o.used, o.sent, o.stored, o.latency[c.slow] = minCPULimit, 0.01, c.stored, 50*time.Millisecond
			}
			o.narrow(SharesCores | SharesDisk)
			pace = s.step(o)
		}
		must.Equal(t, "the paces with "+c.name, [3]float64{pace, s.sendPace(pace), s.storePace()}, c.want)
	}
}
