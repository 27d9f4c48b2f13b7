package replica

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// A damaged node cannot read some of its records, but it knows which of them it has changed since it started. A member that
// is stalled at an entry since then has all the others as they still are. That holds for records of every kind, and across splits.

// milestone says that at some moment, the store had a range's records as of an entry. They have changed since only by the
// saves of its replica here, and of those that split from that. So a replica that comes from a snapshot or a patch has no earlier one.
type milestone struct {
	rangeID base.RangeID
	index   uint64
	moment  store.Moment
}

// The entries of an answer about changes have one of these as their index.
const (
	keyDeleted = iota
	keySet
	clearedFrom // and the next entry has the end of that interval
)

var errForgotten = errors.New("it does not know what has changed since that entry")

// markSaved adds a milestone on a damaged node, and drops those that are of no more use. The caller holds r.mu, or has not yet shared r.
func (r *Replica) markSaved() {
	if r.host.Damaged && r.whole() {
		first, now := r.host.Store.Remembered()
		for len(r.milestones) > 0 && r.milestones[0].moment < first {
			r.milestones = r.milestones[1:]
		}
		r.milestones = append(r.milestones, milestone{r.rangeID, r.applied.Index, now})
	}
}

// inherit gives a replica that has just been opened the milestones of the one whose records it goes on with.
func (r *Replica) inherit(from *Replica) { r.milestones = slices.Concat(from.milestones, r.milestones) }

// changes answers a question about a still, whose two entries are the ends of an interval. Its commit is the entry that the asker has come to,
// and its hint is the range in whose log that is. The answer names at least the records that have changed from there to the still.
func (h *Host) changes(id base.RangeID, q *raftpb.Message) (answer raftpb.Message, _ error) {
	s := h.stillIn(id, q)
	if s == nil || len(q.Entries) != 2 {
		return answer, errNoStill
	}
	var found store.Changes
	known := false
	for _, m := range slices.Backward(s.milestones) {
		if m.rangeID == base.RangeID(q.RejectHint) && m.index <= q.Commit {
			in := statemachine.Interval{Start: string(q.Entries[0].Data), End: string(q.Entries[1].Data)}
			found, known = h.Store.Changes(in, m.moment, s.milestones[len(s.milestones)-1].moment)
			break
		}
	}
	if !known {
		return answer, errForgotten
	}
	for _, in := range found.Cleared {
		answer.Entries = append(answer.Entries, raftpb.Entry{Index: clearedFrom, Data: []byte(in.Start)}, raftpb.Entry{Data: []byte(in.End)})
	}
	for key, set := range found.Written {
		e := raftpb.Entry{Index: keyDeleted, Data: []byte(key)}
		if set {
			e.Index = keySet
		}
		answer.Entries = append(answer.Entries, e)
	}
	return answer, nil
}

// takeDeletions asks the peer what it has changed in an interval. It adds the deletions, and returns the keys that were set.
func (p *patch) takeDeletions(m *mosaic, in statemachine.Interval) (set []string, _ error) {
	answers, err := m.ask(p.peer, wire.Changes, &raftpb.Message{
		From: uint64(m.owner), Index: m.index, RejectHint: uint64(p.rangeID), Commit: p.ownIndex,
		Entries: []raftpb.Entry{{Data: []byte(in.Start)}, {Data: []byte(in.End)}},
	})
	if err != nil || len(answers) != 1 {
		return nil, errors.Join(errUnreadable, err)
	}
	for entries := answers[0].Entries; len(entries) > 0; entries = entries[1:] {
		switch key := string(entries[0].Data); entries[0].Index {
		case clearedFrom:
			entries = entries[1:]
			p.changes.DeleteRange(key, string(entries[0].Data))
		case keyDeleted:
			p.changes.Delete(key)
		case keySet:
			set = append(set, key)
		}
	}
	return set, nil
}
