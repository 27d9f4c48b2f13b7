package governor

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// wire is a link with a queue, which is sent all that a ramp allows.
type wire struct {
	ramp
	random   *rand.Rand
	carries  float64       // bytes a second
	distance time.Duration // the least round trip
	hiccups  float64       // the chance that an echo is five times as slow, for no reason
	queued   float64       // bytes
	hold     time.Duration // the last
}

// run returns the mean speed, and the longest that the queue grew.
func (w *wire) run(d time.Duration) (speed float64, worst time.Duration) {
	delay := func() time.Duration { return time.Duration(w.queued / w.carries * float64(time.Second)) }
	var elapsed time.Duration
	pass := func(d time.Duration) {
		w.queued = max(0, w.queued+(w.Speed()-w.carries)*d.Seconds())
		elapsed, speed, worst = elapsed+d, speed+w.Speed()*d.Seconds(), max(worst, delay())
	}
	for elapsed < d {
		roundTrip := w.distance + time.Duration(w.random.Float64()*float64(w.distance)/2)
		if w.random.Float64() < w.hiccups {
			roundTrip *= 5
		}
		roundTrip += delay()
		pass(roundTrip + echoPause)
		if hold := w.note(echo{took: roundTrip, since: roundTrip + echoPause}, leastMargin); hold > 0 {
			w.hold = hold
			pass(hold)
		}
	}
	return speed / elapsed.Seconds(), worst
}

func eachWire(t *testing.T, carries float64, test func(w *wire)) {
	for seed := uint64(0); seed < 20 && !t.Failed(); seed++ {
		for _, distance := range []time.Duration{200 * time.Microsecond, 2 * time.Millisecond} {
			if test(&wire{ramp: newRamp(), random: rand.New(rand.NewPCG(seed, 0)), carries: carries, distance: distance}); t.Failed() {
				t.Fatalf("with seed %d, %.0f MB/s, and round trips of %v", seed, carries/1e6, distance)
			}
		}
	}
}

func TestSendingFindsALinkWithoutFillingItsQueue(t *testing.T) {
	for _, carries := range []float64{12.5e6, 25e6, 125e6, 1250e6} {
		eachWire(t, carries, func(w *wire) {
			_, first := w.run(20 * time.Second)
			speed, later := w.run(10 * time.Minute)
			if worst := max(first, later); speed < 0.65*carries || speed > 0.85*carries || worst > time.Millisecond+3*w.distance {
				t.Errorf("it used %.2f of the link, and queued for up to %v", speed/carries, worst)
			}
			if got := w.Capacity() / carries; w.hold != longestHold || got < 0.95 || got > 1.15 {
				t.Errorf("it tries again every %v, and puts the link at %.2f of its speed", w.hold, got)
			}
		})
	}
}

func TestNoiseIsNotTakenForAFullLink(t *testing.T) {
	eachWire(t, 1e15, func(w *wire) {
		w.hiccups = 0.1
		if w.run(20 * time.Second); w.Speed() < 300e6 || !math.IsInf(w.Capacity(), 1) {
			t.Errorf("it has reached %.0f MB/s, and puts the link at %.0f", w.Speed()/1e6, w.Capacity()/1e6)
		}
	})
}

func TestSendingFollowsALinkThatWidensOrLengthens(t *testing.T) {
	eachWire(t, 25e6, func(w *wire) {
		w.run(5 * time.Minute)
		w.carries, w.distance = 125e6, 3*w.distance
		w.run(longestHold + 20*time.Second)
		if speed, _ := w.run(time.Minute); speed < 0.65*w.carries {
			t.Errorf("it used %.2f of the new link", speed/w.carries)
		}
	})
}
