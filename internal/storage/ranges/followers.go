package ranges

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

//msgp:ignore follower
//msgp:vartuple Former

// Follower is told of each write to some of a range's keys. It is no part of the range's state, so it is told nothing more after a restart,
// a Raft snapshot, a change of columns, or a split that takes any of its keys. Its methods are called while the range is locked.
type Follower interface {
	// Begin is told the revision of the range's columns, and a timestamp that no write so far is above.
	Begin(revision base.Revision, newest base.Timestamp)
	// Note must not keep the row, which is nil for a deletion. One call may stand for several writes that no instant can tell apart.
	Note(key base.Key, old Former, ts base.Timestamp, row schema.Row)
	// Ended reports whether it wants no more.
	Ended() bool
}

// Former is the version that a write replaces, and the length of its row. Both are zero if there was none.
type Former struct {
	TS    base.Timestamp
	Bytes int
}

func (v Version) former() Former { return Former{v.TS, len(v.Row)} }

type follower struct {
	Follower
	span base.Span
}

// Follow adds a follower, unless the range lacks some of its keys.
func (r *Range) Follow(span base.Span, f Follower) {
	r.followers = append(slices.Clip(r.followers), follower{f, span}) // instants share the old list
	f.Begin(r.columns.Revision(), r.state.HighestWrite)
	r.pruneFollowers()
}

func (r *Range) pruneFollowers() {
	r.followers = filter(r.followers, func(f follower) bool {
		return !f.Ended() && r.span().Start <= f.span.Start && f.span.End <= r.span().End
	})
}

// noteWrite tells the log of keys and the followers.
func (r *Range) noteWrite(key base.Key, old Former, ts base.Timestamp, row schema.Row) {
	r.written.Add(key, old.TS, ts)
	for _, f := range r.followers {
		if f.span.Contains(key) {
			f.Note(key, old, ts, row)
		}
	}
}

// Tells reports whether the range had told a follower of every write from its beginning until the instant was opened.
func (r *Reading) Tells(f Follower) bool {
	return slices.ContainsFunc(r.in.followers, func(told follower) bool { return told.Follower == f })
}
