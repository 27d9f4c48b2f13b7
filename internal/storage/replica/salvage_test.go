package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// withBadState has a lone voter apply some commands, of which its learner gets only the first few. The voter then crashes, and a bit of its saved state flips.
func withBadState(t *testing.T, shared, later []string, test func(*rig)) {
	withLogOf(t, 64<<20, 2, 1, func(_ *testing.T, r *rig) {
		leader := r.leader("b", 1)
		r.check(addVoter(leader, 2))
		_, text := wideRow(0)
		for _, command := range append(shared, "keep "+text) {
			r.check(propose(leader, command))
		}
		time.Sleep(time.Second)
		r.lose(func(_, _ base.NodeID, m *message) bool { return m.Type == raftpb.MsgApp })
		for _, command := range later {
			r.check(propose(leader, command))
		}
		r.host(1).Checkpoint()
		r.crash(1)
		r.heal()
		flip(r.t, r.disks[1], text[1000:1016])
		r.damaged = []base.NodeID{1}
		test(r)
	})
}

func TestALoneVoterTakesItsStateFromItsLearnerAndGoesOnFromItsLog(t *testing.T) {
	withBadState(t, []string{"b 1", "c 1", "x 1", "split m"}, []string{"b 2", "erase c", "d 1"}, func(r *rig) {
		for range 2 {
			r.start(1)
			for key, want := range map[base.Key]string{"b": "12", "c": "", "d": "1", "x": "1"} {
				r.reads(r.leader(key, 1), key, want)
			}
			r.crash(1)
		}
	})
}

func TestALoneVoterWithBadStateStartsBesideALearnerThatLacksASplit(t *testing.T) {
	withBadState(t, []string{"x 1"}, []string{"split m"}, func(r *rig) {
		db, log := r.open(1, r.disks[1])
		defer db.Close()
		defer log.Close()
		h := &Host{Config: Config{Node: 1, Log: log, Store: db, Network: port{r, 1}}, ctx: r.t.Context()}
		known.Bug(t, "pair-state-block", func() error {
			if err := h.salvageFrom(2); err != nil {
				must.Equal(r.t, "what was written", db.Written(), 0)
				return known.Broken("the voter cannot start, although its log has all that its learner lacks: %v", err)
			}
			return nil
		})
	})
}
