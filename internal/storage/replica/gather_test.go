package replica

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// inOneRound has the stepper take together all that f gives it to do.
func inOneRound(h *Host, f func()) {
	resume := make(chan struct{})
	h.steps.Push(func() { <-resume })
	synctest.Wait()
	f()
	synctest.Wait()
	close(resume)
}

func TestCommandsOfOneRoundShareAMessageAndKeepTheirOrder(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.check(propose(leader, "p ."))
		var appends atomic.Int32
		r.lose(func(_, to base.NodeID, m *wire.Message) bool {
			if to == 2 && m.Kind == wire.Plain && m.Type == raftpb.MsgApp && len(m.Entries) > 0 {
				appends.Add(1)
			}
			return false
		})
		texts := []string{"a", "b", "c", strings.Repeat(".", bulkBytes), "d", "e"}
		var answers []<-chan error
		inOneRound(leader.host, func() {
			for _, text := range texts {
				answers = append(answers, submit(leader, "k "+text))
			}
		})
		for _, answer := range answers {
			r.check(<-answer)
		}
		r.awaitValue(2, "k", strings.Join(texts, ""))
		if appends.Load() != 3 {
			t.Errorf("they took %d messages, and not one for the large command and one on each side of it", appends.Load())
		}
	})
}

func TestCommandsAreRefusedIfTheirReplicaStopsInTheSameRound(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		var answers []<-chan error
		inOneRound(leader.host, func() {
			answers = append(answers, submit(leader, "k a"), submit(leader, "k b"))
			go func() { _ = leader.halt() }()
		})
		for _, answer := range answers {
			if err := <-answer; !errors.Is(err, ErrNotLeader) {
				t.Errorf("a command got %v", err)
			}
		}
		r.reads(r.leader("k", 2, 3), "k", "")
	})
}
