package monitoring

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

var zoneNodesDesc = prometheus.NewDesc("tidemark_cluster_zone_nodes", "The nodes that have a zone, by that and by state.", []string{"zone", "state"}, nil)

// nodeGauges are the cluster's figures that sum up what its nodes report.
var nodeGauges = []struct {
	desc *prometheus.Desc
	fold func(soFar float64, n *meta.NodeUsage) float64
}{
	{clusterDesc("slow_nodes", "Nodes that are far slower than the others, and not cordoned."), count(func(n *meta.NodeUsage) bool { return n.Yield == meta.Slow })},
	{clusterDesc("cordoned_nodes", "Nodes that are cordoned."), count(func(n *meta.NodeUsage) bool { return n.CordonLeft > 0 })},
	{clusterDesc("cordoned_down_nodes", "Those of them that are down."), count(func(n *meta.NodeUsage) bool { return n.CordonLeft > 0 && n.State == meta.Down })},
	{clusterDesc("upgraded_nodes", "Nodes whose release knows a later version than they run at."), count(func(n *meta.NodeUsage) bool { return n.Load.Release > n.Load.Version })},
	{clusterDesc("second_secret_nodes", "Nodes that accept a second secret."), count(func(n *meta.NodeUsage) bool { return n.Load.Secrets.Other != "" })},
	{clusterDesc("lagging_replicas", "Replicas on live nodes that have much to catch up on."), func(sum float64, n *meta.NodeUsage) float64 { return sum + float64(n.RangesBehind) }},
	{clusterDesc("certificate_expiry_timestamp_seconds", "When the first of the live nodes' certificates expires; 0 without TLS."), func(first float64, n *meta.NodeUsage) float64 {
		expires := float64(n.Load.CertificateExpires)
		return min(cmp.Or(first, expires), cmp.Or(expires, first))
	}},
}

func count(holds func(*meta.NodeUsage) bool) func(float64, *meta.NodeUsage) float64 {
	return func(soFar float64, n *meta.NodeUsage) float64 {
		if holds(n) {
			soFar++
		}
		return soFar
	}
}

func describeNodes(descs chan<- *prometheus.Desc) {
	descs <- zoneNodesDesc
	for _, g := range nodeGauges {
		descs <- g.desc
	}
}

func collectNodes(nodes []meta.NodeUsage, out chan<- prometheus.Metric) {
	for _, g := range nodeGauges {
		var value float64
		for i := range nodes {
			value = g.fold(value, &nodes[i])
		}
		out <- prometheus.MustNewConstMetric(g.desc, prometheus.GaugeValue, value)
	}
	zones := map[string]map[meta.NodeState]float64{}
	for _, n := range nodes {
		if zones[n.Zone] == nil {
			zones[n.Zone] = map[meta.NodeState]float64{meta.Up: 0, meta.Down: 0, meta.Draining: 0}
		}
		zones[n.Zone][n.State]++
	}
	delete(zones, "")
	for zone, states := range zones {
		for state, count := range states {
			out <- prometheus.MustNewConstMetric(zoneNodesDesc, prometheus.GaugeValue, count, zone, string(state))
		}
	}
}
