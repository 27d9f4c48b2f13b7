package monitoring

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

var (
	sourceLagDesc   = prometheus.NewDesc("tidemark_cluster_source_lag_seconds", "The age of a source's last whole position, or of its copy while it has none.", []string{"source"}, nil)
	sourceStateDesc = prometheus.NewDesc("tidemark_cluster_source_state", "1 for the state that a source is in: copying, following or stopped.", []string{"source", "state"}, nil)
	sourceSplitDesc = prometheus.NewDesc("tidemark_cluster_source_split", "1 while a source's tables are not whole.", []string{"source"}, nil)
)

func collectSources(reports []meta.SourceReport, out chan<- prometheus.Metric) {
	flag := func(desc *prometheus.Desc, set bool, labels ...string) {
		var value float64
		if set {
			value = 1
		}
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, labels...)
	}
	for _, r := range reports {
		out <- prometheus.MustNewConstMetric(sourceLagDesc, prometheus.GaugeValue, r.Lag().Seconds(), r.Source.Name)
		flag(sourceSplitDesc, r.Following.Split, r.Source.Name)
		for _, state := range []string{"copying", "following", "stopped"} {
			flag(sourceStateDesc, r.State() == state, r.Source.Name, state)
		}
	}
}
