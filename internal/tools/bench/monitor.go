package bench

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/latency"
)

const (
	sampleEvery   = 250 * time.Millisecond
	sampleTimeout = 2 * time.Second
	// cleanupPromise is the time within which the product promises to clean up. The
	// bench waits a little longer, so that it can say by how much that was missed.
	cleanupPromise, cleanupTimeout = time.Minute, 90 * time.Second
)

// Sample is what the cluster said of itself at one moment.
type Sample struct {
	At              Number `json:"at_s"`
	CPU             Number `json:"cpu_s"` // of all nodes, since the first sample
	Snapshots       int    `json:"snapshots"`
	HistoryBytes    int64  `json:"history_bytes"`
	CacheBytes      int64  `json:"cache_bytes"`
	HeldBytes       int64  `json:"held_bytes"` // by the export of the tables that holds most
	UnderReplicated int    `json:"under_replicated"`

	nodeCPU map[uint32]Number // each node's part of CPU
}

// monitor polls the cluster's status.
type monitor struct {
	client *client.Client
	tables []string
	now    func() time.Duration

	mu      sync.Mutex
	samples []Sample
}

func (m *monitor) run(ctx context.Context) {
	var cpu cpuMeter
	for ; ctx.Err() == nil; _ = wait.For(ctx, sampleEvery) {
		status, held, err := m.poll(ctx)
		if err != nil {
			continue // a gap in the series
		}
		total := cpu.add(status.Nodes)
		m.mu.Lock()
		m.samples = append(m.samples, Sample{
			seconds(m.now()), total, status.Snapshots, status.HistoryBytes, status.CacheBytes, held, status.UnderReplicated, maps.Clone(cpu.byNode),
		})
		m.mu.Unlock()
	}
}

// cpuMeter adds up the nodes' CPU time. A node's figure falls when it restarts, but also when
// an older report overtakes a newer one, so the meter keeps the highest of each process.
type cpuMeter struct {
	total   Number
	byNode  map[uint32]Number
	highest map[uint32]map[int64]float64 // by node, and by when its process started
}

// add takes reports, and returns what all nodes have used since their first.
func (m *cpuMeter) add(nodes []client.Node) Number {
	if m.highest == nil {
		m.highest, m.byNode = map[uint32]map[int64]float64{}, map[uint32]Number{}
	}
	for _, n := range nodes {
		processes, started := m.highest[n.ID], n.StartedAt.UnixMicro()
		switch {
		case n.CPUSeconds <= processes[started]: // as when it is down
		case processes == nil:
			m.highest[n.ID] = map[int64]float64{started: n.CPUSeconds}
		default:
			used := Number(n.CPUSeconds - processes[started])
			m.total += used
			m.byNode[n.ID] += used
			processes[started] = n.CPUSeconds
		}
	}
	return m.total
}

func (m *monitor) poll(ctx context.Context) (status client.Status, held int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	if status, err = m.client.Status(ctx); err != nil || status.Snapshots == 0 {
		return status, 0, err
	}
	exports, err := m.client.Exports(ctx)
	for _, e := range exports {
		if slices.Contains(m.tables, e.Table) {
			held = max(held, e.HeldBytes)
		}
	}
	return status, held, err
}

func (m *monitor) series() []Sample {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clip(m.samples)
}

// awaitCleanup returns how long it took, from now, until the cluster held no more than at the start of the night.
func (m *monitor) awaitCleanup(ctx context.Context, nightStart time.Duration) (Number, error) {
	began := m.now()
	before := sampleAt(m.series(), seconds(nightStart))
	for m.now()-began < cleanupTimeout {
		if err := wait.For(ctx, sampleEvery/4); err != nil {
			return 0, err
		}
		s := sampleAt(m.series(), latency.Infinite)
		if s.At > seconds(began) && s.Snapshots <= before.Snapshots && s.HistoryBytes <= before.HistoryBytes && s.CacheBytes <= before.CacheBytes {
			return s.At - seconds(began), nil
		}
	}
	return latency.Infinite, nil
}

// sampleAt returns the last sample that is not after t, or a zero one.
func sampleAt(samples []Sample, t Number) Sample {
	for _, s := range slices.Backward(samples) {
		if s.At <= t {
			return s
		}
	}
	return Sample{}
}
