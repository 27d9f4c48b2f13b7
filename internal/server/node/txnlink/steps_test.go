package txnlink

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

func TestOnlyTheStepsOfACommitAreTimed(t *testing.T) {
	registry := prometheus.NewRegistry()
	steps := newStepTimes(registry)
	prepare := ranges.Command{Prepare: new(ranges.Prepare)}
	for _, round := range [][]ranges.Command{nil, {prepare, prepare}, {prepare}, {{Commit: new(ranges.Commit)}}, {ranges.NewSplit("k", 2)}} {
		steps.observe(round, time.Now())
	}
	rounds := map[string]uint64{}
	for _, m := range must.Get(registry.Gather())[0].GetMetric() {
		rounds[m.GetLabel()[0].GetValue()] = m.GetHistogram().GetSampleCount()
	}
	must.Equal(t, "the rounds", rounds, map[string]uint64{"timestamp": 0, "one_phase": 0, "prepare": 2, "decide": 0, "apply": 1})
}
