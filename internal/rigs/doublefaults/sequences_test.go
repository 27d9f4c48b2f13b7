package doublefaults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/whole"
)

// A sequence ends once every node that is to return has been started. A machine that loses power starts on a new boot.
type sequence struct {
	name string
	play func(*stage)
	// waitsBelow is the number of nodes, of either role, under which it needs an operator.
	waitsBelow int
}

const always = 100

func crashAfterADeath(after time.Duration) func(*stage) {
	return func(s *stage) {
		s.a.PowerOff()
		time.Sleep(after)
		s.b.Kill()
		time.Sleep(3 * time.Second)
		s.b.Start()
	}
}

func deathInAReboot(after, until time.Duration) func(*stage) {
	return func(s *stage) {
		s.b.Stop()
		s.b.PowerOff()
		time.Sleep(after)
		s.a.PowerOff()
		time.Sleep(until - after)
		s.b.Start()
	}
}

func powerCut(meanwhile func(*stage) (dead []*whole.Machine)) func(*stage) {
	return func(s *stage) {
		s.Clients.Burst(s.Seed)
		time.Sleep(2 * time.Millisecond)
		each(s.Machines(), (*whole.Machine).PowerOff)
		time.Sleep(3 * time.Second)
		each(whole.Without(s.Machines(), meanwhile(s)...), (*whole.Machine).Start)
	}
}

var sequences = []sequence{
	{name: "a zone loses power, and one machine stays dead", play: func(s *stage) {
		each(s.zoneOf(s.a), (*whole.Machine).PowerOff)
		time.Sleep(25 * time.Second)
		each(whole.Without(s.zoneOf(s.a), s.a), (*whole.Machine).Start)
	}},
	{name: "all lose power, and all return", play: powerCut(func(*stage) []*whole.Machine { return nil })},
	{name: "a rolling restart in a zone's outage", play: func(s *stage) {
		each(s.zoneOf(s.a), (*whole.Machine).PowerOff)
		time.Sleep(25 * time.Second)
		for _, m := range whole.Without(s.Storage, s.zoneOf(s.a)...) {
			m.Stop()
			time.Sleep(time.Second)
			m.Start()
			s.mustCount(m)
		}
	}},
	{name: "a crash 20 s after a death", play: crashAfterADeath(20 * time.Second)},
	{name: "a crash 14 s after a death", play: crashAfterADeath(14 * time.Second)},
	{name: "a crash 5 s after a death", play: crashAfterADeath(5 * time.Second)},
	{name: "a death beside a crash loop", play: func(s *stage) {
		time.AfterFunc(6*time.Second+time.Duration(s.Rand.Int64N(int64(5*time.Second))), s.a.PowerOff)
		for range 6 {
			s.b.Kill()
			time.Sleep(3 * time.Second)
			s.b.Start()
			time.Sleep(2 * time.Second)
		}
	}},
	{name: "an orderly restart 5 s after a death", play: func(s *stage) {
		s.a.PowerOff()
		time.Sleep(5 * time.Second)
		s.b.Stop()
		time.Sleep(3 * time.Second)
		s.b.Start()
	}},
	{name: "a death 5 s into a reboot", play: deathInAReboot(5*time.Second, 25*time.Second), waitsBelow: 4},
	{name: "a death 25 s into a reboot", play: deathInAReboot(25*time.Second, 35*time.Second), waitsBelow: 5},
	{name: "all lose power, and one machine stays dead", waitsBelow: always, play: powerCut(func(s *stage) []*whole.Machine { return []*whole.Machine{s.a} })},
	{name: "all lose power, and one disk is empty", waitsBelow: always, play: powerCut(func(s *stage) []*whole.Machine {
		disk := s.a.Image()
		s.a.Wipe()
		s.repair = func() { s.a.PutBack(disk) }
		return nil
	})},
	{name: "a zone is out, another fails, and the first returns", waitsBelow: 6, play: func(s *stage) {
		each(s.zoneOf(s.b), (*whole.Machine).PowerOff)
		time.Sleep(25 * time.Second)
		each(s.zoneOf(s.a), (*whole.Machine).PowerOff)
		time.Sleep(3 * time.Second)
		each(s.zoneOf(s.b), (*whole.Machine).Start)
	}},
}

// A start waits some seconds for a dead node's answer, and the marker must outlast that.
func TestAMarkerOutlastsTheStartsThatFindIt(t *testing.T) {
	for name, pauses := range map[string][]time.Duration{
		"one late start":                 {9 * time.Second},
		"three crashes during the start": slices.Repeat([]time.Duration{3 * time.Second}, 4),
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, whole.Options{Seed: *firstSeed, Storage: 3}, func(s *stage) {
				s.mustCount(s.Storage...)
				s.a.PowerOff()
				for _, pause := range pauses {
					s.b.Kill()
					time.Sleep(pause)
					s.b.Start()
					time.Sleep(800 * time.Millisecond)
				}
				s.mustCount(s.Storage...)
			})
		})
	}
}

func TestTwoOrdinaryFaultsNeedNoOperator(t *testing.T) {
	for _, o := range []whole.Options{{Storage: 3}, {Storage: 3, Export: 1}, {Storage: 6, Export: 1}, {Storage: 9, Export: 1}} {
		for i, q := range sequences {
			nodes := o.Storage + o.Export
			t.Run(fmt.Sprint(o.Storage, " nodes and ", o.Export, ", ", q.name), func(t *testing.T) {
				if nodes != 3 || q.name != "a crash 5 s after a death" {
					needLongStories(t)
				}
				served := false
				o.Seed = *firstSeed + uint64(i)
				tell(t, o, func(s *stage) {
					s.mustCount(s.Storage...)
					q.play(s)
					ended := time.Now()
					served = s.counts(patience, s.Storage...)
					t.Logf("served: %v, after %.0f s", served, time.Since(ended).Seconds())
					if !served && s.repair != nil {
						s.repair()
					}
				})
				if nodes < q.waitsBelow {
					known.Bug(t, "waits-for-operator", func() error {
						if !served {
							return known.Broken("some range waits")
						}
						return nil
					})
				} else if !served {
					t.Errorf("some range has taken no write for %v", patience)
				}
			})
		}
	}
}
