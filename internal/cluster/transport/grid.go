package transport

import (
	"math"

	"github.com/quarrytide/tidemark/internal/base"
)

// leastGridNodes is the size from which a cluster passes its calls over a grid.
const leastGridNodes = 25

// gridRelay returns the node through which a call should go, or "" if it should go straight.
//
// The nodes stand in a square, by their ids, and a call goes along its sender's row and then down its addressee's column.
// So each of 64 nodes has 14 busy links in place of 63, and more calls share each packet.
func (t *Transport) gridRelay(addr string, m Method, size int) string {
	runs := t.runs.load()
	if len(runs.byNode) < leastGridNodes || m&(Open|Prompt) != 0 || t.paceOf(m) != Shared || size >= HeavyBytes/2 {
		return ""
	}
	direct, _ := t.linkTo(m.at(addr))
	if direct == nil || direct.conn.Load() == nil || direct.carriesMessages() {
		return ""
	}
	from, to := t.helloTo("").Node, direct.conn.Load().node
	side := base.NodeID(math.Ceil(math.Sqrt(float64(len(runs.byNode) + 1))))
	corner := (from-1)/side*side + (to-1)%side + 1
	if via := runs.byNode[corner].Addr; corner != from && corner != to && via != "" && t.Reachable(via) {
		return via
	}
	return ""
}

// carriesMessages reports whether a link is busy with Raft anyway.
func (l *link) carriesMessages() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.spacing.pressing
}
