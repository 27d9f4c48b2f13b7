package mirror

// While the command of --then runs, no other sync may touch the target:
//
//   - The command's processes inherit the target's locks, so these last even if sync is killed or the command is left half done.
//   - A lock that has gone with its connection is taken again.
//   - If another sync has got in all the same, this run fails and the command is owed again, since it may have read two copies or undone a later command's work.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	pingEvery = 500 * time.Millisecond
	// leastPatience is how long an outage is waited out after the command, even if the deadline has passed.
	leastPatience = time.Minute
)

var errOvertaken = errors.New("another tidemark sync has changed the target while the command ran")

// runThen runs the command if it is owed.
func (r *run) runThen(ctx context.Context, env []string) (ran bool, _ error) {
	if r.Then == nil || r.memo.ThenAfter == nil {
		return false, nil
	}
	given := r.held.ID
	if *r.memo.ThenAfter == given {
		return false, r.noteThen(ctx, given, true)
	}
	err := r.runGuarded(ctx, append(env, "TIDEMARK_SNAPSHOT="+r.held.Snapshot, "TIDEMARK_SNAPSHOT_TS="+r.held.SnapshotTS.String()))
	if err == nil || ctx.Err() == nil {
		err = errors.Join(err, r.noteThen(ctx, given, err == nil))
	}
	if err != nil {
		return true, fmt.Errorf("%w: %w", ErrThen, err)
	}
	return true, nil
}

// runGuarded takes the locks back only from a command that has succeeded. What that leaves running is meant to, as a server is.
func (r *run) runGuarded(ctx context.Context, env []string) error {
	endLoan, err := r.Target.Lend()
	if err != nil {
		return err
	}
	var guard sync.WaitGroup
	guarding, stop := context.WithCancel(ctx)
	if session, ok := r.Target.(Session); ok {
		guard.Go(func() { r.keepOpen(guarding, session) })
	}
	err = r.Then(ctx, env)
	stop()
	guard.Wait()
	endLoan(err == nil)
	return err
}

// keepOpen opens the target again whenever its connection has ended. Its pings also keep a proxy from taking that for idle.
func (r *run) keepOpen(ctx context.Context, session Session) {
	for wait.For(ctx, pingEvery) == nil {
		r.open = r.open && session.Ping(context.WithoutCancel(ctx)) == nil
		_ = r.openTarget(ctx) // the next round tries again
	}
}

// noteThen records how the command has ended on the copy that it was given, and outlasts an outage to do so. After an interrupt it tries once.
func (r *run) noteThen(ctx context.Context, given string, succeeded bool) error {
	patient := ctx
	if !r.Deadline.IsZero() {
		var cancel context.CancelFunc
		patient, cancel = context.WithTimeout(ctx, max(time.Until(r.Deadline), leastPatience))
		defer cancel()
	}
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := r.tryNoteThen(patient, given, succeeded)
		if !errors.Is(err, ErrUnreachable) && !errors.Is(err, ErrInUse) {
			return err
		}
		r.open = false
		if r.Waiting != nil {
			r.Waiting(err, pause)
		}
		if wait.For(patient, pause) != nil {
			return err
		}
	}
}

func (r *run) tryNoteThen(ctx context.Context, given string, succeeded bool) error {
	if err := r.openTarget(ctx); err != nil {
		return err
	}
	r.memo.ThenAfter = new("") // no copy has that ID
	if succeeded && r.held.ID == given {
		r.memo.ThenAfter = nil
	}
	err := r.Target.Note(context.WithoutCancel(ctx), r.memo)
	if err == nil && r.held.ID != given {
		return errOvertaken
	}
	return err
}
