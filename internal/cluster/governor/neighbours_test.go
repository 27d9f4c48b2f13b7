package governor

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestWhatSeatsShare(t *testing.T) {
	mine := Seat{"a", 1, []byte{0b0011}}
	for want, other := range map[Sharing]Seat{
		0: {"b", 1, []byte{0b0011}}, SharesDisk: {"a", 1, []byte{0b1100, 0b0011}},
		SharesCores: {"a", 2, []byte{0b0110}}, SharesDisk | SharesCores: mine,
	} {
		must.Equal(t, "what is shared", mine.With(other), want)
	}
	must.Equal(t, "by seats that are not known", Seat{}.With(Seat{}), 0)
	must.Equal(t, "by two folders of this process", FindSeat(t.TempDir()).With(FindSeat(t.TempDir())), SharesDisk|SharesCores)
}

func TestADedicatedNodeMakesWayOnlyForWhatItShares(t *testing.T) {
	paces := func(shared Sharing) (quiet, slowDisk float64) {
		s := newSteering(true)
		step := func(used float64, sync time.Duration) (pace float64) {
			for range 2 * learnPeriods {
				o := observation{live: true, used: used}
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
	if quiet, slow = paces(SharesDisk); quiet != unlimited || slow <= 0 || slow >= 1 {
		t.Errorf("sharing a disk, the pace is %v, and %v once that is slow", quiet, slow)
	}
}
