package control

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/known"
)

func TestNoSingleClockMovesTheAgreedTimeForward(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	ahead, behind := now.AddDate(1, 0, 0), now.AddDate(-1, 0, 0)
	for _, c := range []struct {
		readings []time.Time
		members  int
		want     time.Time
	}{
		{[]time.Time{now}, 1, now},
		{[]time.Time{ahead}, 3, time.Time{}},
		{[]time.Time{ahead, now}, 3, now},
		{[]time.Time{ahead, now, now}, 3, now},
		{[]time.Time{now, behind, now}, 3, now},
	} {
		if got, agreed := agreedTime(c.readings, c.members); !got.Equal(c.want) || agreed == c.want.IsZero() {
			t.Errorf("%v of %d nodes give %v, %t", c.readings, c.members, got, agreed)
		}
	}
}

// tell has a node's heartbeat arrive, whose clock was read some time ago and is off by so much.
func (r *leaderRig) tell(node base.NodeID, ago, off time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	read := r.clock.at(r.elapsed()).Add(-ago)
	hb := &Heartbeat{Node: node, Wall: rightTime(read).Add(off), Clock: Reckoning{Time: read, Running: true}, Load: meta.Load{DiskBytes: 1 << 40, DiskFree: 1 << 40}}
	r.record(hb)
	r.recordDating(hb, 0)
}

// rightTime is the time of day at a moment of the cluster's time.
func rightTime(moment base.Time) time.Time { return time.Unix(1_800_000_000, 0).Add(moment.Sub(0)) }

func TestAnInstantIsNotDatedEarlyByASlowHeartbeatNorByANodeThatDoesNotVote(t *testing.T) {
	for _, ago := range []time.Duration{0, 400 * time.Millisecond, 7 * time.Second} {
		for _, off := range []time.Duration{-time.Hour, time.Hour} {
			r := newLeaderRig(t)
			r.clock.offset = r.clock.offset.Add(time.Minute)
			r.addTable("ledger", 1)
			for _, token := range []string{"a", "b"} {
				r.apply(meta.Command{Join: &meta.Node{Token: token, Addr: token, Role: meta.ExportNode}})
			}
			r.startPinning()
			r.tell(1, ago, 0)
			r.tell(2, 0, off)
			r.tell(3, 0, off)
			before := rightTime(r.now())
			dated := r.ask(exportOf("e", "ledger", "")).Export.TakenAt
			after := rightTime(r.now())
			if dated.Before(before) || dated.After(after) {
				t.Errorf("with a heartbeat %v old, and export nodes %v off, an instant between %v and %v is dated %v", ago, off, before, after, dated)
			}
			if now, known := r.wallClock(); !known || now.After(rightTime(r.now())) || now.Before(before.Add(-ago-time.Minute)) {
				t.Errorf("with export nodes %v off, schedules go by %v at %v", off, now, after)
			}
		}
	}
}

func TestNoMinorityOfWrongClocksDatesAnInstantEarly(t *testing.T) {
	const right, behind, ahead, silent, kinds = 0, 1, 2, 3, 4
	r := newLeaderRig(t)
	r.clock.offset = r.clock.offset.Add(time.Minute)
	var voters []base.NodeID
	for cases := kinds; len(voters) < 5; cases *= kinds {
		voters = append(voters, base.NodeID(len(voters)+1))
		for c := range cases {
			clear(r.nodes)
			var count [kinds]int
			for _, id := range voters {
				kind := c % kinds
				c /= kinds
				count[kind]++
				if kind != silent {
					r.tell(id, time.Duration(id)*time.Second, [...]time.Duration{right: 0, behind: -time.Hour, ahead: time.Hour}[kind])
				}
			}
			moment := r.now()
			date, known := r.dateOf(moment, voters)
			switch off := date.Sub(rightTime(moment)); {
			case 2*count[behind] > len(voters): // half may be behind, since a group of three becomes a pair while a node is down
			case !known && 2*count[silent] < len(voters):
				t.Errorf("%v gives no date, though most voters were heard", count)
			case known && off < 0, 2*count[right] > len(voters) && off != 0:
				t.Errorf("%v gives a date that is %v off", count, off)
			}
		}
	}
}

func TestAnInstantIsNotDatedLateByOneClockOfAPair(t *testing.T) {
	r := newLeaderRig(t)
	r.tell(1, 0, 0)
	r.tell(2, 0, 15*time.Second)
	known.Bug(t, "instants-dated-late", func() error {
		moment := r.now()
		if date, dated := r.dateOf(moment, []base.NodeID{1, 2}); dated && date.Sub(rightTime(moment)) > meta.Agreement {
			return known.Broken("it is dated %v late, and nothing says so", date.Sub(rightTime(moment)))
		}
		return nil
	})
}
