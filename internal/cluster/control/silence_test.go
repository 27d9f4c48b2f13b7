package control

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/boottime"
)

// succeed has the rig's node take a briefing, and begin a new term some time later.
func (r membersRig) succeed(after time.Duration) {
	c := NewClient(nil, nil)
	c.local.Store(r.Leader)
	r.oracle.Term = r.replica.Leadership().Term
	must.Get(c.Call(r.ctx, &Request{Heartbeat: &Heartbeat{Cluster: "c", Node: 1}}))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.began, r.presence, r.inherited = time.Now(), presence{}, c.told.Load().inherit(boottime.Now()+after)
	r.nodes = map[base.NodeID]*nodeReport{4: {}}
}

func (r membersRig) rebuildsFourth() bool { return r.leaving(meta.Node{ID: 4}) }

func TestANewLeaderGoesOnCountingASilence(t *testing.T) {
	t.Parallel()
	r := newMembersRig(t)
	r.nodes[4] = &nodeReport{heard: time.Now().Add(-r.DeadAfter / 2)}
	for range 3 {
		r.succeed(time.Second)
		must.Equal(t, "it is rebuilt after half of the time", r.rebuildsFourth(), false)
	}
	r.began = r.began.Add(-r.DeadAfter/2 - time.Second)
	must.Equal(t, "it is rebuilt after the other half", r.rebuildsFourth(), true)
	r.record(&Heartbeat{Node: 4})
	must.Equal(t, "it is rebuilt once it has been heard", r.rebuildsFourth(), false)
	r.succeed(time.Second)
	must.Equal(t, "it is rebuilt by the next leader", r.rebuildsFourth(), false)
}

func TestAnOldBriefingsSilenceIsNotInherited(t *testing.T) {
	t.Parallel()
	r := newMembersRig(t)
	r.nodes[4] = &nodeReport{heard: time.Now().Add(-2 * r.DeadAfter)}
	r.succeed(2 * silencesLast)
	must.Equal(t, "it is rebuilt", r.rebuildsFourth(), false)
}

func TestAnInheritedSilenceGivesUpNoData(t *testing.T) {
	t.Parallel()
	r := newMembersRig(t)
	r.occupants["a4"], r.nodes[4] = "new", &nodeReport{heard: time.Now().Add(-2 * r.DeadAfter)}
	r.apply(meta.Command{Drain: 4})
	r.succeed(time.Second)
	must.Equal(t, "it is rebuilt", r.rebuildsFourth(), true)
	must.Equal(t, "it may yet answer", r.mayAnswer(r.members())[4], true)
	r.refuses(joinAt("a4", "new"), "cannot spare the data of node 4")
}
