package identity

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAnyNodeOfItsOwnLineageShowsThatADiskHasGoneBack(t *testing.T) {
	roster := rosterOf(1, 2, 3, exporter)
	self := selfOf(starting(1, roster))
	self.Skipped = base.Skipped{Alone: base.Gaps{{10, 20}}, InQuorum: base.Gaps{{50, 90}}}
	saw := func(node base.NodeID, seen ...uint64) Report {
		return with(serving(node, rosterOf(1, 2, 3, 4, exporter, 10)), func(r *Report) { r.SeenByRun = seen })
	}
	two := []base.NodeID{2}
	for name, c := range map[string]struct {
		Report
		want Testimony
	}{
		"all that the log has":          {saw(2, 100), Testimony{two, 0}},
		"the end of an earlier run":     {saw(2, 50), Testimony{two, 0}},
		"more than the log has":         {saw(2, 101), Testimony{two, 101}},
		"a Seq in a gap":                {saw(2, 60), Testimony{two, 60}},
		"that, and then the latest run": {saw(2, 60, 100), Testimony{two, 60}},
		"a Seq in a lone voter's gap":   {saw(2, 15), Testimony{two, 0}},
		"an export node":                {saw(exporter, 101), Testimony{[]base.NodeID{exporter}, 101}},
		"a leftover of a rollback":      {saw(10, 101), Testimony{nil, 101}},
		"a node that has left":          {saw(4, 101), Testimony{}},
		"a clone's node":                {with(saw(2, 101), func(r *Report) { r.Lineage.Name = 7 }), Testimony{}},
	} {
		must.Equal(t, name, Testify(self, answersOf(c.Report)), c.want)
	}
}
