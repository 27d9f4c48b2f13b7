// Package mirror is the command sync: it makes a target hold some tables at one instant, with nobody watching.
//
// This package chooses the instant and the tables, looks after the exports, and tries again until its deadline. A [Target] only stores them.
// The process may be killed at any moment, because of the order of its steps:
//
//  1. The memo holds the idempotency key before the exports are asked for, and says that the command is owed before anything is published.
//  2. The target publishes the copy and its ID in one step. Whatever it fetches before that belongs to an instant, and not to an export.
//  3. The exports are ended, and the memo forgets them.
//  4. The command runs, and only after it has succeeded does the memo say so. So it runs at least once for the last copy.
package mirror

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

const (
	firstPause, longestPause = 100 * time.Millisecond, 10 * time.Second
	// mostLostInstants is how often a run begins again at a later instant. A link that is too slow for the lease would never end.
	mostLostInstants = 3
	// An export of up to alwaysComparedBytes is compared with the target's copy on any link, since that costs two round trips and some hundredths of a second.
	// For a larger one the link decides, as it does for pull.
	alwaysComparedBytes = 8 << 20
)

// The ways in which a job fails, beside the cluster's errors and a target's.
var (
	ErrDeadline = errors.New("the deadline has passed")
	ErrTooOld   = errors.New("no snapshot is within --max-age")
	ErrThen     = errors.New("the new copy is in place, and the next sync will run --then again")
)

var errCancelled = base.Expired(base.EndReleased)

// Job describes a sync. Client, Target and Notify are required.
type Job struct {
	Client *client.Client
	Target Target
	// Tables is empty for all that the key may take.
	Tables []string
	// Request has the snapshot and the limits of each export.
	Request        client.ExportRequest
	BytesPerSecond int64
	Deadline       time.Time     // zero for none
	MaxAge         time.Duration // zero for any
	// Keep is how many copies a [Keeper] keeps from now on, with the current one. Zero leaves that as it was.
	Keep int
	// Then, if set, is run on a new copy, while other syncs are still kept out. The deadline does not apply to it.
	Then func(ctx context.Context, env []string) error

	// Notify is told what the user should know even when no one watches.
	Notify func(message string)
	// These are optional, and may be called for several tables at once.
	Progress  func(table string, done, total int64)
	Preparing func(table string, done float64)
	Waiting   func(cause error, wait time.Duration)
}

// Result describes what the target holds after a job. It is also set if only the command has failed.
type Result struct {
	Copy
	// Exports has the IDs of those that the copy was taken from or compared with, in the order of its tables.
	Exports []string `json:"exports,omitempty"`
	// UpToDate says that the run has published nothing.
	UpToDate bool `json:"up_to_date"`
	RanThen  bool `json:"ran_then,omitempty"`
}

// run is one call of [Job.Run].
type run struct {
	Job
	open bool
	held Copy
	memo Memo
	// found is the ID of the copy that the target held when it was first opened.
	found     *string
	delivered []string // the IDs of exports

	gained   atomic.Bool // the present try has received bytes
	patience *client.Patience
	lost     int // instants
	pause    time.Duration
	obstacle error // what it last waited for
	// released has the exports that were deleted in the last try, if any were.
	released []client.Export
}

// Run makes the target hold the job's tables.
func (j Job) Run(ctx context.Context) (result Result, err error) {
	r := &run{Job: j, patience: j.Client.NewPatience()}
	defer func() { err = errors.Join(err, j.Target.Close()) }()
	if err := r.updateInTime(ctx); err != nil {
		return Result{}, err
	}
	result = Result{Copy: r.held, Exports: r.delivered, UpToDate: r.held.ID == *r.found}
	env, err := r.settle(ctx)
	if err != nil {
		return result, err
	}
	result.RanThen, err = r.runThen(ctx, env)
	return result, err
}

func (r *run) updateInTime(ctx context.Context) error {
	if r.Deadline.IsZero() {
		return r.update(ctx)
	}
	timed, cancel := context.WithDeadline(ctx, r.Deadline)
	defer cancel()
	err := r.update(timed)
	switch {
	case err == nil || timed.Err() == nil || ctx.Err() != nil:
		return err
	case errors.Is(err, ErrUnfinished), errors.Is(r.obstacle, ErrUnfinished):
		return fmt.Errorf("%w: %w", ErrDeadline, ErrUnfinished)
	case errors.Is(r.obstacle, ErrTooOld):
		return fmt.Errorf("by the deadline, %w", r.obstacle)
	case r.obstacle != nil:
		err = r.obstacle
	}
	return fmt.Errorf("%w, so the earlier copy stands, and the next run goes on from here: %s", ErrDeadline, err.Error())
}

// update tries until the target holds what it should, or until waiting cannot help.
func (r *run) update(ctx context.Context) error {
	for {
		err := r.try(ctx)
		if err == nil || ctx.Err() != nil {
			return err
		}
		if r.gained.Swap(false) {
			r.pause = 0
		}
		r.pause = min(max(2*r.pause, firstPause), longestPause)
		pause := r.pause
		setback, ok := errors.AsType[setback](err)
		switch {
		case ok:
			err, pause = setback.cause, min(max(setback.wait, firstPause), longestPause)
		case errors.Is(err, ErrUnreachable), errors.Is(err, ErrInUse) && !r.Deadline.IsZero(): // without a deadline, cron's runs would pile up
			r.open = false
		default:
			return err
		}
		if r.Waiting != nil {
			r.Waiting(err, pause)
		}
		if !setback.expected && (r.obstacle == nil || client.CodeOf(r.obstacle) != client.CodeOf(err)) {
			r.Notify(fmt.Sprintf("%v; trying again", err))
		}
		r.obstacle = err
		if wait.For(ctx, pause) != nil {
			return context.Cause(ctx)
		}
	}
}

// setback is the failure of a try that a later one may not have.
type setback struct {
	cause error
	wait  time.Duration
	// expected says that it is part of an ordinary night.
	expected bool
}

func (s setback) Error() string { return s.cause.Error() }

func (r *run) try(ctx context.Context) error {
	if err := r.openTarget(ctx); err != nil {
		return err
	}
	exports, resumed, err := r.choose(ctx)
	if err != nil || exports == nil {
		return err
	}
	r.obstacle = nil
	sums, err := r.deliver(ctx, exports)
	if err != nil {
		return r.afterFailure(ctx, exports, resumed, err)
	}
	r.delivered = r.memo.Exports
	return r.endExports(context.WithoutCancel(ctx), exports, sums) // the copy stands, whatever the time is
}

func (r *run) openTarget(ctx context.Context) error {
	if r.open {
		return nil
	}
	held, memo, err := r.Target.Open(ctx)
	if err != nil {
		return err
	}
	r.held, r.memo, r.open = held, memo, true
	if r.found == nil {
		r.found = new(r.held.ID)
	}
	return nil
}

// deliver makes the target hold the exports, unless it does already.
func (r *run) deliver(ctx context.Context, exports []client.Export) ([]pull.Sums, error) {
	order := &Order{Held: r.held, Exports: exports, Sums: make([]pull.Sums, len(exports))}
	for i, e := range exports {
		order.Jobs = append(order.Jobs, r.jobOf(r.memo.Requests[i]))
		defer order.Jobs[i].Keep(ctx, e)()
	}
	for i, j := range order.Jobs {
		active, err := r.Client.AwaitExport(ctx, exports[i], j.Preparing)
		if err != nil {
			return nil, err
		}
		exports[i] = active
		order.Jobs[i].BaseIfQuicker = active.Bytes > alwaysComparedBytes
	}
	order.Copy = copyOf(r.memo.Key, exports)
	if r.released != nil && haveOneGrant(r.released, exports) {
		return nil, errCancelled
	}
	r.released = nil
	if r.held.sameAs(order.Copy) {
		if intact, err := r.Target.Intact(ctx); intact || err != nil {
			return order.Sums, err
		}
	}
	if order.Copy.SnapshotTS < r.held.SnapshotTS {
		r.Notify(fmt.Sprintf("the target goes back from the instant %s to %s", r.held.SnapshotTS, order.Copy.SnapshotTS))
	}
	taken, err := r.Target.Take(ctx, order)
	if err == nil {
		r.held = taken
	}
	return order.Sums, err
}

func (r *run) jobOf(req client.ExportRequest) pull.Job {
	j := pull.Job{Client: r.Client, Request: req, Container: pull.Plain, BytesPerSecond: r.BytesPerSecond, Notify: r.Notify}
	var begun atomic.Bool // the first report is of what an earlier try has left
	j.Progress = func(done, total int64) {
		if begun.Swap(true) {
			r.gained.Store(true)
		}
		if r.Progress != nil {
			r.Progress(req.Table, done, total)
		}
	}
	if r.Preparing != nil {
		j.Preparing = func(done float64) { r.Preparing(req.Table, done) }
	}
	return j
}

// afterFailure ends the exports if they are of no more use, and decides whether to ask for others.
func (r *run) afterFailure(ctx context.Context, exports []client.Export, resumed bool, cause error) error {
	export, ended := exports[0], client.CodeOf(cause) == client.SnapshotExpired
	if ctx.Err() != nil || !ended && !errors.Is(cause, pull.ErrStartAgain) && !errors.Is(cause, ErrUnfit) {
		return cause
	}
	if err := r.endExports(ctx, nil, nil); err != nil || errors.Is(cause, ErrUnfit) || errors.Is(cause, errCancelled) {
		return errors.Join(cause, err)
	}
	if r.gained.Load() && export.Snapshot != "" {
		r.patience = r.Client.NewPatience()
	}
	var again bool
	switch reason, _ := errors.AsType[*client.Error](cause); {
	case resumed && !r.gained.Load(): // they ended before this try, and a node learned that late
		again = true
	case ended && reason.Reason == base.EndReleased: // only new exports can tell whether the key has changed, or someone meant to stop it
		r.released, again = exports, true
	case ended && r.lives(ctx, export):
		again = r.patience.Allows(cause)
	default:
		r.lost++
		again = r.lost <= mostLostInstants
	}
	if again {
		return setback{cause: cause}
	}
	return cause
}
