package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// stalledLeader returns node 1's replica, whose log takes no write until resume is called.
func (r *rig) stalledLeader() (leader *Replica, resume func()) {
	leader, until := r.leader("k", 1), make(chan struct{})
	r.check(propose(leader, "k 0"))
	synctest.Wait()
	stallLog(r.host(1).writer, until)
	return leader, func() { close(until) }
}

func isAnswered(answer <-chan error) bool {
	synctest.Wait()
	return len(answer) > 0 && <-answer == nil
}

func TestALeaderAnswersOnceBothFollowersHaveSynced(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader, resume := r.stalledLeader()
		for _, text := range []string{"1", "2", "3"} {
			must.Equal(t, "whether a write is answered", isAnswered(submit(leader, "k "+text)), true)
		}
		r.reads(leader, "k", "0123")
		kind, tail := r.host(1).tail(&wire.Message{Range: firstRange, Message: raftpb.Message{Index: leader.Progress() - 2}}, true)
		must.Equal(t, "what an observer that is ahead of the log is told", []any{kind, len(tail.Entries)}, []any{wire.Tail, 0})

		r.isolate(3)
		lonely := submit(leader, "k 4")
		time.Sleep(tick)
		must.Equal(t, "whether one that only one follower has is answered", isAnswered(lonely), false)
		resume()
		must.Equal(t, "whether it is once the leader has it", isAnswered(lonely), true)
		r.heal()
		for id := range base.NodeID(3) {
			r.awaitValue(id+1, "k", "01234")
		}
	})
}

func TestASplitWaitsForItsLeadersLog(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader, resume := r.stalledLeader()
		split, write := submit(leader, "split m"), submit(leader, "k 1")
		time.Sleep(tick)
		must.Equal(t, "the answers", []bool{isAnswered(split), isAnswered(write)}, []bool{false, false})
		resume()
		must.Equal(t, "the answers once the log goes on", []bool{isAnswered(split), isAnswered(write)}, []bool{true, true})
	})
}

func TestALeaderThatCrashesAheadOfItsLogLosesNothing(t *testing.T) {
	for name, flushes := range map[string]bool{"its store has the writes": true, "it has no trace of them": false} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 3, 3, func(_ *testing.T, r *rig) {
				leader, resume := r.stalledLeader()
				r.check(propose(leader, "k 1"))
				r.check(propose(leader, "k 2"))
				if flushes {
					r.checkpoint(1)
				}
				image := r.image(1)
				r.isolate(1)
				resume()
				r.inheritedTrust = r.host(1).DiskTrust()
				r.crash(2)
				r.putBack(1, image)
				r.heal()
				r.check(propose(r.leader("k", 1, 3), "k 3"))
				r.awaitValue(1, "k", "0123")
				r.awaitValue(3, "k", "0123")
			})
		})
	}
}
