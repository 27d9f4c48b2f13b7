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

func (s Stretch) message() raftpb.Message {
	return raftpb.Message{Index: s.After, Commit: s.Last.Index, LogTerm: s.Last.Term, Context: s.Effects}
}

// Of returns a stretch that [Keeper.Offer] has put in an answer.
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

// Offer adds to the answer to an observer about so many bytes of the stretches that it lacks, as far as it has their entries.
// It also says where the stretch after those begins, whether or not that has ended.
func (k *Keeper) Offer(l *List, question, answer *raftpb.Message, bytes int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	answer.RejectHint = l.open.Load()
	first := sort.Search(len(l.closed), func(i int) bool { return l.closed[i].After >= question.Commit })
	for _, s := range l.closed[first:] {
		if s.Last.Index > question.Index+uint64(len(answer.Entries)) || bytes <= 0 {
			answer.RejectHint = s.After
			break
		}
		answer.Responses, bytes = append(answer.Responses, s.message()), bytes-len(s.Effects)
		if bytes <= 0 { // further entries would only wait for their effects, in the observer's memory
			answer.Entries = answer.Entries[:max(s.Last.Index, question.Index)-question.Index]
		}
	}
}
