package control

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestABudgetActsOnlyOnceItHasStayedExceeded(t *testing.T) {
	var r exportReport
	began := time.Now()
	judge := func(at time.Duration, held int64) base.EndReason {
		return r.judge(meta.Export{Budget: 100, Idle: time.Hour}, holding{held, held}, began.Add(at))
	}
	must.Equal(t, "the verdicts", []base.EndReason{
		judge(0, 101), judge(time.Second, 100), judge(2*time.Second, 101), judge(3*time.Second, 101), judge(2*time.Second+overBudgetFor, 101),
	}, []base.EndReason{"", "", "", "", base.EndBudget})
}

func TestARangeThatTwoNodesReportDoesNotEndAnExport(t *testing.T) {
	export := meta.Export{ID: "e", Budget: 100, Idle: time.Hour}
	l := &Leader{
		nodes: map[base.NodeID]*nodeReport{}, ranges: map[base.RangeID]*rangeReport{},
		exports: map[meta.ExportID]*exportReport{export.ID: {overSince: time.Now().Add(-time.Minute)}},
	}
	report := func(node base.NodeID, id base.RangeID, bytes int64) {
		l.record(&Heartbeat{Node: node, Survey: &Survey{
			Led: []Led{{Range: meta.Range{Descriptor: base.Descriptor{ID: id}}}}, Held: []Held{{Export: export.ID, Bytes: bytes}},
		}})
	}
	endings := func() []meta.Command { return l.overdue([]meta.Export{export}, nil) }

	report(1, 7, 60)
	report(2, 7, 60)
	must.Equal(t, "endings with one range of 60 bytes", len(endings()), 0)
	report(1, 8, 60)
	must.Equal(t, "endings with two", endings(), []meta.Command{{EndExport: &meta.EndExport{ID: export.ID, Reason: base.EndBudget}}})
}
