package api

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/quarrytide/tidemark/internal/server/monitoring"
)

type metrics struct {
	latency *prometheus.HistogramVec
	errors  *prometheus.CounterVec
	aborts  prometheus.Counter
}

func newMetrics(r *prometheus.Registry, cluster Cluster) *metrics {
	r.MustRegister(monitoring.Cluster(cluster), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	auto := promauto.With(r)
	return &metrics{
		latency: auto.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tidemark_http_request_duration_seconds", Help: "Time taken to answer, by route.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 18),
		}, []string{"route"}),
		errors: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_http_errors_total", Help: "Error responses, by code.",
		}, []string{"code"}),
		aborts: auto.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_http_aborted_downloads_total", Help: "Downloads that either side broke off in mid-body.",
		}),
	}
}
