package governor

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// plant is a node whose live requests slow down once background work takes more than the room they leave.
type plant struct {
	steering
	random  *rand.Rand
	base    time.Duration // of a read, with no background work
	room    float64       // in cores
	demand  float64       // likewise
	hiccups float64       // the chance that a signal is three times as slow in a period, for no reason
	refuses bool          // writes, whatever the work
	alone   bool          // it has no peers
	allowed float64
	serial  int64
}

// eachPlant runs a test on plants that differ in their noise, and have had live traffic for a while.
func eachPlant(t *testing.T, room float64, test func(p *plant)) {
	for seed := uint64(0); seed < 20 && !t.Failed(); seed++ {
		p := &plant{random: rand.New(rand.NewPCG(seed, 0)), base: time.Millisecond, room: room}
		p.run(10 * time.Second)
		p.demand = 64
		if test(p); t.Failed() {
			t.Logf("with seed %d", seed)
		}
	}
}

// run returns the background work that was done in each period.
func (p *plant) run(d time.Duration) (used []float64) {
	for range d / period {
		p.serial++
		o := observation{serial: p.serial, live: true, used: min(p.demand, p.allowed), throttled: p.demand > p.allowed, refusing: p.refuses}
		slowdown := 1 + 4*max(0, o.used/p.room-1)
		for i, part := range [signals]float64{Wake: 0.2, Read: 0.5, Peer: 0.3, Commit: 5, Sync: 0.5} {
			o.latency[i] = time.Duration(float64(p.base) * part * slowdown * (0.9 + 0.2*p.random.Float64()))
			if p.hiccups > 0 && p.random.Float64() < p.hiccups {
				o.latency[i] *= 3
			}
		}
		if p.alone {
			o.latency[Peer] = 0
		}
		p.allowed, used = p.step(o), append(used, o.used)
	}
	return used
}

func mean(values []float64) (m float64) {
	for _, v := range values {
		m += v / float64(len(values))
	}
	return m
}

// keepsTo requires that work takes most of the room, and never much more.
func (p *plant) keepsTo(t *testing.T, d time.Duration) {
	t.Helper()
	if used := p.run(d); mean(used) < 0.8*p.room || slices.Max(used) > 1.35*p.room {
		t.Errorf("with room for %.2f cores, work took %.2f on average and %.2f at most", p.room, mean(used), slices.Max(used))
	}
}

func TestItFindsTheRoom(t *testing.T) {
	for _, room := range []float64{0.25, 1, 6} {
		eachPlant(t, room, func(p *plant) {
			p.run(3 * time.Second)
			if p.keepsTo(t, time.Minute); p.crowded() || p.narrow() {
				t.Errorf("room for %.2f cores counts as crowded or narrow", room)
			}
		})
	}
}

func TestItBacksOffWithinASecondAndComesBack(t *testing.T) {
	eachPlant(t, 4, func(p *plant) {
		p.run(10*time.Second + time.Duration(p.random.IntN(restEvery))*period)
		p.room = 0.5
		p.run(time.Second)
		p.keepsTo(t, 10*time.Second)
		p.room = 4
		p.run(8 * time.Second)
		p.keepsTo(t, 10*time.Second)
	})
}

func TestItComesBackSoonAfterHarmThatItDidNotCause(t *testing.T) {
	eachPlant(t, 2, func(p *plant) {
		p.run(20 * time.Second)
		p.base *= 5
		p.run(time.Second)
		p.base /= 5
		p.run(2500 * time.Millisecond)
		p.keepsTo(t, 5*time.Second)
	})
}

// One period in four has a hiccup, which is more than exports are allowed to cause.
func TestNoiseDoesNotStarveTheWork(t *testing.T) {
	eachPlant(t, 1, func(p *plant) {
		p.demand, p.hiccups = 0, 0.07
		p.run(10 * time.Second)
		p.demand = 64
		p.run(10 * time.Second)
		if used := mean(p.run(time.Minute)); used < 0.55*p.room || used > 1.1*p.room {
			t.Errorf("with room for %.2f cores, work took %.2f", p.room, used)
		}
	})
}

// Reads are now slower with no background work at all, which the governor must not blame on it for long.
func TestItFollowsADoubledLoad(t *testing.T) {
	eachPlant(t, 2, func(p *plant) {
		p.run(20 * time.Second)
		p.base, p.room = 2*p.base, 1
		p.run(time.Second)
		if most := slices.Max(p.run(20 * time.Second)); most > 1.35*p.room {
			t.Errorf("work took %.2f cores while it learned the new baseline", most)
		}
		p.keepsTo(t, 20*time.Second)
	})
}

func TestWorkGoesOnWhenThereIsNoRoom(t *testing.T) {
	eachPlant(t, leastShare/2, func(p *plant) {
		p.run(3 * time.Second)
		if used := p.run(2 * crowdedPeriods * period); mean(used) < leastShare/2 || slices.Max(used) > leastShare || !p.crowded() {
			t.Errorf("work took %.2f cores on average and %.2f at most, and crowded is %t", mean(used), slices.Max(used), p.crowded())
		}
		if share := p.step(observation{}); share != unlimited || p.crowded() {
			t.Errorf("with no live traffic the share is %.2f, and crowded is %t", share, p.crowded())
		}
	})
}

func TestANodeAnswersForItsOwnDiskAndNotForOthers(t *testing.T) {
	eachPlant(t, 1, func(p *plant) {
		elsewhere, here := observation{latency: p.steering.base}, observation{latency: p.steering.base}
		elsewhere.latency[Commit] += p.steering.base[Commit] * 3 / 4
		here.latency[Sync] += p.steering.base[Commit] / 4
		if p.harm(elsewhere) > 1 || p.harm(here) <= 1 {
			t.Errorf("slower commits are %.1f margins of harm, and slower syncs %.1f", p.harm(elsewhere), p.harm(here))
		}
	})
}

func TestSendingAllButStopsWhileWritesAreRefused(t *testing.T) {
	eachPlant(t, 1, func(p *plant) {
		p.run(10 * time.Second)
		p.refuses = true
		if p.run(400 * time.Millisecond); p.share < p.room/2 {
			t.Errorf("a moment's refusals left %.3f cores", p.share)
		}
		if p.run(2 * time.Second); p.share != leastWire {
			t.Errorf("sending still has %.3f cores", p.share)
		}
		if p.run(2 * crowdedPeriods * period); !p.crowded() {
			t.Error("there is said to be room for another export")
		}
		p.refuses = false
		p.run(25 * time.Second)
		p.keepsTo(t, 10*time.Second)
	})
}

func TestANodeWithoutPeersRecoversFromRefusals(t *testing.T) {
	p := &plant{random: rand.New(rand.NewPCG(0, 0)), base: time.Millisecond, room: 1, alone: true}
	p.run(10 * time.Second)
	p.demand, p.refuses = 64, true
	if p.run(10 * time.Second); !p.narrow() {
		t.Errorf("sending still has %.3f cores", p.share)
	}
	p.refuses = false
	p.run(25 * time.Second)
	p.keepsTo(t, 10*time.Second)
}

// A link that carries a fifth of the least share delays pings, by a queue that outlasts the period.
func TestItFindsASlowLink(t *testing.T) {
	const link = leastShare / 5
	eachPlant(t, 1, func(p *plant) {
		var queued float64 // in periods of the link's time
		var sent, delays []float64
		for range time.Minute / period {
			p.serial++
			sent = append(sent, p.allowed/p.wirePrice())
			queued = max(0, queued+sent[len(sent)-1]/link-1)
			delays = append(delays, queued)
			o := observation{serial: p.serial, live: true, used: p.allowed, throttled: true}
			o.latency = [signals]time.Duration{p.base / 5, p.base / 2, p.base/4 + time.Duration(queued*float64(period)), 5 * p.base}
			p.allowed = p.step(o)
		}
		const settled = 50 // periods
		if rate, worst := mean(sent[settled:]), slices.Max(delays[settled:]); rate < link/2 || worst > 0.25 || p.crowded() || !p.narrow() {
			t.Errorf("it used %.2f of the link, queued up to %.2f of a period, crowded is %t, and narrow %t", rate/link, worst, p.crowded(), p.narrow())
		}
	})
}

// Partners on thin links always have a slice waiting, but never use the share, so it stays where it began.
func TestLightWorkThatDoesNoHarmIsNotCrowding(t *testing.T) {
	eachPlant(t, 1, func(p *plant) {
		for range 2 * crowdedPeriods {
			p.serial++
			o := observation{serial: p.serial, live: true, used: leastShare / 4, throttled: true, latency: p.steering.base}
			if p.step(o); p.crowded() {
				t.Fatal("a node with room to spare refuses exports")
			}
		}
	})
}

func TestLightWorkAfterHarmIsNotCrowding(t *testing.T) {
	eachPlant(t, leastShare/2, func(p *plant) {
		p.run(2 * crowdedPeriods * period)
		for range crowdedPeriods {
			p.serial++
			p.step(observation{serial: p.serial, live: true, used: leastShare / 4, throttled: true, latency: p.steering.base})
		}
		if p.crowded() {
			t.Error("a node refuses exports long after the harm has passed")
		}
	})
}

func TestOnlyQuickRequestsAreDelicate(t *testing.T) {
	eachPlant(t, 1, func(p *plant) {
		quick := p.delicate()
		p.base, p.demand = 10*time.Millisecond, 0
		if p.run(20 * time.Second); !quick || p.delicate() {
			t.Errorf("reads of 1 ms are delicate: %t, and of 10 ms: %t", quick, p.delicate())
		}
	})
}

func TestAShareThatIsNotUsedDoesNotGrow(t *testing.T) {
	eachPlant(t, 1, func(p *plant) {
		p.demand = 0.5
		p.run(time.Minute)
		p.demand = 64
		if first := p.run(period)[0]; first > p.room {
			t.Errorf("a rush was given %.2f cores at once", first)
		}
	})
}
