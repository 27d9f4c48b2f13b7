package control

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// wallClock returns the time of day on which the nodes agree, or false if too few have been heard lately.
// No lease or transaction depends on it: it sets off schedules, and tells people when an instant was.
func (l *Leader) wallClock() (time.Time, bool) {
	members := l.members()
	l.mu.Lock()
	defer l.mu.Unlock()
	return agreedTime(l.wallClocks(members), len(meta.StorageNode.Among(members)))
}

// wallClocks returns the present time of day by each member that is up. The caller holds l.mu.
func (l *Leader) wallClocks(members []meta.Node) (readings []time.Time) {
	for _, n := range members {
		if r := l.nodes[n.ID]; r != nil && l.up(n) && !r.wall.IsZero() {
			readings = append(readings, r.wall.Add(l.Host.Clock()-r.wallAt))
		}
	}
	return readings
}

// agreedTime returns the median of some clocks, or the earlier of the middle two. It needs at least two
// clocks unless the cluster has only one node, so that no single wrong clock sets off a schedule early.
func agreedTime(readings []time.Time, members int) (time.Time, bool) {
	if len(readings) == 0 || len(readings) < min(2, members) {
		return time.Time{}, false
	}
	slices.SortFunc(readings, time.Time.Compare)
	return readings[(len(readings)-1)/2], true
}
