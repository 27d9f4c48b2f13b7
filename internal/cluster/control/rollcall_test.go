package control

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestTheMembersOwnReportsSayWhatTheMetaGroupWaitsFor(t *testing.T) {
	members := []meta.Node{{ID: 1}, {ID: 2}, {ID: 3}}
	group := func(generation uint32, replicas ...base.Replica) []meta.Range {
		return []meta.Range{{Descriptor: base.Descriptor{ID: base.MetaRange, Generation: generation, Replicas: replicas}}}
	}
	three, pair := group(3, base.Replica{ID: 1}, base.Replica{ID: 2}, base.Replica{ID: 3}), group(5, base.Replica{ID: 1}, base.Replica{ID: 2}, base.Replica{ID: 3, Learner: true})
	for name, c := range map[string]struct {
		members []meta.Node
		reports map[base.NodeID]*Report
		want    meta.Outage
	}{
		"one has restarted": {
			members, map[base.NodeID]*Report{1: {Replicas: three}, 2: {Replicas: three, Unconfirmed: []base.RangeID{base.MetaRange}}},
			meta.Outage{WaitingFor: []base.NodeID{3}, Vouch: true},
		},
		"one does not know that it was demoted": {
			members, map[base.NodeID]*Report{1: {Replicas: pair}, 3: {Replicas: three}},
			meta.Outage{WaitingFor: []base.NodeID{2}, GiveUp: true},
		},
		"the first of two waits at its start": {members[:2], map[base.NodeID]*Report{1: {}}, meta.Outage{WaitingFor: []base.NodeID{2}, Vouch: true}},
	} {
		c.want.Ranges = 1
		must.Equal(t, name, UsageWithoutMeta(c.members, c.reports).Outages, []meta.Outage{c.want})
	}
}

func TestANodeThatWaitsAtItsStartInventsNoOutage(t *testing.T) {
	group := []meta.Range{{Leader: 2, Descriptor: base.Descriptor{ID: base.MetaRange, Generation: 3, Replicas: []base.Replica{{ID: 1}, {ID: 2}, {ID: 3}}}}}
	u := UsageWithoutMeta([]meta.Node{{ID: 1}, {ID: 2}, {ID: 3}}, map[base.NodeID]*Report{
		1: {Replicas: group}, 2: {Replicas: group}, 3: {Load: meta.Load{Waiting: "for its address"}},
	})
	must.Equal(t, "the outages", len(u.Outages), 0)
	must.Equal(t, "the oracle, and the meta group's want of a voter", []bool{u.Nodes[0].Oracle, u.Nodes[1].Oracle, u.MetaUnderReplicated}, []bool{false, true, true})
}
