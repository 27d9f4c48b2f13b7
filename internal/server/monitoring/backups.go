package monitoring

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

var (
	backupLabels       = []string{"backup", "location"}
	backupAgeDesc      = prometheus.NewDesc("tidemark_cluster_backup_age_seconds", "The age of a continuous backup's last covered instant, or of the backup if it has none.", backupLabels, nil)
	backupIntervalDesc = prometheus.NewDesc("tidemark_cluster_backup_interval_seconds", "How often a continuous backup means to cover an instant.", backupLabels, nil)
)

func collectBackups(v *meta.View, now time.Time, out chan<- prometheus.Metric) {
	for _, b := range v.Backups {
		out <- prometheus.MustNewConstMetric(backupAgeDesc, prometheus.GaugeValue, b.Age(now).Seconds(), b.ID, b.Location)
		out <- prometheus.MustNewConstMetric(backupIntervalDesc, prometheus.GaugeValue, b.Interval.Seconds(), b.ID, b.Location)
	}
}
