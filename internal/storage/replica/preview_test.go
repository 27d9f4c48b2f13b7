package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

func send(propose func([]byte, Done), command string) <-chan error {
	answer := make(chan error, 1)
	propose([]byte(command), func(_ []byte, err error) { answer <- err })
	return answer
}

func TestOnlyALeaderPreviews(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		previews := &leader.Machine().(*notebook).previews
		r.check(propose(leader, "k a"))
		r.check(<-send(leader.Preview, "k b"))
		r.reads(leader, "k", "a")
		must.Equal(t, "previews", previews.Load(), 1)

		follower := r.host(2).Holding("k")
		must.Equal(t, "a follower refuses", errors.Is(<-send(follower.Preview, "k c"), ErrNotLeader), true)
		r.isolate(1)
		r.await("the leader to step down", func() bool { return !leader.Leads() })
		must.Equal(t, "a deposed leader fails", <-send(leader.Preview, "k d") != nil, true)
		must.Equal(t, "previews", previews.Load(), 1)
	})
}

func TestALeaderThatHasNotAppliedTheStartOfItsTermLogsTheCommand(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		r.check(propose(r.leader("k", 1), "k a"))
		r.lose(func(_, _ base.NodeID, m *wire.Message) bool { return len(m.Entries) > 0 })
		r.crash(1)
		leader := r.leader("k", 2, 3)
		answer := send(leader.Preview, "k b")
		r.heal()
		r.check(<-answer)
		r.reads(leader, "k", "ab")
		must.Equal(t, "previews", leader.Machine().(*notebook).previews.Load(), 0)
	})
}

func TestANewLeaderHearsOfItsTermBeforeItServesARead(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		r.check(propose(r.leader("k", 1), "k a"))
		r.awaitValue(2, "k", "a")
		r.awaitValue(3, "k", "a")
		r.crash(1)
		leader := r.leader("k", 2, 3)
		r.reads(leader, "k", "a")
		must.Equal(t, "terms", leader.Machine().(*notebook).terms.Load(), 2)
	})
}

func TestAnUnhurriedCommandGoesAheadOfTheNextOrAtTheTick(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.check(<-send(leader.ProposeUnhurried, "k a")) // which ends at a tick

		began := time.Now()
		held := send(leader.ProposeUnhurried, "k b")
		time.Sleep(tick / 2)
		must.Equal(t, "the value while it is held", value(leader, "k"), "a")
		r.check(propose(leader, "k c"))
		r.check(<-held)
		must.Equal(t, "the value", value(leader, "k"), "abc")

		r.check(<-send(leader.ProposeUnhurried, "k d"))
		must.Equal(t, "the time of the tick", time.Since(began), tick)
	})
}

func TestAnUnhurriedCommandIsRefusedIfItsReplicaStops(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		held := send(leader.ProposeUnhurried, "k a")
		r.check(leader.halt())
		must.Equal(t, "it was refused", errors.Is(<-held, ErrNotLeader), true)
	})
}
