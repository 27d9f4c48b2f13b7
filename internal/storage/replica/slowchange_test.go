package replica

import (
	"testing"
	"testing/synctest"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

func TestALeaderAnswersReadsWhileItsLogIsSlowToRecordADemotion(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.check(propose(leader, "k 1"))
		answersAtOnce := func() bool {
			answered := make(chan error, 1)
			go func() { answered <- confirm(leader) }()
			synctest.Wait()
			return len(answered) > 0 && <-answered == nil
		}
		acks, resume := make(chan raftpb.Message, 16), make(chan struct{})
		defer close(resume)
		synctest.Wait()
		r.lose(func(from, _ base.NodeID, m *wire.Message) bool {
			if from == 2 && m.Type == raftpb.MsgAppResp {
				acks <- m.Message
			}
			return m.Type == raftpb.MsgAppResp
		})
		go leader.Demote(t.Context(), 3) //nolint:errcheck // it is cut short
		synctest.Wait()
		stallLog(leader.host.writer, resume)
		r.heal()
		if len(acks) == 0 || !answersAtOnce() {
			t.Fatal("the demotion was not logged, or the stalled log alone holds up a read")
		}
		for len(acks) > 0 {
			r.inject(2, 1, <-acks)
		}
		synctest.Wait()
		if !answersAtOnce() {
			t.Error("a read waits for the leader's log once the demotion has committed")
		}
		if leader.Descriptor().IsJoint() {
			t.Error("the demotion was applied before the log had recorded its commit")
		}
		if !leader.mu.TryLock() {
			t.Fatal("the replica holds its mutex while it waits for the log")
		}
		leader.mu.Unlock()
	})
}
