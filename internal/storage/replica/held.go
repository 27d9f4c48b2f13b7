package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Nobody waits for a busy follower to apply, so it gathers committed entries, and wakes a worker less often.
const (
	holdTime  = 20 * time.Millisecond
	holdBytes = 16 << 10
)

// held is what a group has yet to give to a worker.
type held struct {
	committed []raftpb.Message
	bytes     int
	since     time.Duration
	streaming bool // the last message that came had entries, so another is likely to follow
}

func (g *group) hold(m *raftpb.Message) {
	h := &g.held
	if len(h.committed) == 0 {
		h.since = g.stepper.now
	}
	h.committed = append(h.committed, *m)
	for i := range m.Entries {
		h.bytes += len(m.Entries[i].Data)
	}
}

func (g *group) scheduleHeld() {
	h := &g.held
	if len(h.committed) == 0 || h.streaming && !g.leading && h.bytes < holdBytes && g.stepper.now-h.since < holdTime {
		return
	}
	g.schedule(h.committed...)
	clear(h.committed)
	h.committed, h.bytes = h.committed[:0], 0
}
