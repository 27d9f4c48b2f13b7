package control

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Node 1 has kept running, node 2 has restarted with its clock ahead, and node 3 has lost its disk.
func TestAWrongClockCostsNoExportWhenTheOnlyWitnessIsGone(t *testing.T) {
	for name, second := range map[string]base.NodeID{"the wrong clock is set right": 2, "the dead node is replaced": 4} {
		r := newLeaderRig(t)
		r.beganOnHost -= epochAfter
		r.addTable("t", 1)
		r.startPinning()
		members := []meta.Node{{ID: 1}, {ID: 2}, {ID: 3, Lost: true}, {ID: 4}}
		report := func(node base.NodeID, ahead time.Duration) (doubted bool) {
			r.mu.Lock()
			r.record(&Heartbeat{Node: node, Wall: time.Now().Add(ahead)})
			r.mu.Unlock()
			r.apply(meta.Command{Epoch: r.epoch(members)})
			r.inspect(func(m *meta.Machine) { doubted = m.Catalog.Exports[0].LapsesBy(m.Now) })
			return doubted
		}
		must.Equal(t, "the export's refusal", codeOf(r.ask(exportOf("e", "t", ""))), "")
		current := func() (e meta.Export) {
			r.inspect(func(m *meta.Machine) { e = m.Catalog.Exports[0] })
			return e
		}
		deadline := current().Deadline
		must.Equal(t, "it is in doubt at first", report(2, 0), false)

		var c clock
		for _, when := range []time.Duration{time.Millisecond, 2 * time.Millisecond} {
			c.hear(1, Reckoning{base.Time(when), true}, when, members[:3], 3)
			c.hear(2, Reckoning{base.Time(2*time.Hour + when), false}, when, members[:3], 3)
		}
		must.Equal(t, "the clock is set", c.settled, true)
		must.Equal(t, "witnesses", len(c.doubt.Absent), 0)
		r.mu.Lock()
		r.clock.doubt = c.doubt
		r.mu.Unlock()
		must.Equal(t, "it is in doubt while two clocks disagree", report(2, 2*time.Hour), true)
		must.Equal(t, "it is in doubt once "+name, report(second, 0), false)
		must.Equal(t, "why it has ended", current().Ended, "")
		must.Equal(t, "the minutes that its lease has lost", deadline.Sub(current().Deadline).Truncate(time.Minute), 0)
	}
}

// A wrong epoch would later pass for time that an outage has lost.
func TestASuspensionOfTheLeadersMachineDoesNotMoveTheEpoch(t *testing.T) {
	r := newLeaderRig(t)
	r.beganOnHost -= epochAfter
	members := []meta.Node{{ID: 1}, {ID: 2}, {ID: 3}}
	for _, n := range members {
		r.record(&Heartbeat{Node: n.ID, Wall: time.Now()})
	}
	before := r.epoch(members)
	r.beganOnHost -= time.Hour
	for _, n := range r.nodes {
		n.wallAt -= time.Hour
	}
	must.Equal(t, "how far it has moved", r.epoch(members).Sub(before).Truncate(time.Minute), 0)
}

func TestTheTimeThatMostClocksAgreeOn(t *testing.T) {
	for name, c := range map[string]struct {
		seconds []int64
		members int
		want    int64 // zero for none
	}{
		"a lone node":          {[]int64{10}, 1, 10},
		"one of two":           {[]int64{10}, 2, 0},
		"no two agree":         {[]int64{10, 20, 30}, 3, 0},
		"two against one":      {[]int64{90, 11, 10}, 3, 11},
		"three against two":    {[]int64{90, 90, 10, 10, 10}, 5, 10},
		"the later of a tie":   {[]int64{90, 90, 10, 10}, 5, 90},
		"nobody has been seen": {nil, 1, 0},
	} {
		var readings []time.Time
		for _, s := range c.seconds {
			readings = append(readings, time.Unix(s, 0))
		}
		if got, ok := secondedTime(readings, c.members); ok != (c.want != 0) || ok && got.Unix() != c.want {
			t.Errorf("%s: got %d, %t", name, got.Unix(), ok)
		}
	}
}
