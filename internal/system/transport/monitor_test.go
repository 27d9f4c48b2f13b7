package transport

import (
	"testing"
	"time"
)

func TestLiveness(t *testing.T) {
	var (
		traffic  = observation{inUse: true, heard: true, reading: true}
		answered = observation{heard: true, reading: true}
		pinged   = observation{pinged: true, heard: true, reading: true}
		silence  = observation{reading: true}
		waiting  = observation{inUse: true, reading: true}
		busy     = observation{inUse: true}
	)
	type phase struct {
		observation
		ticks int
	}
	for name, c := range map[string]struct {
		phases        []phase
		pings, diesAt int
	}{
		"an unused link is left alone":       {[]phase{{silence, 100}}, 0, 0},
		"pings stop after the traffic":       {[]phase{{traffic, 1}, {answered, 30}, {silence, 100}}, 7, 0},
		"a second of silence is the end":     {[]phase{{traffic, 1}, {waiting, 100}}, 11, 11},
		"with no call, it follows a ping":    {[]phase{{traffic, 1}, {silence, 100}}, 12, 15},
		"an answer stands for a ping":        {[]phase{{traffic, 1}, {silence, 3}, {pinged, 1}, {silence, 4}}, 1, 0},
		"a byte starts the count again":      {[]phase{{traffic, 1}, {waiting, 9}, {traffic, 1}, {waiting, 100}}, 21, 21},
		"our own busy reader is no silence":  {[]phase{{traffic, 1}, {busy, 100}}, 101, 0},
		"silence is seen through when idle":  {[]phase{{traffic, 1}, {answered, 25}, {silence, 100}}, 17, 40},
		"idle time does not count as silent": {[]phase{{silence, 50}, {waiting, 100}}, 11, 61},
	} {
		var v liveness
		var tick, pings, diesAt int
		for _, p := range c.phases {
			for i := 0; i < p.ticks && diesAt == 0; i++ {
				tick++
				ping, dead := v.tick(p.observation)
				if ping {
					pings++
				}
				if dead {
					diesAt = tick
				}
			}
		}
		if pings != c.pings || diesAt != c.diesAt {
			t.Errorf("%s: %d pings and death at tick %d, want %d and %d", name, pings, diesAt, c.pings, c.diesAt)
		}
	}
}

func TestWriteGapSettles(t *testing.T) {
	const budget = 12000.0
	for _, c := range []struct {
		peers, framesPerPeer float64 // a second
		want                 time.Duration
	}{
		{10, 1000, 0},
		{6, 4000, 250 * time.Microsecond},
		{9, 8000, 625 * time.Microsecond},
		{60, 2000, 4500 * time.Microsecond},
		{100, 2000, maxWriteGap},
	} {
		for _, gap := range []time.Duration{0, maxWriteGap} {
			for range 100 {
				writes := c.peers / (gap.Seconds() + 1/c.framesPerPeer) // the gap, then the wait for a frame
				gap = nextWriteGap(gap, writes/budget)
			}
			if (gap - c.want).Abs() > time.Microsecond {
				t.Errorf("%+v: settled at %v", c, gap)
			}
		}
	}
	if gap := nextWriteGap(maxWriteGap, 0.006); gap != 0 {
		t.Errorf("a node that has gone quiet keeps a gap of %v", gap)
	}
}
