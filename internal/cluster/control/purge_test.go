package control

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Passing over a range that could still answer would tear the transactions that it has decided.
func TestOnlyNodesThatAreGoneForGoodAreNotWaitedFor(t *testing.T) {
	for name, c := range map[string]struct {
		node   meta.Node
		silent time.Duration
		want   bool
	}{
		"down for a day":                   {meta.Node{}, 24 * time.Hour, true},
		"draining":                         {meta.Node{Draining: true}, 0, true},
		"draining, and silent for a while": {meta.Node{Draining: true}, 2 * downAfter, true},
		"removed, and dead":                {meta.Node{Draining: true}, 2 * time.Hour, false},
		"replaced":                         {meta.Node{Lost: true}, 0, false},
	} {
		l := &Leader{Config: Config{DeadAfter: time.Hour}, nodes: map[base.NodeID]*nodeReport{c.node.ID: {heard: time.Now().Add(-c.silent)}}}
		must.Equal(t, "a node that is "+name+" may answer", l.mayAnswer([]meta.Node{c.node})[c.node.ID], c.want)
	}
}

func TestAPurgeWaitsForTheSurvivorOfAPair(t *testing.T) {
	d, survivor := base.Descriptor{Replicas: []base.Replica{{ID: 1}, {ID: 2}, {ID: 3}}}, map[base.NodeID]bool{1: true}
	if mayServeAgain(d, survivor) {
		t.Error("it waits for one voter of three")
	}
	d.Replicas[2].Learner = true
	if !mayServeAgain(d, survivor) {
		t.Error("it does not wait for one voter of two, which has every decision")
	}
}
