package replay

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
)

// A read of the log takes so many entries and bytes at most.
const sliceEntries, sliceBytes = 1024, 1 << 20

// Log is one range's part of a node's log.
type Log struct {
	*raftlog.Log
	Range base.RangeID
	// Fail is called if it is damaged. It must not return.
	Fail func(error)
}

// EntriesAfter yields the entries that follow a record, if the log goes on from there. An observer's never does.
func (l Log) EntriesAfter(rec record.Record) iter.Seq[raftpb.Entry] {
	return func(yield func(raftpb.Entry) bool) {
		log := l.Group(l.Range)
		if term, err := log.Term(rec.Applied.Index); err != nil || term != rec.Applied.Term || log.Replica() != rec.ID {
			return
		}
		last, _ := log.LastIndex()
		for next := rec.Applied.Index + 1; next <= last; {
			entries, err := log.Entries(next, min(next+sliceEntries, last+1), sliceBytes) // there are none if a new leader has just cut the log
			if err != nil && !errors.Is(err, raft.ErrCompacted) && !errors.Is(err, raft.ErrUnavailable) {
				l.Fail(fmt.Errorf("read the log of range %d: %w", l.Range, err))
			}
			if len(entries) == 0 || slices.ContainsFunc(entries, func(e raftpb.Entry) bool { return !yield(e) }) {
				return
			}
			next += uint64(len(entries))
		}
	}
}
