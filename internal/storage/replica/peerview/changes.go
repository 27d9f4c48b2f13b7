package peerview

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

// savepoint says that at some moment, the store had a range's records as of an entry. They have changed since only by the
// saves of its replica here, and of those that split from that. So a replica that comes from a snapshot or a patch has no earlier one.
type savepoint struct {
	rangeID base.RangeID
	index   uint64
	moment  store.Moment
}

// Savepoints are kept only on a damaged node, the oldest first. They are added and dropped, and never changed.
type Savepoints []savepoint

// Add notes that a store now has a range's records as of an entry, and drops those that are of no more use.
func (all Savepoints) Add(db *store.Store, id base.RangeID, index uint64) Savepoints {
	first, now := db.Remembered()
	for len(all) > 0 && all[0].moment < first {
		all = all[1:]
	}
	return append(all, savepoint{id, index, now})
}

// The entries of an answer about changes have one of these as their index.
const (
	keyDeleted = iota
	keySet
	clearedFrom // and the next entry has the end of that interval
)

var errForgotten = errors.New("it does not know what has changed since that entry")

// Changes answers a question whose two entries are the ends of an interval. Its commit is the entry that the asker has come to,
// and its hint is the range in whose log that is. The answer names at least the records that have changed from there to the view.
func (v *View) Changes(db *store.Store, q *raftpb.Message) (answer raftpb.Message, _ error) {
	savepoints := v.contents.Savepoints
	if len(q.Entries) != 2 {
		return answer, ErrNoView
	}
	var found store.Changes
	known := false
	for _, m := range slices.Backward(savepoints) {
		if m.rangeID == base.RangeID(q.RejectHint) && m.index <= q.Commit {
			in := statemachine.Interval{Start: string(q.Entries[0].Data), End: string(q.Entries[1].Data)}
			found, known = db.Changes(in, m.moment, savepoints[len(savepoints)-1].moment)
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

// TakeDeletions asks a node what it has changed in an interval since an entry of some range. It adds the deletions to a buffer, and returns the keys that were set.
func (r *Reader) TakeDeletions(node base.NodeID, in statemachine.Interval, of base.RangeID, since uint64, into *store.Buffer) (set []string, _ error) {
	answer, err := r.ask(node, wire.Changes, raftpb.Message{
		RejectHint: uint64(of), Commit: since, Entries: []raftpb.Entry{{Data: []byte(in.Start)}, {Data: []byte(in.End)}},
	})
	if err != nil {
		return nil, errors.Join(ErrUnreadable, err)
	}
	for entries := answer.Entries; len(entries) > 0; entries = entries[1:] {
		switch key := string(entries[0].Data); entries[0].Index {
		case clearedFrom:
			entries = entries[1:]
			into.DeleteRange(key, string(entries[0].Data))
		case keyDeleted:
			into.Delete(key)
		case keySet:
			set = append(set, key)
		}
	}
	return set, nil
}
