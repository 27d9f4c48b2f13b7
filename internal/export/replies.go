package export

import (
	"context"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/zeebo/xxh3"

	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

const (
	// keptReplyBytes bounds the replies that a node keeps. It has room for the outlines of about 40 GB of text, or for the answers for 2 GB of which a tenth has changed.
	keptReplyBytes = 48 << 20
	// replyOverhead is about what a reply takes besides its body.
	replyOverhead = 512
)

// replyID is everything that a reply depends on.
type replyID struct {
	file     fileID
	offset   int64
	question xxh3.Uint128 // its hash
}

// reply is an outline or an answer.
type reply struct {
	body   []byte
	digest digest.Hash // of the piece
}

// replies keeps the last outlines and answers. All partners on an instant ask for the same outlines,
// and those who also shared the last night's instant ask the same questions.
type replies struct {
	mu           sync.Mutex
	recent       *simplelru.LRU[replyID, *sharedReply]
	bytes, limit int
}

type sharedReply struct {
	turn  chan struct{} // guards reply and made
	reply reply
	made  bool
	bytes int // that it counts for; guarded by mu
}

func newReplies(scale memory.Scale) (r *replies, err error) {
	r = &replies{limit: scale.Count(keptReplyBytes)}
	r.recent, err = simplelru.NewLRU(math.MaxInt, func(_ replyID, s *sharedReply) { r.bytes -= s.bytes })
	return r, err
}

// get returns a reply, which is not to be changed. One caller at a time tries to make it.
func (r *replies) get(ctx context.Context, id replyID, produce func() (reply, error)) (_ reply, err error) {
	r.mu.Lock()
	s, ok := r.recent.Get(id)
	if !ok {
		s = &sharedReply{turn: make(chan struct{}, 1)}
		r.recent.Add(id, s)
		r.grow(s, replyOverhead)
	}
	r.mu.Unlock()
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return reply{}, context.Cause(ctx)
	}
	if s.made {
		return s.reply, nil
	}
	made, err := produce()
	if err != nil {
		return reply{}, err
	}
	s.reply, s.made = made, true
	r.mu.Lock()
	defer r.mu.Unlock()
	if kept, _ := r.recent.Peek(id); kept == s {
		r.grow(s, cap(made.body))
	}
	return made, nil
}

// grow counts more bytes for a reply. The caller holds mu.
func (r *replies) grow(s *sharedReply, bytes int) {
	for s.bytes, r.bytes = s.bytes+bytes, r.bytes+bytes; r.bytes > r.limit; {
		r.recent.RemoveOldest()
	}
}

func (r *replies) clear() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.recent.Purge()
}
