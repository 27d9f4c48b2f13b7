package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/quarrytide/tidemark/internal/server/monitoring"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// registerMetrics adds the figures of the layers below the HTTP interface.
func (n *node) registerMetrics(m *member) {
	n.metrics.MustRegister(monitoring.Machine(n.folder, n.standingDir()))
	with := promauto.With(n.metrics)
	counter := func(name, help string, value func() uint64) {
		with.NewCounterFunc(prometheus.CounterOpts{Namespace: "tidemark", Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge := func(name, help string, value func() int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "tidemark", Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	counter("peer_writes_total", "Writes to peers' sockets, bulk traffic apart.", func() uint64 { return n.transport.Stats().Writes })
	counter("peer_frames_total", "Frames sent to peers.", func() uint64 { return n.transport.Stats().FramesSent })
	counter("peer_bytes_total", "Bytes sent to peers, bulk traffic apart.", func() uint64 { return n.transport.Stats().BytesSent })
	gauge("pace_microseconds", "The least time between two batches of the live path. It is zero unless the node waits for cores.", func() int64 { return n.transport.Combiner().Pace().Microseconds() })
	began := m.host.Log.Seq() // it has jumped to the number of this run
	counter("log_syncs_total", "Synced appends to the Raft log.", func() uint64 { return m.host.Log.Seq() - began })
	counter("saved_state_bytes_total", "What replicas have written to the store of their own state, rows and history apart.", m.host.SavedStateBytes)
	counter("snapshot_bytes_total", "What the node has sent of replicas that are rebuilt or moved.", m.host.SnapshotBytes)
	gauge("log_bytes", "Size of the Raft log.", m.host.Log.Size)
	gauge("spill_bytes", "Entries that are kept beyond the log, for nodes that are away.", m.host.SpilledBytes)
	gauge("replicas", "Replicas on this node.", func() int64 { return int64(len(m.host.Replicas())) })
	gauge("store_bytes", "Size of the store on disk.", func() int64 { return m.host.Store.UsedBytes() })
	gauge("store_history_bytes", "The part of the store that is old versions, freed or not.", func() int64 { return m.host.Store.DiskBytes(statemachine.HistorySpace[0]) })
	gauge("store_compactions", "Compactions that are running.", func() int64 { return m.host.Store.Metrics().Compact.NumInProgress })
	gauge("store_preloading", "It is 1 while the row cache is being filled from the files.", func() int64 {
		if m.host.Store.Preloading() {
			return 1
		}
		return 0
	})
	gauge("store_read_amplification", "Files that a point read may have to look in.", func() int64 { return int64(m.host.Store.Metrics().ReadAmp()) })
	counter("scrub_bytes_total", "What the scrubber has read.", m.scrubber.Read.Load)
	counter("scrub_passes_total", "Passes over all of the store that the scrubber has finished.", m.scrubber.Passes.Load)
	counter("scrub_damage_total", "Times that the scrubber has found a file damaged.", m.scrubber.Found.Load)
	gauge("scrub_files_left", "Files of the store that the scrubber's pass has yet to read.", m.scrubber.Left.Load)
	gauge("governor_share_millicores", "What exports and repair may use; negative for no limit.", func() int64 { return int64(1000 * n.governor.Report().Share) })
	gauge("governor_used_millicores", "What exports and repair use.", func() int64 { return int64(1000 * n.governor.Report().Used) })
	if m.feed != nil {
		gauge("observers_missing", "Ranges that this export node should hold, and does not.", m.feed.Missing)
		gauge("observer_lag_milliseconds", "How far its furthest observer may be behind.", func() int64 { return m.feed.Lag().Milliseconds() })
		counter("observer_seeds_total", "Snapshots that it has received.", func() uint64 { return uint64(m.feed.Seeded()) })
		counter("observer_entries_adopted_total", "Entries whose effects a voter has sent it.", func() uint64 { return uint64(m.feed.Adopted()) })
		counter("observer_entries_applied_total", "Entries that it has applied itself, at several times the cost.", func() uint64 { return uint64(m.feed.Applied()) })
	}
	gauge("unconverted_ranges", "Ranges that it leads, and has yet to convert after a change of columns.", m.keeper.Unconverted)
	gauge("disk_free_bytes", "Room left on the node's disk.", func() int64 { return m.keeper.Load().DiskFree })
	gauge("export_disk_limit_bytes", "The most that history and the cache may take together.", func() int64 { return n.ExportDiskBytes })
	gauge("export_disk_used_bytes", "The files of history and of the cache.", func() int64 { return m.keeper.Load().Budget.Used })
}
