package api

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/cluster/control"
)

// operated is [server.refreshed] for a route that also takes the cluster's secret, which needs no view.
func (s *server) operated(handle func(*call) error) func(*call) error {
	return func(c *call) error {
		if c.key == nil {
			return handle(c)
		}
		return s.refreshed(handle)(c)
	}
}

func (s *server) status(c *call) error {
	describe := s.Cluster.Usage
	if c.key == nil { // the caller has the cluster's secret
		describe = s.Cluster.Survey
	}
	usage, err := describe(c.ctx())
	if err != nil {
		return err
	}
	status := client.Status{
		ClusterVersion: int(usage.ClusterVersion), Nodes: []client.Node{}, Outages: describeOutages(usage.Outages), Unavailable: usage.Unavailable(),
		Ranges: usage.Ranges, UnderReplicated: usage.UnderReplicated, MetaUnderReplicated: usage.MetaUnderReplicated, Snapshots: usage.Pins,
		HistoryBytes: usage.HistoryBytes, CacheBytes: usage.CacheBytes, LostRows: usage.LostRows, LostOutcomes: usage.LostOutcomes, Sources: mapped(usage.Sources, describeSource),
		Repair: client.Repair{Replicas: usage.Repair.Replicas, Bytes: usage.Repair.Bytes, BytesPerSecond: usage.Repair.Rate, SecondsLeft: usage.Repair.SecondsLeft()},
	}
	for _, n := range usage.Nodes {
		status.ClusterVersion = max(status.ClusterVersion, int(n.Load.Version)) // only the nodes can say while the meta group is down
		status.Nodes = append(status.Nodes, client.Node{
			ID: uint32(n.ID), URL: n.URL, PublicURL: n.PublicURL, Role: n.Role.String(), Zone: n.Zone, State: string(n.State),
			Replicas: n.Replicas, Leaders: n.Leaders, Oracle: n.Oracle, Waiting: n.Load.Waiting,
			DiskBytes: n.Load.DiskBytes, DiskFreeBytes: n.Load.DiskFree, DiskPressure: int(control.PressureOf(n.Load)),
			ReadP99Millis: millis(n.Load.ReadP99), BaselineP99Millis: millis(n.Load.BaselineP99),
			StartedAt: reportedTime(n.Load.Started), CPUSeconds: n.Load.CPU.Seconds(), ExportBytesPerSecond: n.Load.ExportRate,
			ExportDiskBytes: n.Load.Budget.Limit, ExportDiskUsedBytes: n.Load.Budget.Used,
			Version: int(n.Load.Version), ReleaseVersion: int(n.Load.Release), SecretID: n.Load.Secrets.Own, AcceptedSecretID: n.Load.Secrets.Other,
			Yielding: string(n.Yield), CordonLeftSeconds: n.CordonLeft.Seconds(),
			RangesBehind: n.RangesBehind, ObserverLagMillis: millis(n.Load.ObserverLag), SyncP99Millis: millis(n.Load.SyncP99),
			CertificateExpiresAt: reportedTime(n.Load.CertificateExpires * 1e6),
		})
	}
	slices.SortFunc(status.Nodes, func(a, b client.Node) int { return cmp.Compare(a.ID, b.ID) })
	return c.reply(http.StatusOK, status)
}

// reportedTime is zero for a time that a node has not reported.
func reportedTime(unixMicros int64) time.Time {
	if unixMicros == 0 {
		return time.Time{}
	}
	return time.UnixMicro(unixMicros).UTC()
}

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func (s *server) removeNode(c *call) error {
	id, err := parseNodeID(c.r.PathValue("id"))
	if err != nil {
		return err
	}
	end := s.beginChange(c, "node draining", "target", id)
	return c.replyDone(end(true, s.Cluster.RemoveNode(c.ctx(), c.origin(id), id)))
}
