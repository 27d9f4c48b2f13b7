package replica

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// A lone voter confirms itself, so no quorum notices if its disk goes back. Its node must compare its log with its peers' before it starts.

// VotesAlone reports whether some replica here is its range's only voter, or will be once its joint change ends.
func (h *Host) VotesAlone() bool { return slices.ContainsFunc(h.Replicas(), (*Replica).votesAlone) }

func (r *Replica) votesAlone() bool {
	voters := slices.DeleteFunc(slices.Clone(r.Descriptor().Replicas), func(m base.Replica) bool { return m.Learner || m.Leaving })
	return len(voters) == 1 && voters[0].ID == r.id
}

// noteIfAlone is called whenever a replica starts, or its members change.
func (r *Replica) noteIfAlone() {
	if r.host.Alone != nil && r.votesAlone() {
		r.host.Alone()
	}
}
