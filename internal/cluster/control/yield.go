package control

import "github.com/quarrytide/tidemark/internal/cluster/meta"

// yield returns why a member should lead nothing, if it should not. The planner hands its ranges to others, whatever the cause. The caller holds l.mu.
func (l *Leader) yield(n meta.Node) meta.Yield {
	if n.IsCordoned() {
		return meta.Cordoned
	}
	return ""
}
