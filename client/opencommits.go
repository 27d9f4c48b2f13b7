package client

import (
	"errors"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/boottime"
)

// commitRepeatLimit is how long the first call repeats a commit. It leaves its caller a minute in which to settle it.
const commitRepeatLimit = base.RepeatWindow - time.Minute

// ErrTooLate is part of the [UnknownOutcomeError] of a commit whose outcome the cluster may have forgotten. No repeat can settle it.
var ErrTooLate = errors.New("a repeat so long after the first send could be applied twice")

// openCommits has the transactions that calls are committing, and those whose outcomes they have left unknown.
// None is forgotten until it is settled, since the next call would then be taken for the first.
type openCommits struct {
	mu   sync.Mutex
	open map[commitID]*openCommit
}

type commitID struct {
	idempotencyKey string
	body           uint64 // a hash
}

// openCommit is what the calls for one transaction know between them.
type openCommit struct {
	calls int // in progress; guarded by the mutex of openCommits
	// shared is the time of day from which another process may have sent it. It is zero if none can have, or if that is not known.
	shared time.Time

	mu      sync.Mutex
	flying  int           // attempts that have not ended
	reached bool          // an attempt that has ended may have given the transaction its outcome
	since   time.Duration // when the first of all those began, on a clock that goes on while this machine is suspended
}

// join makes a commit go on from the other calls for its transaction. leave takes the call's error, and returns the one to report.
func (all *openCommits) join(commit *call, shared time.Time) (leave func(error) error) {
	id := commitID{commit.idempotencyKey, xxhash.Sum64(commit.body)}
	all.mu.Lock()
	defer all.mu.Unlock()
	d := all.open[id]
	if d != nil {
		commit.repeatFor = base.RepeatWindow
	} else {
		d = &openCommit{shared: shared}
		if all.open == nil {
			all.open = map[commitID]*openCommit{}
		}
		all.open[id] = d
	}
	commit.openCommit = d
	d.calls++
	return func(err error) error {
		all.mu.Lock()
		defer all.mu.Unlock()
		d.mu.Lock()
		defer d.mu.Unlock()
		d.calls--
		if d.calls == 0 && (commit.settled || !d.reached) {
			delete(all.open, id)
		} else if !commit.settled && CodeOf(err) != OutcomeUnknown {
			return &UnknownOutcomeError{IdempotencyKey: id.idempotencyKey, Last: err}
		}
		return err
	}
}

// tooLate reports whether the cluster may have forgotten the outcome of an earlier attempt.
func (call *call) tooLate() bool {
	d := call.openCommit
	if d == nil {
		return false
	}
	if !d.shared.IsZero() && time.Since(d.shared).Abs() > base.RepeatWindow { // a time far ahead shows only that some clock is wrong
		return true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return (d.reached || d.flying > 0) && boottime.Now()-d.since > call.repeatFor
}

func (d *openCommit) isReached() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.reached
}

// send notes that an attempt begins.
func (d *openCommit) send() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.flying++
	if d.flying == 1 && !d.reached {
		d.since = boottime.Now()
	}
}

// land notes that an attempt has ended.
func (d *openCommit) land(reached bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.flying, d.reached = d.flying-1, d.reached || reached
}
