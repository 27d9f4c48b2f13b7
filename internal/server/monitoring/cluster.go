// Package monitoring has the Prometheus collectors that work out their figures at each scrape: the cluster's and the machine's.
package monitoring

import (
	"context"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/timetable"
)

// usageTimeout keeps a scrape short when the meta group does not answer.
const usageTimeout = 2 * time.Second

// Source gives the cluster's state, as a node knows it.
type Source interface {
	Deliveries
	View() (*meta.View, error)
	Usage(ctx context.Context) (meta.Usage, error)
}

// Cluster returns the collector of the whole cluster's figures.
func Cluster(source Source) prometheus.Collector { return clusterCollector{source} }

// clusterCollector asks the meta group for the whole cluster's figures at each scrape.
type clusterCollector struct{ cluster Source }

type clusterGauge struct {
	desc  *prometheus.Desc
	value func(*meta.Usage) int64
}

func clusterDesc(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("tidemark_cluster_"+name, help, nil, nil)
}

var (
	reachableDesc   = clusterDesc("reachable", "1 if the meta group gave its figures; if not, the other cluster gauges are left out.")
	nodesDesc       = prometheus.NewDesc("tidemark_cluster_nodes", "Nodes, by state.", []string{"state"}, nil)
	exportNodesDesc = prometheus.NewDesc("tidemark_cluster_export_nodes", "Those of the nodes that are export nodes, by state.", []string{"state"}, nil)
	lateDesc        = clusterDesc("late_exports", "Exports that at their present rate will not finish within their leases.")
	overdueDesc     = clusterDesc("overdue_schedules", "Schedules whose snapshot is over a minute late.")
	belatedDesc     = clusterDesc("late_schedules", "Schedules whose latest snapshot is live, and was taken late.")
	slowdownDesc    = clusterDesc("read_slowdown_ratio", "Point-read p99 over its baseline, on the node where that is highest; 0 without reads.")
	pressureDesc    = clusterDesc("disk_pressure", "On the fullest storage node: 0 none, 1 no new instants, 2 no cache, 3 ending instants one by one, 4 ending all, 5 refusing writes.")
	clusterGauges   = []clusterGauge{
		{clusterDesc("ranges", "Ranges."), func(u *meta.Usage) int64 { return int64(u.Ranges) }},
		{clusterDesc("under_replicated_ranges", "Ranges with too few caught-up replicas on live nodes."), func(u *meta.Usage) int64 { return int64(u.UnderReplicated) }},
		{clusterDesc("unavailable_ranges", "Ranges that cannot serve."), func(u *meta.Usage) int64 { return int64(u.Unavailable()) }},
		{clusterDesc("version", "The version of the formats in use."), func(u *meta.Usage) int64 { return int64(u.ClusterVersion) }},
		{clusterDesc("repair_replicas", "Replicas that repair has yet to copy."), func(u *meta.Usage) int64 { return int64(u.Repair.Replicas) }},
		{clusterDesc("repair_bytes", "Their rows, as NDJSON."), func(u *meta.Usage) int64 { return u.Repair.Bytes }},
		{clusterDesc("repair_left_seconds", "How long they will take at the pace of the last two minutes; 0 without progress."), func(u *meta.Usage) int64 { return int64(math.Ceil(u.Repair.SecondsLeft())) }},
		{clusterDesc("pinned_instants", "Pinned instants."), func(u *meta.Usage) int64 { return int64(u.Pins) }},
		{clusterDesc("active_exports", "Active exports."), func(u *meta.Usage) int64 { return int64(len(u.Exports)) }},
		{clusterDesc("history_bytes", "Old row versions on all nodes."), func(u *meta.Usage) int64 { return u.HistoryBytes }},
		{clusterDesc("cache_bytes", "Cached pieces on all nodes."), func(u *meta.Usage) int64 { return u.CacheBytes }},
	}
)

func (clusterCollector) Describe(descs chan<- *prometheus.Desc) {
	describeNodes(descs)
	for _, desc := range []*prometheus.Desc{reachableDesc, nodesDesc, exportNodesDesc, lateDesc, overdueDesc, belatedDesc, slowdownDesc, pressureDesc, copiesKnownDesc, partnerCopyDesc, elapsedDesc, backupAgeDesc, backupIntervalDesc, sourceLagDesc, sourceStateDesc, sourceSplitDesc} {
		descs <- desc
	}
	for _, g := range clusterGauges {
		descs <- g.desc
	}
}

func (c clusterCollector) Collect(out chan<- prometheus.Metric) {
	gauge := func(desc *prometheus.Desc, value int64, labels ...string) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), labels...)
	}
	ctx, cancel := context.WithTimeout(context.Background(), usageTimeout)
	defer cancel()
	usage, err := c.cluster.Usage(ctx)
	if err != nil {
		gauge(reachableDesc, 0)
		return
	}
	gauge(reachableDesc, 1)
	collectNodes(usage.Nodes, out)
	collectSources(usage.Sources, out)
	for _, g := range clusterGauges {
		gauge(g.desc, g.value(&usage))
	}
	nodes := map[meta.NodeState]int64{meta.Up: 0, meta.Down: 0, meta.Draining: 0}
	exportNodes := map[meta.NodeState]int64{}
	var slowdown float64
	var pressure control.Pressure
	for _, n := range usage.Nodes {
		nodes[n.State]++
		if n.Role == meta.ExportNode {
			exportNodes[n.State]++
			continue // its disk and its reads say nothing of live traffic
		}
		pressure = max(pressure, control.PressureOf(n.Load))
		if n.Load.BaselineP99 > 0 {
			slowdown = max(slowdown, float64(n.Load.ReadP99)/float64(n.Load.BaselineP99))
		}
	}
	out <- prometheus.MustNewConstMetric(slowdownDesc, prometheus.GaugeValue, slowdown)
	gauge(pressureDesc, int64(pressure))
	if view, err := c.cluster.View(); err == nil {
		gauge(lateDesc, lateExports(view, &usage))
		gauge(overdueDesc, OverdueSchedules(view, time.Now()))
		gauge(belatedDesc, lateSchedules(view))
		collectCopies(c.cluster, view, out)
		collectBackups(view, time.Now(), out)
	}
	for state, count := range nodes {
		gauge(nodesDesc, count, string(state))
		gauge(exportNodesDesc, exportNodes[state], string(state))
	}
}

// lateExports counts the exports that will miss their leases. It leaves
// out those that have not moved for a minute, which the idle limit ends.
func lateExports(view *meta.View, usage *meta.Usage) (late int64) {
	for _, u := range usage.Exports {
		if e := view.Export(u.ID); e != nil && u.MinuteRate > 0 &&
			float64(e.Size.Bytes-e.SentBytes(u))/float64(u.MinuteRate) > e.Deadline.Sub(usage.Now).Seconds() {
			late++
		}
	}
	return late
}

// OverdueSchedules counts the schedules that have missed a time by over a minute.
func OverdueSchedules(v *meta.View, now time.Time) (overdue int64) {
	for _, s := range v.Schedules {
		if times, err := timetable.Parse(s.Cron, s.TimeZone); err != nil || now.Sub(times.Next(s.Last)) > time.Minute {
			overdue++
		}
	}
	return overdue
}

// lateSchedules counts the schedules whose name now means a late snapshot.
func lateSchedules(v *meta.View) (late int64) {
	for _, s := range v.Snapshots {
		if schedule := v.Schedule(s.Schedule); schedule != nil && s.Lateness() > 0 && s.Name == schedule.SnapshotName(schedule.Last) {
			late++
		}
	}
	return late
}
