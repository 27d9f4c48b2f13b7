package control

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAPreparingExportShowsTheFigureThatChangedLast(t *testing.T) {
	l := &Leader{Config: Config{Host: clockHost}, nodes: map[base.NodeID]*nodeReport{}, exports: map[meta.ExportID]*exportReport{}}
	for _, step := range []struct {
		when       string
		node       base.NodeID
		says, want int
	}{
		{"one node leads", 1, 70, 70},
		{"another takes over", 2, 10, 10},
		{"the first repeats itself", 1, 70, 10},
		{"the second gets further", 2, 20, 20},
		{"the first repeats itself again", 1, 70, 20},
		{"the second restarts", 2, 5, 5},
	} {
		l.record(&Heartbeat{Node: step.node, Activity: []meta.Activity{{Export: "e", Prepared: step.says}}})
		must.Equal(t, "the figure when "+step.when, l.describeUse("e", l.exports["e"], holding{}, nil).Prepared, step.want)
	}
}
