package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
)

// A lone voter confirms itself, so no quorum notices if its disk goes back. Its node must compare its log with its peers' before it starts.

// VotesAlone reports whether some replica here is its range's only voter, or will be once its joint change ends.
func (h *Host) VotesAlone() bool { return slices.ContainsFunc(h.Replicas(), (*Replica).votesAlone) }

func (r *Replica) votesAlone() bool {
	voters := slices.DeleteFunc(slices.Clone(r.Descriptor().Replicas), func(m base.Replica) bool { return m.Learner || m.Leaving })
	return len(voters) == 1 && voters[0].ID == r.id
}

// noteIfAlone is called whenever a replica starts.
func (r *Replica) noteIfAlone() { r.noteIfAloneAt(r.applied.Index) }

// noteIfAloneAt takes the index that the replica has applied. One that only passes through such a time, as it replays its log, commits nothing alone.
func (r *Replica) noteIfAloneAt(index uint64) {
	if r.host.Alone != nil && r.votesAlone() && !r.changesAfter(index) {
		r.host.Alone()
	}
}

// changesAfter reports whether the log is known to have a committed change of members after an index. Raft does not campaign until that is applied.
func (r *Replica) changesAfter(index uint64) bool {
	const pageBytes = 1 << 20
	for commit := r.log.HardState().Commit; index < commit; {
		entries, err := r.log.Entries(index+1, commit+1, pageBytes)
		if err != nil {
			return false
		}
		if slices.ContainsFunc(entries, func(e raftpb.Entry) bool { return e.Type != raftpb.EntryNormal }) {
			return true
		}
		index += uint64(len(entries))
	}
	return false
}
