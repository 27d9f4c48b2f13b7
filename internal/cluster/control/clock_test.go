package control

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

func TestANewLeaderSetsTheClock(t *testing.T) {
	const (
		logged = time.Hour // the last time in the log
		year   = 365 * 24 * time.Hour
		ms     = time.Millisecond
		unset  = time.Duration(0)
	)
	// An opinion is what a node thinks the time was when the term began. It says so a while later.
	type opinion struct {
		node        base.NodeID
		began, when time.Duration
	}
	for name, c := range map[string]struct {
		members  int
		opinions []opinion
		want     time.Duration // when the term began
	}{
		"a failover counts":                    {3, []opinion{{1, logged + 900*ms, 10 * ms}, {2, logged + 901*ms, 200 * ms}}, logged + 900*ms},
		"a full outage counts":                 {3, []opinion{{1, 9 * logged, 10 * ms}, {2, 9*logged + ms, 20 * ms}}, 9 * logged},
		"a fast clock is heard first":          {3, []opinion{{1, year, 10 * ms}, {2, logged + ms, 20 * ms}}, logged + ms},
		"a fast clock is heard second":         {3, []opinion{{1, logged + ms, 10 * ms}, {2, year, 20 * ms}}, logged + ms},
		"a fast clock cannot second itself":    {3, []opinion{{1, year, 10 * ms}, {1, year, 20 * ms}}, unset},
		"a clock that stays alone is ignored":  {3, []opinion{{1, year, 10 * ms}, {1, year, settleTime + ms}}, logged},
		"slow clocks never take the time back": {3, []opinion{{1, ms, 10 * ms}, {2, -year, 20 * ms}}, logged},
		"it is set only once":                  {5, []opinion{{1, logged, ms}, {2, logged, ms}, {3, year, ms}, {4, year, ms}}, logged},
		"a lone member is believed":            {1, []opinion{{1, 9 * logged, 10 * ms}}, 9 * logged},
		"nobody has spoken":                    {3, nil, unset},
	} {
		t.Run(name, func(t *testing.T) {
			clock := clock{offset: base.Time(logged)}
			for _, o := range c.opinions {
				clock.hear(o.node, base.Time(o.began+o.when), o.when, c.members)
			}
			if c.want != unset {
				c.want += time.Minute
			}
			if got := time.Duration(clock.at(time.Minute)); got != c.want {
				t.Errorf("a minute into the term it is %v, want %v", got, c.want)
			}
		})
	}
}
