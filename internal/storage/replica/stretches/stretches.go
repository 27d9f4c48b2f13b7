// Package stretches keeps the effects that a voter has recorded, until observers have had time to fetch them. It reads no clock.
package stretches

import (
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/storage/raftlog"
)

// Stretch is the effects of some consecutive committed entries.
type Stretch struct {
	After   uint64 // the entry before the first
	Last    raftlog.Position
	Effects []byte
}

// Message returns the stretch as it is sent.
func (s Stretch) Message() raftpb.Message {
	return raftpb.Message{Index: s.After, Commit: s.Last.Index, LogTerm: s.Last.Term, Context: s.Effects}
}

// Of is the inverse of [Stretch.Message].
func Of(m *raftpb.Message) Stretch {
	return Stretch{m.Index, raftlog.Position{Index: m.Commit, Term: m.LogTerm}, m.Context}
}

// List has one replica's stretches. Its zero value has none, and promises none.
type List struct {
	open   atomic.Uint64
	closed []Stretch // in order; guarded by the keeper
}

// Open says after which entry the next stretch begins, or with zero that there may be none.
func (l *List) Open(after uint64) { l.open.Store(after) }

// Keeper bounds the lists of a node, by dropping their oldest stretches. It is safe for concurrent use.
type Keeper struct {
	MostBytes int

	mu    sync.Mutex
	kept  []kept // oldest first
	bytes int
}

type kept struct {
	in *List
	at time.Duration
}

// overhead is about the memory that a stretch takes beside its effects.
const overhead = 128

// Close ends a list's open stretch, and opens the next. It keeps the effects unless they are nil, or of no entry.
func (k *Keeper) Close(l *List, effects []byte, last raftlog.Position, next uint64, now time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if after := l.open.Swap(next); effects != nil && after < last.Index {
		l.closed, k.kept = append(l.closed, Stretch{after, last, effects}), append(k.kept, kept{l, now})
		k.bytes += overhead + cap(effects)
	}
	for k.bytes > k.MostBytes {
		k.dropOldest()
	}
}

// Expire drops the stretches that ended before some time.
func (k *Keeper) Expire(before time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for len(k.kept) > 0 && k.kept[0].at < before {
		k.dropOldest()
	}
}

func (k *Keeper) dropOldest() {
	l := k.kept[0].in
	k.bytes -= overhead + cap(l.closed[0].Effects)
	k.kept[0], l.closed[0] = kept{}, Stretch{}
	k.kept, l.closed = k.kept[1:], l.closed[1:]
}

// Between returns about so many bytes of the stretches that begin after one entry and end by another.
// next is where the stretch after those begins, whether or not it has ended. It is zero if there may be none.
func (k *Keeper) Between(l *List, after, upTo uint64, bytes int) (found []Stretch, next uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	first := sort.Search(len(l.closed), func(i int) bool { return l.closed[i].After >= after })
	for _, s := range l.closed[first:] {
		if s.Last.Index > upTo || bytes <= 0 {
			return found, s.After
		}
		found, bytes = append(found, s), bytes-len(s.Effects)
	}
	return found, l.open.Load()
}
