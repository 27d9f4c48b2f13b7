package client

import (
	"errors"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrytide/tidemark/internal/system/boottime"
)

const (
	// settleLimit is how long after a commit's first copy the cluster is sure to recognise another.
	settleLimit = 10 * time.Minute
	// commitRepeatLimit is how long the first call repeats a commit. It leaves its caller a minute in which to settle it.
	commitRepeatLimit = settleLimit - time.Minute
	// A commit whose outcome is unknown is remembered for doubtLifetime, unless there are doubtsKept later ones.
	doubtLifetime, doubtsKept = time.Hour, 100_000
)

var errTooLate = errors.New("a repeat so long after the first copy could be applied twice")

// tooLate reports whether the cluster may have forgotten the outcome of an earlier attempt.
func (call *call) tooLate() bool {
	return call.doubted && call.repeatFor > 0 && boottime.Now()-call.firstAt > call.repeatFor
}

// doubts remembers when each commit whose outcome is unknown was first sent. A call
// that is made to settle it would otherwise count its time for repeats from its own start.
type doubts struct {
	mu           sync.Mutex
	newer, older map[string]doubt // by idempotency key
}

type doubt struct {
	body    uint64 // a hash
	firstAt time.Duration
}

// recall makes a commit go on from an earlier call for the same transaction, if one was left in doubt.
func (d *doubts) recall(commit *call) {
	d.mu.Lock()
	earlier, ok := d.newer[commit.idempotencyKey]
	if !ok {
		earlier, ok = d.older[commit.idempotencyKey]
	}
	d.mu.Unlock()
	if ok && boottime.Now()-earlier.firstAt < doubtLifetime && earlier.body == xxhash.Sum64(commit.body) {
		commit.doubted, commit.firstAt, commit.repeatFor = true, earlier.firstAt, settleLimit
	}
}

// note records how a commit has ended.
func (d *doubts) note(commit *call, err error) {
	if !commit.doubted {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.newer, commit.idempotencyKey)
	delete(d.older, commit.idempotencyKey)
	if code := CodeOf(err); err == nil || code == ConditionFailed || code == Overflow {
		return
	}
	if d.newer == nil || len(d.newer) == doubtsKept {
		d.newer, d.older = map[string]doubt{}, d.newer
	}
	d.newer[commit.idempotencyKey] = doubt{xxhash.Sum64(commit.body), commit.firstAt}
}
