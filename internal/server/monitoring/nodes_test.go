package monitoring

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

type fixedSource meta.Usage

func (fixedSource) Deliveries(context.Context, meta.DeliveryQuery) (meta.DeliveryPage, error) {
	return meta.DeliveryPage{}, nil
}

func (fixedSource) View() (*meta.View, error)                   { return nil, errors.New("no view") }
func (s fixedSource) Usage(context.Context) (meta.Usage, error) { return meta.Usage(s), nil }

func TestTheClustersGaugesSumUpItsNodes(t *testing.T) {
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(Cluster(fixedSource{Repair: meta.Backlog{Replicas: 2, Bytes: 95, Rate: 10}, Nodes: []meta.NodeUsage{
		{Zone: "a", State: meta.Up, Yield: meta.Slow, RangesBehind: 3, Load: meta.Load{Version: 4, Release: 5, CertificateExpires: 900}},
		{Zone: "b", State: meta.Down, CordonLeft: time.Hour},
		{State: meta.Up, CordonLeft: time.Hour, RangesBehind: 1, Load: meta.Load{Version: 4, Release: 4, CertificateExpires: 700, Secrets: meta.SecretIDs{Other: "x"}}},
	}}))
	got := map[string]float64{}
	for _, family := range must.Get(registry.Gather()) {
		for _, m := range family.Metric {
			name := family.GetName()
			for _, label := range m.Label {
				name += " " + label.GetValue()
			}
			got[name] = m.Gauge.GetValue()
		}
	}
	for name, want := range map[string]float64{
		"zone_nodes up a": 1, "zone_nodes down b": 1, "cordoned_nodes": 2, "slow_nodes": 1, "cordoned_down_nodes": 1, "upgraded_nodes": 1, "second_secret_nodes": 1,
		"lagging_replicas": 4, "certificate_expiry_timestamp_seconds": 700, "repair_replicas": 2, "repair_bytes": 95, "repair_left_seconds": 10,
	} {
		must.Equal(t, name, got["tidemark_cluster_"+name], want)
	}
}
