// Package metarestore finds the meta group's records again when some are in bad blocks.
//
// No operator can recover the meta group, so its state has a sum of its records. A replica with a bad block gathers every version
// of the hidden keys that any member can find, and takes the ones that match its own sum. So it needs no leader, and no
// member that has come as far. It stays at its own entry, and has exactly the records that it had, or else changes nothing.
package metarestore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/recordsum"
	"github.com/quarrytide/tidemark/internal/storage/replica/peerview"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// ErrRecordGone means that no choice among the versions matches the sum.
var ErrRecordGone = errors.New("some record in its bad blocks can be read on no member that answers")

var metaRecords = record.WholeSpace(statemachine.MetaSpace)

// Found is the versions that the members could find. None of them has to be right.
type Found struct {
	db       *store.Store
	gathered recordsum.CandidateSet
	unheard  error // names the members that have not answered
}

// Gather asks every member, this one too, about the keys that bad blocks hide in a store. It adds those of some versions that are known already.
func Gather(host peerview.Host, db *store.Store, d base.Descriptor, known []recordsum.Candidate) *Found {
	f := &Found{db: db, gathered: recordsum.CandidateSet{}}
	_, hidden := readFiles(db, metaRecords)
	for _, candidate := range known {
		if slices.ContainsFunc(hidden, func(in statemachine.Interval) bool { return in.Start <= candidate.Key && candidate.Key < in.End }) {
			f.gathered.Add(candidate)
		}
	}
	for _, member := range d.Replicas {
		if err := f.addFrom(host, member.ID.Node(), d.ID, hidden); err != nil {
			f.unheard = errors.Join(f.unheard, fmt.Errorf("node %d: %w", member.ID.Node(), err))
		}
	}
	return f
}

func (f *Found) addFrom(host peerview.Host, node base.NodeID, id base.RangeID, hidden []statemachine.Interval) error {
	for _, in := range hidden {
		for in.Start < in.End {
			answer, err := host.Query(node, id, wire.Versions, &raftpb.Message{Entries: []raftpb.Entry{{Data: []byte(in.Start)}, {Data: []byte(in.End)}}})
			if err != nil {
				return err
			}
			for pair := range slices.Chunk(answer.Entries, 2) {
				f.gathered.Add(recordsum.Candidate{Key: string(pair[0].Data), Value: pair[1].Data})
			}
			in.Start = string(answer.Context)
		}
	}
	return nil
}

// Rewrite durably replaces the records with those that match a sum, and returns their number.
// The replica must be saved and flushed, and apply nothing meanwhile.
func (f *Found) Rewrite(sum recordsum.Sum) (int, error) {
	readable, _ := readFiles(f.db, metaRecords)
	for key, value := range readable {
		f.gathered.Add(recordsum.Candidate{Key: key, Value: value})
	}
	records, solved := f.gathered.Solve(sum)
	if !solved {
		return 0, errors.Join(ErrRecordGone, f.unheard)
	}
	return len(records), replaceSpace(f.db, metaRecords.Start[0], records)
}

// readFiles returns the newest versions that can be read of what has been flushed, and where bad blocks may hide others.
func readFiles(db *store.Store, in statemachine.Interval) (readable map[string][]byte, hidden []statemachine.Interval) {
	readable = map[string][]byte{}
	for stored := db.NewBuffer(); in.Start < in.End; {
		page := stored.Page(in, wire.PageBytes)
		for i, key := range page.Keys {
			readable[key] = page.Values[i]
		}
		in.Start, hidden = page.Next, append(hidden, page.Tainted...)
	}
	return readable, statemachine.Union(hidden)
}

// replaceSpace durably puts some records in the place of all of their kind.
func replaceSpace(db *store.Store, space byte, records map[string][]byte) error {
	files := db.NewImport()
	defer files.Discard()
	for _, key := range slices.Sorted(maps.Keys(records)) {
		if err := files.Set([]byte(key), records[key]); err != nil {
			return fmt.Errorf("write the records anew: %w", err)
		}
	}
	if err := files.Finish(); err != nil {
		return fmt.Errorf("write the records anew: %w", err)
	}
	files.ReplaceSpace(space)
	return nil
}

// Answer serves a question from [Gather], whose two entries are the ends of an interval, from a store and from versions that were found elsewhere.
// The answer is like a [peerview.View.Page], but may have a key several times.
func Answer(db *store.Store, found []recordsum.Candidate, q *raftpb.Message) (answer raftpb.Message, _ error) {
	if len(q.Entries) != 2 {
		return answer, wire.ErrShortFrame
	}
	db.Flush()
	start := string(q.Entries[0].Data)
	stored, next := db.Versions(statemachine.Interval{Start: start, End: string(q.Entries[1].Data)}, wire.PageBytes)
	found = slices.DeleteFunc(append(found, stored...), func(c recordsum.Candidate) bool { return c.Key < start || c.Key >= next })
	slices.SortStableFunc(found, func(a, b recordsum.Candidate) int { return cmp.Compare(a.Key, b.Key) })
	size := 0
	for i, c := range found {
		if size >= wire.PageBytes && c.Key != found[i-1].Key {
			next = c.Key
			break
		}
		answer.Entries = append(answer.Entries, raftpb.Entry{Data: []byte(c.Key)}, raftpb.Entry{Data: c.Value})
		size += len(c.Key) + len(c.Value) + 2*wire.EntryOverhead
	}
	answer.Context = []byte(next)
	return answer, nil
}
