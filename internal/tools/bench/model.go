package bench

import (
	"time"

	"github.com/quarrytide/tidemark/internal/tools/latency"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// Model makes a cluster on one machine behave more like one on many. It acts on the nodes only from outside,
// so it treats every build alike, and its own CPU time counts as worker 0's.
type Model struct {
	Cluster *localcluster.Cluster `json:"-"`
	Network *localcluster.Network `json:"-"` // nil if connections are not relayed

	RoundTrip  time.Duration `json:"round_trip_ns,omitempty"` // that Network adds
	Steal      Thefts        `json:"steal,omitempty"`         // for as long as the live load runs
	NightSteal Thefts        `json:"night_steal,omitempty"`   // also, during the exports. The gates make no allowance for it

	// Delay is how long bytes really took one way in the baseline, which is longer than was asked if the bench is short of CPU.
	Delay latency.Summary `json:"delay,omitzero"`
}

// measureDelay starts a new measurement, and returns the last.
func (m *Model) measureDelay() latency.Summary {
	if m.Network == nil {
		return latency.Summary{}
	}
	return m.Network.TakeDelays()
}

func (m *Model) print(line func(string, ...any)) {
	if m.RoundTrip > 0 {
		line("  Modelled network\ta round trip of %v; one way took %.2f ms at the median, and %.2f at p99", m.RoundTrip, m.Delay.P50, m.Delay.P99)
	}
	if len(m.Steal) > 0 {
		line("  Nodes stopped\t%v", &m.Steal)
	}
	if len(m.NightSteal) > 0 {
		line("  Stopped in the night\t%v", &m.NightSteal)
	}
}
