package governor

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/host"
)

func TestStoppagesShowOnceTheyRecur(t *testing.T) {
	const ms, limit, never = time.Millisecond, 13 * time.Millisecond, time.Hour
	for name, c := range map[string]struct{ length, every, lasting, shownBy time.Duration }{
		"most of each second":       {800 * ms, 1000 * ms, time.Minute, 1800 * ms},
		"most of each tenth":        {80 * ms, 100 * ms, time.Minute, 2500 * ms},
		"half a second in five":     {500 * ms, 5000 * ms, time.Minute, 5500 * ms},
		"a fifth of each tenth":     {20 * ms, 100 * ms, time.Minute, never},
		"one long one":              {9000 * ms, 9000 * ms, 1, never},
		"one bad second":            {80 * ms, 100 * ms, time.Second, never},
		"half a second in a minute": {500 * ms, time.Minute, 10 * time.Minute, never},
	} {
		for phase := time.Duration(0); phase < slotTime; phase += 70 * ms {
			var s stoppages
			shown := never
			for now := time.Duration(0); now < c.lasting+time.Minute; now += 10 * ms {
				if began := now - c.length; began >= 0 && began < c.lasting && began%c.every == 0 {
					s.note(phase+now, c.length)
				}
				switch wait := s.meanWait(phase + now); {
				case wait > limit:
					shown = min(shown, now)
				case now > shown && now < c.lasting && wait < limit/2:
					t.Fatalf("%s: the node seems sound at %v", name, now)
				}
			}
			if shown > c.shownBy || c.shownBy == never && shown != never {
				t.Errorf("%s: it showed after %v, and should by %v", name, shown, c.shownBy)
			}
			must.Equal(t, name+", a minute later", s.meanWait(phase+c.lasting+time.Minute), 0)
		}
	}
}

func TestTheStolenShareDoesNotDependOnTheLoad(t *testing.T) {
	for _, busy := range []float64{0.3, 3} {
		var m theftMeter
		var share float64
		for i := range 20 {
			share = m.read(host.CPU{Busy: 100 + busy*float64(i), Stolen: 900 + busy*float64(i)})
		}
		if share < 0.4 || share > 0.5 {
			t.Errorf("half of %v s was stolen, and the share is %v", 2*busy, share)
		}
	}
	must.Equal(t, "without figures", new(theftMeter).read(host.CPU{}), 0)
}

func TestATheftShowsWithinTwoReadingsAndFadesSlowly(t *testing.T) {
	var m theftMeter
	var cpu host.CPU
	percents := func(stolen ...float64) (shares []int) {
		for _, share := range stolen {
			cpu.Busy, cpu.Stolen = cpu.Busy+6*(1-share), cpu.Stolen+6*share
			shares = append(shares, int(100*m.read(cpu)))
		}
		return shares
	}
	percents(make([]float64, 30)...)
	must.Equal(t, "one bad reading", percents(0.5, 0), []int{9, 7})
	must.Equal(t, "a lasting theft, and its end", percents(0.5, 0.5, 0, 0), []int{16, 45, 36, 29})
}
