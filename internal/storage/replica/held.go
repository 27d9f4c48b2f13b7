package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// Nobody waits for a busy follower to apply, so it gathers committed entries, and wakes a worker less often.
// They go after holdTime, or after half of that if a worker is being woken anyway.
const (
	holdTime  = 20 * time.Millisecond
	holdBytes = 16 << 10
)

// held is what a group has yet to give to a worker.
type held struct {
	committed []raftpb.Entry
	bytes     int64
	listed    bool // in the stepper's holders
	streaming bool // the last message that came had entries, so another is likely to follow
}

func (g *group) hold(committed []raftpb.Entry) {
	g.held.committed, g.held.bytes = join(g.held.committed, committed), g.held.bytes+wire.DataBytes(committed)
}

// join is append that copies nothing in the usual case, which is that there were no entries yet.
func join(entries, more []raftpb.Entry) []raftpb.Entry {
	if len(entries) == 0 {
		return slices.Clip(more)
	}
	return append(entries, more...)
}

// holders has the groups that hold entries, in the order in which they began to.
type holders struct {
	list        []holder
	workerWoken bool // in this round
}

type holder struct {
	group *group
	since time.Duration
}

func (g *group) scheduleHeld() {
	switch h, all := &g.held, &g.stepper.holders; {
	case len(h.committed) == 0:
	case !h.streaming || g.leading || h.bytes >= holdBytes:
		g.releaseHeld()
		all.workerWoken = true
	case !h.listed:
		h.listed, all.list = true, append(all.list, holder{g, g.stepper.now})
	}
}

// endRound releases the entries that have been held for long enough.
func (all *holders) endRound(now time.Duration) {
	due := all.workerWoken || len(all.list) > 0 && now-all.list[0].since >= holdTime
	n := 0
	for ; due && n < len(all.list) && now-all.list[n].since >= holdTime/2; n++ {
		all.list[n].group.held.listed = false
		all.list[n].group.releaseHeld()
	}
	all.list, all.workerWoken = slices.Delete(all.list, 0, n), false
}

func (g *group) releaseHeld() {
	h := &g.held
	if len(h.committed) == 0 || g.halted() {
		return
	}
	g.schedule(h.committed)
	h.committed, h.bytes = nil, 0
}
