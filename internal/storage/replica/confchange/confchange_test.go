package confchange

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAJointChangeHasBothSetsOfVotersUntilItEnds(t *testing.T) {
	d := base.Descriptor{Replicas: []base.Replica{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4, Learner: true}}}
	d.Replicas = Apply(d.Replicas, raftpb.ConfChangeV2{
		Transition: raftpb.ConfChangeTransitionJointExplicit, Changes: []raftpb.ConfChangeSingle{Promotion(4), Demotion(2), Removal(3)},
	})
	must.Equal(t, "meanwhile", State(d), raftpb.ConfState{Voters: []uint64{1, 4}, VotersOutgoing: []uint64{1, 2, 3}, LearnersNext: []uint64{2}})
	d.Replicas = Apply(d.Replicas, raftpb.ConfChangeV2{})
	must.Equal(t, "afterwards", State(d), raftpb.ConfState{Voters: []uint64{1, 4}, Learners: []uint64{2}})
	must.Equal(t, "the members", d.Replicas, []base.Replica{{ID: 1}, {ID: 4}, {ID: 2, Learner: true, Demoted: true}})
}
