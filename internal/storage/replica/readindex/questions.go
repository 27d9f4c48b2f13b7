package readindex

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// One question to a node serves the reads of every range in which that node votes. transport/format.go has its format.

const (
	itemBytes, revokedBytes = 24, 8
	// MostQuestions may be on their way to one node. Further reads gather for the next, so a busy node sends fewer packets than it has reads.
	MostQuestions = 8
	// mostInline is how many reads one answer may finish on the connection's reader, which Raft's messages need too.
	mostInline = 4
)

// No answer depends on these times. They only say when to ask another voter.
const (
	questionTime = 2 * time.Second        // after which a question no longer holds its place
	slowSlack    = 500 * time.Microsecond // a node is slow if it takes this much more than twice its usual time
	LostSlack    = 100 * time.Millisecond // and a first try fails if it takes this much more
	SlowEvery    = 4 * time.Millisecond   // between looks for slow nodes
	memoryTime   = time.Second            // how long a node's usual time, or its refusal, is held against it
	mostUsual    = 10 * time.Millisecond  // a longer usual time is more likely that of a pause than of the link
	refusalCost  = 50 * time.Millisecond
)

// respondent is another node, as the leaders here question it.
type respondent struct {
	poller *Poller
	node   base.NodeID

	mu        sync.Mutex
	waiting   []item      // for a question that has yet to leave
	sent      []*question // oldest first
	urgent    bool        // not all that are waiting are for the meta group
	spacing   bool        // a timer will send those
	sentAt    time.Time
	usual     time.Duration
	heardAt   time.Time
	refusedAt time.Time
}

type question struct {
	items []item
	left  time.Time
	slow  bool // its items have been put to the other voters
}

func (pl *Poller) respondent(node base.NodeID) *respondent {
	known, ok := pl.respondents.Load(node)
	if !ok {
		known, _ = pl.respondents.LoadOrStore(node, &respondent{poller: pl, node: node})
	}
	return known.(*respondent)
}

// delay guesses how long the node would take to answer.
func (r *respondent) delay(now time.Time) (d time.Duration) {
	if !r.poller.peers.Alive(r.node) {
		return math.MaxInt64
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.sent) > 0 {
		d = max(r.usual, now.Sub(r.sent[0].left))
	} else if now.Sub(r.heardAt) < memoryTime {
		d = r.usual
	}
	if now.Sub(r.refusedAt) < memoryTime {
		d += refusalCost
	}
	return d
}

// ask takes one poll's items, of which that for its own range is the first.
func (r *respondent) ask(items ...item) {
	r.mu.Lock()
	r.waiting, r.urgent = append(r.waiting, items...), r.urgent || !items[0].isForMeta()
	r.sendAndUnlock()
}

// sendAndUnlock sends the items that are waiting, at once or at the next beat.
func (r *respondent) sendAndUnlock() {
	if len(r.waiting) > 0 && r.poller.atBeat.Postpone() {
		r.mu.Unlock()
		return
	}
	r.sendNowAndUnlock()
}

func (pl *Poller) sendAll() {
	for _, known := range pl.respondents.Range {
		r := known.(*respondent)
		r.mu.Lock()
		r.sendNowAndUnlock()
	}
}

// sendNowAndUnlock sends a question with the items that are waiting, if there is room for it.
func (r *respondent) sendNowAndUnlock() {
	if len(r.waiting) == 0 || len(r.sent) == MostQuestions || !r.urgent && r.mustSpace() {
		r.mu.Unlock()
		return
	}
	q := &question{items: r.waiting, left: time.Now()}
	r.waiting, r.urgent, r.sent, r.sentAt = nil, false, append(r.sent, q), q.left
	r.mu.Unlock()
	r.poller.keepLooking()

	body := make([]byte, 0, itemBytes*len(q.items))
	for _, it := range q.items {
		for _, field := range [...]uint64{uint64(it.of.descriptor.ID), uint64(it.voter), it.of.claim} {
			body = binary.BigEndian.AppendUint64(body, field)
		}
	}
	r.poller.peers.Question(r.node, body, questionTime, func(answer []byte, err error) {
		if err != nil || len(answer) != revokedBytes+len(q.items) {
			answer = make([]byte, revokedBytes+len(q.items))
		}
		r.take(q, answer)
	})
}

// mustSpace reports whether it is too soon to question a voter of the meta group again, and then sees to it that the question leaves later.
func (r *respondent) mustSpace() bool {
	gap := time.Duration(r.poller.metaGap.Load())
	if gap == 0 || r.spacing {
		return r.spacing
	}
	early := gap - time.Since(r.sentAt)
	r.spacing = early > 0
	if r.spacing {
		time.AfterFunc(early, func() {
			r.mu.Lock()
			r.spacing = false
			r.sendAndUnlock()
		})
	}
	return r.spacing
}

// take acts on the answer to a question.
func (r *respondent) take(q *question, answer []byte) {
	now := time.Now()
	r.mu.Lock()
	if took := now.Sub(q.left); now.Sub(r.heardAt) < memoryTime {
		r.usual += (took - r.usual) / 8
	} else {
		r.usual = took
	}
	r.heardAt = now
	if slices.Contains(answer[revokedBytes:], 0) {
		r.refusedAt = now
	}
	r.sent = slices.DeleteFunc(r.sent, func(other *question) bool { return other == q })
	r.sendAndUnlock()
	if q.reads() > mostInline {
		go q.settle(answer)
	} else {
		q.settle(answer)
	}
}

func (q *question) reads() (n int) {
	for i, it := range q.items {
		if i == 0 || it.poll != q.items[i-1].poll {
			n++
		}
	}
	return n
}

func (q *question) settle(answer []byte) {
	for i, it := range q.items {
		if answer[revokedBytes+i] == 0 {
			it.miss()
		} else {
			it.agree(binary.BigEndian.Uint64(answer))
		}
	}
}

// keepLooking leaves a timer that is running alone, since setting one for each question would wake a thread each time.
func (pl *Poller) keepLooking() {
	if pl.looking.Load() || pl.looking.Swap(true) {
		return
	}
	time.AfterFunc(SlowEvery, func() {
		pl.looking.Store(false)
		for _, r := range pl.respondents.Range {
			r.(*respondent).look()
		}
	})
}

// look puts the reads that wait for a slow node to the other voters, and fails those that have waited far too long.
func (r *respondent) look() {
	var slow, lost []item
	r.mu.Lock()
	// A pace shows that cores are short, so answers vary more, and further questions cost more.
	expected := 2 * (min(r.usual, mostUsual) + r.poller.combiner.Pace())
	for i, q := range r.sent {
		late := time.Since(q.left) - expected
		if late > slowSlack && !q.slow {
			slow, q.slow = append(slow, q.items...), true
		}
		if late > LostSlack {
			lost = append(lost, q.items...)
		}
		if i == 0 && q.slow {
			r.waiting = slices.DeleteFunc(r.waiting, func(it item) bool { return it.over.Load() })
			slow = append(slow, r.waiting...)
			if late > LostSlack {
				lost, r.waiting = append(lost, r.waiting...), nil // those that are patient ask again
			}
		}
	}
	if len(r.sent) > 0 {
		r.poller.keepLooking()
	}
	r.mu.Unlock()
	for _, it := range slow {
		it.askOthers()
	}
	for _, it := range lost {
		it.miss()
	}
}

// Answer says, for each replica that a question names, whether it agrees with the claim. It does not block.
func (pl *Poller) Answer(question []byte, agrees func(base.RangeID, base.ReplicaID, uint64) bool) []byte {
	answer := binary.BigEndian.AppendUint64(make([]byte, 0, revokedBytes+len(question)/itemBytes), pl.peers.Revoked())
	for ; len(question) >= itemBytes; question = question[itemBytes:] {
		var yes byte
		if agrees(base.RangeID(binary.BigEndian.Uint64(question)), base.ReplicaID(binary.BigEndian.Uint64(question[8:])), binary.BigEndian.Uint64(question[16:])) {
			yes = 1
		}
		answer = append(answer, yes)
	}
	return answer
}
