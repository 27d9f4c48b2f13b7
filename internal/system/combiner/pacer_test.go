package combiner

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const busyFrames = 20_000

// plant gives the wait and the frames a second that a pace leads to.
type plant func(pace time.Duration) (wait time.Duration, frames float64)

// crowded is a machine whose wait falls to a third as the pace rises to 3 ms, as in the settlement night.
func crowded(unpaced time.Duration) plant {
	return func(pace time.Duration) (time.Duration, float64) {
		return unpaced * 3 * time.Millisecond / (3*time.Millisecond + 2*pace), busyFrames
	}
}

// steady is a machine on which the pace has no effect.
func steady(wait time.Duration, frames float64) plant {
	return func(time.Duration) (time.Duration, float64) { return wait, frames }
}

// drive runs a pacer for a while, and returns each pace that it chose. A pace takes 100 ms to act.
func drive(p *pacer, length time.Duration, machine plant) (paces []time.Duration) {
	const lag = int(100 * time.Millisecond / sampleEvery)
	first := p.pace()
	for now := time.Duration(0); now < length; {
		acting := first
		if len(paces) > lag {
			acting = paces[len(paces)-lag]
		}
		wait, frames := machine(acting)
		elapsed := p.pause() + wait
		p.note(sample{elapsed: elapsed, frames: uint64(frames * elapsed.Seconds()), wait: wait})
		now, paces = now+elapsed, append(paces, p.pace())
	}
	return paces
}

// noisy makes a plant's waits exponential.
func noisy(machine plant) plant {
	random := rand.New(rand.NewPCG(1, 2))
	return func(pace time.Duration) (time.Duration, float64) {
		wait, frames := machine(pace)
		return time.Duration(random.ExpFloat64() * float64(wait)), frames
	}
}

func TestThereIsNoPaceWhereItWouldGainNothing(t *testing.T) {
	samples := 0
	for name, machine := range map[string]plant{
		"idle cores":                   noisy(steady(100*time.Microsecond, 10*busyFrames)),
		"full cores, and little to do": noisy(steady(5*time.Millisecond, 2500)),
		"a host that stalls for 20 ms in each 120": func(time.Duration) (time.Duration, float64) {
			samples++
			if samples%20 == 0 {
				return 20 * time.Millisecond, busyFrames
			}
			return 60 * time.Microsecond, busyFrames
		},
	} {
		must.Equal(t, "the highest pace with "+name, slices.Max(drive(new(pacer), time.Minute, machine)), 0)
	}
}

func TestThePaceRisesWithTheWait(t *testing.T) {
	for unpaced, want := range map[time.Duration][2]time.Duration{
		400 * time.Microsecond:  {200 * time.Microsecond, time.Millisecond},
		2500 * time.Microsecond: {2500 * time.Microsecond, 3 * time.Millisecond},
		10 * time.Millisecond:   {mostPace, mostPace},
	} {
		var p pacer
		drive(&p, 5*time.Second, crowded(unpaced))
		if p.pace() < want[0] || p.pace() > want[1] {
			t.Errorf("5 s into a wait of %v the pace is %v, want it within %v", unpaced, p.pace(), want)
		}
	}
}

func TestThePaceDoesNotOscillate(t *testing.T) {
	for name, machine := range map[string]plant{
		"a slight wait": crowded(400 * time.Microsecond),
		"a long wait":   crowded(2 * time.Millisecond),
		"clients that wait for their answers": func(pace time.Duration) (time.Duration, float64) {
			return 2 * time.Millisecond, busyFrames / (1 + pace.Seconds()*1000)
		},
	} {
		paces := drive(new(pacer), time.Minute, machine)
		settled := paces[len(paces)/4:]
		if low, high := slices.Min(settled), slices.Max(settled); low == 0 || high-low > high/50 {
			t.Errorf("with %s the pace still goes from %v to %v after 15 s", name, low, high)
		}
		paces = drive(new(pacer), time.Minute, noisy(machine))
		if low, high := slices.Min(paces[len(paces)/4:]), slices.Max(paces[len(paces)/4:]); high-low > 600*time.Microsecond {
			t.Errorf("with %s and noise the pace goes from %v to %v", name, low, high)
		}
	}
}

func TestThePaceEndsWithItsCause(t *testing.T) {
	for name, relief := range map[string]plant{"the cores are": steady(60*time.Microsecond, busyFrames), "the node is": steady(time.Second, 0)} {
		var p pacer
		drive(&p, 10*time.Second, steady(10*time.Millisecond, busyFrames))
		must.Equal(t, "the pace on full cores", p.pace(), mostPace)
		drive(&p, 5*time.Second, relief)
		must.Equal(t, "the pace 5 s after "+name+" idle", p.pace(), 0)
	}
}

func TestSteeringFollowsHowLateASleepEnds(t *testing.T) {
	for late, want := range map[time.Duration]time.Duration{0: 0, 2 * time.Millisecond: mostPace} {
		synctest.Test(t, func(t *testing.T) {
			var c Combiner
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			began := time.Now()
			c.Steer(ctx, func(d time.Duration) { time.Sleep(d + late) }, func() uint64 { return uint64(busyFrames * time.Since(began).Seconds()) })
			must.Equal(t, "the pace", c.Pace(), want)
		})
	}
}
