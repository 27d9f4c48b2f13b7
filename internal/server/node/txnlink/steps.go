package txnlink

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// stepTimes records how long a coordinator waits for each step of a commit.
type stepTimes struct {
	timestamp, onePhase, prepare, decide, apply prometheus.Observer
}

func newStepTimes(registry prometheus.Registerer) stepTimes {
	steps := promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Namespace: "tidemark", Name: "commit_step_seconds", Help: "Waits for the steps of the transactions that this node coordinates.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 10),
	}, []string{"step"})
	step := steps.WithLabelValues
	return stepTimes{step("timestamp"), step("one_phase"), step("prepare"), step("decide"), step("apply")}
}

// observe records a round of commands that ends now, if it is a step of a commit.
func (s *stepTimes) observe(commands []ranges.Command, began time.Time) {
	took := time.Since(began).Seconds()
	switch {
	case len(commands) == 0:
	case commands[0].OnePhase != nil:
		s.onePhase.Observe(took)
	case commands[0].Prepare != nil:
		s.prepare.Observe(took)
	case commands[0].Commit != nil:
		s.apply.Observe(took)
	}
}
