package governor

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// idleMachine has nothing to do, on a made-up clock.
type idleMachine struct {
	ThisMachine
	since time.Time
}

func (idleMachine) ProcessCPU() time.Duration { return 0 }
func (idleMachine) GiveWay(bool)              {}
func (idleMachine) NewAlarm() wait.Alarm      { return wait.Alarm{} }
func (m idleMachine) IdleTime() (time.Duration, bool) {
	return cores * time.Since(m.since), true
}

// sentInARush returns the cores' worth of sending that an export node allows in the first second after light traffic alone.
func sentInARush(t *testing.T, shared Sharing, to Consumer) (sent float64) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), 11*time.Second)
		defer stop()
		g := Start(ctx, Config{Dedicated: true, Loopback: true, Machine: idleMachine{since: time.Now()}})
		g.Share(shared)
		time.Sleep(10 * time.Second)
		_ = g.Send(ctx, to, int64(4*time.Second/SendCost), func(from, to int64) error { // the time may run out
			sent += (time.Duration(to-from) * SendCost).Seconds()
			return nil
		})
		time.Sleep(2 * time.Second)
	})
	return sent
}

func TestPartnersOnTheLiveCoresAreSentOnlyWhatAFifthOfThoseCanDecode(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	wantNear(t, "the partners' share of the cores", partnerCost*sentInARush(t, SharesCores, "a partner")/cores, busyShare)
	must.Equal(t, "other nodes are sent more", sentInARush(t, SharesCores, Everyone) > 3.9, true)
	must.Equal(t, "so are partners of a node with its own cores", sentInARush(t, SharesDisk, "a partner") > 3.9, true)
}
