package node

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// resumeTimers goes on with the lease timers that an earlier process saved.
func (n *Node) resumeTimers() {
	left, err := n.folder.Timers()
	if err != nil {
		n.Logger.Warn("going on without the saved timers of leases", "error", err)
	}
	n.timers.hear(n.Clock.Now(), left)
}

// keepTimers saves the lease timers whenever they know more than the cluster may be able to tell the next process.
// A voter that is no longer briefed also times the leases in its log, of which it may have had no other word.
func (n *Node) keepTimers(m *member) {
	failing := false
	for wait.For(n.life, meta.Agreement) == nil {
		if r := m.host.Replica(base.MetaRange); r != nil && n.timers.unbriefed(n.Clock.Now()) > control.ViewTime {
			r.Foresee(func(m statemachine.Machine) { n.timers.hear(n.Clock.Now(), m.(*meta.Machine).Leases()) })
		}
		err := n.timers.save(n.Clock.Now(), n.folder.SaveTimers)
		if err != nil && !failing {
			n.Logger.Warn("could not save the timers of leases", "error", err)
		}
		failing = err != nil
	}
}
