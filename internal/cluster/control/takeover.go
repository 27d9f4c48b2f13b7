package control

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

const (
	// takeoverTime allows for the other nodes to fill their caches, and for the rates to be averaged anew.
	takeoverTime = time.Minute
	// An export node holds downloads up before it counts as down. awayAfter is three of its heartbeats.
	awayAfter = 750 * time.Millisecond
)

// takeover follows which export nodes serve. Just after one has gone or come, downloads wait for a silent node or for
// cold caches while the other nodes work as hard as they may. That looks like saturation, but its rate is not the cluster's capacity.
type takeover struct {
	known     bool
	serving   []base.NodeID
	changed   time.Time
	fullUntil time.Time // when the last export that was refused for saturation should find room
}

// underWay is false in a cluster that was full already, which must not admit all those that it has sent away.
func (t *takeover) underWay() bool {
	return time.Since(t.changed) < takeoverTime && t.changed.After(t.fullUntil)
}

func (l *Leader) noteFull(wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.takeover.fullUntil = time.Now().Add(wait)
}

// noteExporters needs l.mu.
func (l *Leader) noteExporters(members []meta.Node) {
	var serving []base.NodeID
	for _, n := range meta.ExportNode.Among(members) {
		if r := l.nodes[n.ID]; n.Staying() && l.silence(n.ID) < awayAfter && (r == nil || PressureOf(r.load) < NoNewPins) {
			serving = append(serving, n.ID)
		}
	}
	t := &l.takeover
	if t.known && !slices.Equal(serving, t.serving) {
		t.changed = time.Now()
	}
	t.known, t.serving = true, serving
}
