package monitoring

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// copiesTimeout and usageTimeout together stay within the 10 s that Prometheus gives a scrape.
const copiesTimeout = 5 * time.Second

var (
	copiesKnownDesc = clusterDesc("copies_known", "1 if the deliveries could be read; if not, the gauges of partners' copies are left out.")
	partnerCopyDesc = prometheus.NewDesc("tidemark_cluster_partner_copy",
		"1 for the state of a partner's copy of a schedule's latest snapshot: delivered, pulling or missing.", []string{"schedule", "partner", "state"}, nil)
	elapsedDesc = prometheus.NewDesc("tidemark_cluster_schedule_elapsed_ratio",
		"How much has gone, from 0 to 1, of the time that partners have for a schedule's latest snapshot.", []string{"schedule"}, nil)
)

func collectCopies(record Deliveries, v *meta.View, out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), copiesTimeout)
	defer cancel()
	now := time.Now()
	nights, err := Copies(ctx, record, v, nil, now)
	if err != nil {
		out <- prometheus.MustNewConstMetric(copiesKnownDesc, prometheus.GaugeValue, 0)
		return
	}
	out <- prometheus.MustNewConstMetric(copiesKnownDesc, prometheus.GaugeValue, 1)
	for _, night := range nights {
		out <- prometheus.MustNewConstMetric(elapsedDesc, prometheus.GaugeValue, elapsed(night, now), night.Schedule)
		for _, p := range night.Partners {
			out <- prometheus.MustNewConstMetric(partnerCopyDesc, prometheus.GaugeValue, 1, night.Schedule, p.Partner, string(p.State))
		}
	}
}

func elapsed(night client.ScheduleCopies, now time.Time) float64 {
	if !now.Before(night.ClosesAt) {
		return 1
	}
	return max(0, now.Sub(night.DueAt).Seconds()/night.ClosesAt.Sub(night.DueAt).Seconds())
}
