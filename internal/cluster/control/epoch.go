package control

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// epochAfter is how long into a term the nodes' reports are fresh enough to compare, and any witness that is up has been heard.
const epochAfter = 2 * settleTime

// epoch returns the [meta.Command.Epoch] that the members' wall clocks give, or zero.
func (l *Leader) epoch(members []meta.Node) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.elapsed() < epochAfter {
		return time.Time{}
	}
	readings := l.wallClocks(members)
	staying := slices.DeleteFunc(slices.Clone(members), func(n meta.Node) bool { return n.Lost })
	if wall, ok := secondedTime(readings, len(staying)); ok {
		return wall.Add(-time.Duration(l.clock.at(l.elapsed())))
	}
	return time.Time{}
}

// secondedTime returns the time on which most clocks agree, or the latest of several such. It needs two unless the cluster has only one node.
func secondedTime(readings []time.Time, members int) (best time.Time, ok bool) {
	slices.SortFunc(readings, time.Time.Compare)
	most, first := min(2, members), 0
	for i, reading := range readings {
		for reading.Sub(readings[first]) > agreement {
			first++
		}
		if count := i + 1 - first; count >= most {
			best, most, ok = reading, count, true
		}
	}
	return best, ok
}
