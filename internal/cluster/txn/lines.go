package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

const (
	// maxLine is how many transactions on one node may wait for one key. More are refused.
	maxLine = 256
	// turnTime is a low guess at how long each one ahead will take.
	turnTime     = time.Millisecond
	longestPause = 50 * time.Millisecond
	// The front of a line may wait frontGrace longer than the rest, because its claims have begun to empty its keys.
	// It always gets frontRounds of its own rounds, or one whose rounds are slow could never outlast a stream of sharers.
	frontGrace  = time.Second
	frontRounds = 5
)

// lines queues a node's transactions by the key that they were refused, oldest first.
// Each try costs an entry in that range's log, so if all of them kept trying, the
// refusals would crowd out the commits. Only those at the front try.
type lines struct {
	mu    sync.Mutex
	byKey map[base.Key][]*place
}

type place struct {
	ranges.LockConflict
	age ranges.Age
}

// join adds a place to its key's line, unless that is full.
func (l *lines) join(p *place) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	line := l.byKey[p.Key]
	if len(line) >= maxLine {
		return false
	}
	if l.byKey == nil {
		l.byKey = map[base.Key][]*place{}
	}
	i, _ := slices.BinarySearchFunc(line, p, func(a, b *place) int { return cmp.Compare(a.age, b.age) })
	l.byKey[p.Key] = slices.Insert(line, i, p)
	return true
}

func (l *lines) leave(p *place) {
	l.mu.Lock()
	defer l.mu.Unlock()
	line := slices.DeleteFunc(l.byKey[p.Key], func(o *place) bool { return o == p })
	l.byKey[p.Key] = line
	if len(line) == 0 {
		delete(l.byKey, p.Key)
	}
}

// ahead counts the older transactions in a line that cannot share the key with p.
func (l *lines) ahead(p *place) (count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, o := range l.byKey[p.Key] {
		if o == p {
			break
		}
		if !o.Mode.SharesWith(p.Mode) {
			count++
		}
	}
	return count
}

// awaitTurn pauses before another attempt, and reports whether there should be one.
func (t *transaction) awaitTurn(ctx context.Context, pause time.Duration) bool {
	if t.troubled != "" && t.troubled != t.lockConflict.Key { // it waits for a range, and must not keep others from a key that may be free
		t.leaveLine()
	} else if t.lockConflict.Key != "" && (t.place == nil || t.place.LockConflict != t.lockConflict) {
		t.leaveLine()
		p := &place{t.lockConflict, t.age}
		if !t.lines.join(p) {
			t.obstacle = errCrowded
			return false
		}
		t.place = p
	}
	t.lockConflict = ranges.LockConflict{}
	for t.cluster.Sleep(ctx, pause) == nil && (t.wanted == nil || t.wanted()) {
		ahead := 0
		if t.place != nil {
			ahead = t.lines.ahead(t.place)
		}
		if errors.Is(t.obstacle, errContended) && t.hasWaitedEnough(ahead == 0) {
			t.obstacle = errCrowded
			return false
		}
		if ahead == 0 {
			return true
		}
		pause = min(time.Duration(ahead)*turnTime, longestPause)
	}
	return false
}

// hasWaitedEnough reports whether to stop waiting for other transactions' locks. One in doubt goes on, since it could not be told
// that nothing was written.
func (t *transaction) hasWaitedEnough(atFront bool) bool {
	limit := t.lockWait
	if atFront {
		limit = max(limit+frontGrace, frontRounds*t.round)
	}
	return t.lockWait > 0 && !t.ambiguous && t.cluster.Now().Sub(t.began) > limit
}

func (t *transaction) leaveLine() {
	if t.place != nil {
		t.lines.leave(t.place)
		t.place = nil
	}
}
