package monitoring

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/quarrytide/tidemark/internal/base"
)

// Syncs records how long the log's synced writes take.
type Syncs struct {
	histogram prometheus.Histogram

	mu     sync.Mutex
	recent [256]time.Duration // a ring
	count  int
}

// NewSyncs registers the histogram.
func NewSyncs(registry prometheus.Registerer) *Syncs {
	return &Syncs{histogram: promauto.With(registry).NewHistogram(prometheus.HistogramOpts{
		Namespace: "tidemark", Name: "log_sync_seconds", Help: "Synced writes to the Raft log.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 16),
	})}
}

// Observe records one write.
func (s *Syncs) Observe(took time.Duration) {
	s.histogram.Observe(took.Seconds())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent[s.count%len(s.recent)] = took
	s.count++
}

// P99 is that of the last few hundred writes.
func (s *Syncs) P99() time.Duration {
	s.mu.Lock()
	recent, count := s.recent, s.count
	s.mu.Unlock()
	return base.Quantile(recent[:min(count, len(recent))], 0.99)
}
