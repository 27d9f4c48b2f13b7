package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

func TestABodyLosesItsRoomOnlyIfItLagsWhileAnotherWaits(t *testing.T) {
	const whole, tick = MaxLongBodyBytes, 100 * time.Millisecond
	for name, c := range map[string]struct {
		perTick       int64
		arrived, lags bool
		unsized       bool
	}{
		"stalled":                      {0, false, true, false},
		"trickling":                    {leastStep / 8, false, true, false},
		"steady":                       {whole / 400, false, false, false},
		"steady, of unknown length":    {leastStep / 4, false, false, true},
		"trickling, of unknown length": {leastStep / 32, false, true, true},
		"arrived":                      {0, true, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			bodies, interrupted := NewBodies(&Quota{}, memory.Scale{}), make(chan struct{})
			first, modest, second := bodies.Room(), bodies.Room(), bodies.Room()
			first.Unsized = c.unsized
			must.Equal(t, "the first has room", first.Grow(t.Context(), whole, whole, func() { close(interrupted) }), true)
			must.Equal(t, "so has a modest one", modest.Grow(t.Context(), modestBody, modestBody, nil), true)
			modest.Free()
			ended := make(chan error, 1)
			go func() {
				defer first.Free()
				var err error
				for i := int64(0); i < 200 && err == nil; i++ {
					time.Sleep(tick)
					err = first.Received(i*c.perTick, c.arrived)
				}
				ended <- err
			}()
			time.Sleep(5 * lagTime)
			must.Equal(t, name+": it ended while nobody waited", len(ended), 0)
			must.Equal(t, name+": the second has room", second.Grow(t.Context(), whole, whole, nil), c.lags)
			must.Equal(t, name+": the first was broken off", <-ended != nil, c.lags)
			if c.lags {
				<-interrupted
			}
		})
	}
}

func TestASmallNodeTakesSeveralBodiesOfUnknownLengthAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const whole = 16<<20 + 1
		bodies := NewBodies(&Quota{}, must.Get(memory.NewPlan(memory.LeastLimit, memory.LeastLimit, 0)).Scale)
		for _, sizes := range [][]int64{{modestBody, whole}, {modestBody, whole}, {modestBody / 4, modestBody}, {modestBody / 4}, {modestBody / 4}} {
			room := bodies.Room()
			room.Unsized = true
			defer room.Free()
			for _, size := range sizes {
				must.Equal(t, "there is room", room.Grow(t.Context(), size, whole, func() { t.Error("a body was broken off") }), true)
			}
		}
	})
}
