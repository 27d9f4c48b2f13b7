package client

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// SourceRequest creates a source, or takes it over from its follower.
type SourceRequest struct {
	Name string `json:"name"`
	// Tables are the names that only its follower may use. They need not exist yet. One that is left out becomes an ordinary table, which needs the source to be whole.
	Tables []string `json:"tables"`
	// Adopt lets it take ordinary tables that exist. It then has no position until it has been copied again.
	Adopt bool `json:"adopt,omitempty"`
	// LeaseSeconds is that of the pin which [Follower.Split] takes. The default is 8 hours.
	LeaseSeconds *float64 `json:"lease_s,omitempty"`
}

// FollowerGrant is the answer to a [SourceRequest].
type FollowerGrant struct {
	Follower string `json:"follower"`
	Source   Source `json:"source"`
}

// FollowerStep is the body of a follower's request. Each of [Follower]'s methods is an action.
type FollowerStep struct {
	Follower string       `json:"follower"`
	Step     uint64       `json:"step"`
	Action   string       `json:"action"`             // commit, split, leap, restart, resume, refresh, note, tables, stop or release
	Position *LogPosition `json:"position,omitempty"` // to commit or split
	Text     string       `json:"text,omitempty"`     // the note, or why it stops
	Serial   uint64       `json:"serial,omitempty"`   // of the note or tables, which only a higher one replaces, or of the request to release
	Tables   []string     `json:"tables,omitempty"`
	Adopt    bool         `json:"adopt,omitempty"`
}

// Follower writes a source's tables. [Follower.Source] and [Follower.Refresh] may be called at any time, and the other methods one at a time.
type Follower struct {
	client   *Client
	name, id string

	steps       sync.Mutex // held during a step
	serial      uint64     // of the last step or note
	split       uint64     // the step whose writes are allowed, or zero
	positionErr error      // why the position is not known

	mu       sync.Mutex
	source   Source
	step     uint64 // the last that is known to have been taken
	asked    uint64 // the first request to release that it has seen since it last tried to
	answered uint64 // how many steps have been, so that an overtaken refresh is ignored
}

// snapshotPoll is how often a follower asks again while the cluster has yet to take a snapshot at its position.
const snapshotPoll = 100 * time.Millisecond

// Follow makes the caller a source's follower. Once it has returned, nothing that an earlier follower has sent takes effect.
// It fails with [Deposed] if the source has been released.
func (c *Client) Follow(ctx context.Context, req SourceRequest) (*Follower, error) {
	grant, err := exchange[FollowerGrant](ctx, c, call{method: http.MethodPost, path: "/v1/sources", effect: idempotent, admin: true}, req)
	if err != nil {
		return nil, err
	}
	return &Follower{client: c, name: req.Name, id: grant.Follower, source: grant.Source, asked: grant.Source.ReleaseRequest}, nil
}

// Source returns the source as of the last answer.
func (f *Follower) Source() Source {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.source
}

// Commit applies some operations, if any, and says in the same transaction that the tables are then whole at a position. That ends a split, so wait for its writes first.
//
// It fails with [SnapshotDue] if the position's time is after [Source.Due]. Commit just the transactions up to then, with Due as the time.
// That call returns once the snapshot has been taken. After any other error, call [Follower.Resume].
func (f *Follower) Commit(ctx context.Context, at LogPosition, ops ...Op) error {
	f.steps.Lock()
	defer f.steps.Unlock()
	err := f.whenAllowed(ctx, at.Time, func() error {
		f.serial++
		if len(ops) == 0 {
			return f.take(ctx, FollowerStep{Step: f.serial, Action: "commit", Position: &at})
		}
		_, err := f.client.Commit(context.WithValue(ctx, turnKey{}, turn{base.Turn{Follower: f.id, Step: f.serial}, &at}), ops...)
		if err == nil {
			f.note(f.serial, func(s *Source) { s.LSN, s.Time, s.Reach, s.Split, s.Pinned = at.LSN, at.Time, 0, false, false })
		}
		return err
	})
	if err != nil {
		return err
	}
	f.split = 0
	if due := f.Source().Due; due.IsZero() || due.After(at.Time) {
		return nil
	}
	return f.awaitSnapshot(ctx)
}

// Split says that the tables will not be whole until the next [Follower.Commit], and may get the source's transactions up to a position.
// If they are whole, it first pins them for exports. Call it again before writing anything later. It fails as Commit does.
//
// Calls that are made with the returned context are the follower's until the next Commit, Restart or Resume. They may write to the source's tables
// in parallel, and create, alter, replace and delete them.
func (f *Follower) Split(ctx context.Context, upTo LogPosition) (context.Context, error) {
	return f.splitBy(ctx, "split", upTo, upTo.Time)
}

// Leap is [Follower.Split] for a change within which the tables cannot be whole, such as a new copy of one of them.
// It never fails with [SnapshotDue]: the scheduled times that it passes get no snapshot.
func (f *Follower) Leap(ctx context.Context, upTo LogPosition) (context.Context, error) {
	return f.splitBy(ctx, "leap", upTo, time.Time{})
}

func (f *Follower) splitBy(ctx context.Context, action string, upTo LogPosition, needs time.Time) (context.Context, error) {
	f.steps.Lock()
	defer f.steps.Unlock()
	step := f.split
	if step == 0 {
		f.serial++
		step = f.serial
	}
	err := f.whenAllowed(ctx, needs, func() error { return f.take(ctx, FollowerStep{Step: step, Action: action, Position: &upTo}) })
	return f.writing(ctx, step, err)
}

// Restart is [Follower.Split] for a new copy of all the tables. The source has no position and no new exports until the next Commit, which may give any position.
func (f *Follower) Restart(ctx context.Context) (context.Context, error) {
	f.steps.Lock()
	defer f.steps.Unlock()
	f.serial++
	f.positionErr = f.take(ctx, FollowerStep{Step: f.serial, Action: "restart"})
	return f.writing(ctx, f.serial, f.positionErr)
}

func (f *Follower) writing(ctx context.Context, step uint64, err error) (context.Context, error) {
	if err != nil {
		return nil, err
	}
	f.split = step
	return context.WithValue(ctx, turnKey{}, turn{Turn: base.Turn{Follower: f.id, Step: step}}), nil
}

// Resume keeps the follower's earlier calls from taking effect from now on, and returns where they have left the source.
// It never takes over from another follower, but fails with [Deposed].
func (f *Follower) Resume(ctx context.Context) (Source, error) {
	f.steps.Lock()
	defer f.steps.Unlock()
	f.serial++
	f.split, f.positionErr = 0, f.take(ctx, FollowerStep{Step: f.serial, Action: "resume"})
	return f.Source(), f.positionErr
}

// SetNote replaces [Source.Note], which may have up to 512 KiB. The cluster erases the note whenever it voids the source's position itself.
func (f *Follower) SetNote(ctx context.Context, note string) error {
	err := f.set(ctx, FollowerStep{Action: "note", Text: note})
	if err == nil {
		f.note(0, func(s *Source) { s.Note = note })
	}
	return err
}

// SetTables replaces the source's tables, as in a [SourceRequest].
func (f *Follower) SetTables(ctx context.Context, tables []string, adopt bool) error {
	return f.set(ctx, FollowerStep{Action: "tables", Tables: tables, Adopt: adopt})
}

func (f *Follower) set(ctx context.Context, setting FollowerStep) error {
	f.steps.Lock()
	defer f.steps.Unlock()
	if f.positionErr != nil {
		return f.positionErr
	}
	f.serial++
	setting.Step, _ = f.progress()
	setting.Serial = f.serial
	return f.take(ctx, setting)
}

// Refresh tells the cluster that the follower is running, and returns the source. Call it every second: after ten, the source counts as stopped.
func (f *Follower) Refresh(ctx context.Context) (Source, error) {
	step, before := f.progress()
	source, err := f.ask(ctx, FollowerStep{Step: step, Action: "refresh"})
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil && f.answered == before {
		source.Note = f.source.Note
		f.source = source
	} else if err == nil {
		f.source.Releasing, f.source.ReleaseRequest = source.Releasing, source.ReleaseRequest
	}
	f.asked = cmp.Or(f.asked, f.source.ReleaseRequest)
	return f.source, err
}

// Stop says why the follower is stopping, and ends its right to write.
func (f *Follower) Stop(ctx context.Context, reason string) error {
	_, err := f.ask(ctx, FollowerStep{Action: "stop", Text: reason})
	return err
}

// Release makes the tables ordinary ones, for good. They must be whole, and have all that had committed when the caller saw [Source.Releasing].
// It fails with [ConditionFailed] if that request has lapsed, or another has come. If the source is then releasing, catch up again.
func (f *Follower) Release(ctx context.Context) error {
	f.steps.Lock()
	defer f.steps.Unlock()
	f.mu.Lock()
	step := FollowerStep{Step: f.step, Action: "release", Serial: f.asked}
	f.asked = 0
	f.mu.Unlock()
	return f.take(ctx, step)
}

// whenAllowed takes a step up to a time. If the source has stopped for a schedule, it waits for that snapshot.
func (f *Follower) whenAllowed(ctx context.Context, to time.Time, step func() error) error {
	for f.positionErr == nil {
		err := step()
		if CodeOf(err) != SnapshotDue {
			f.positionErr = err
			return err
		}
		if err := f.awaitSnapshot(ctx); err != nil {
			return err
		}
		if due := f.Source().Due; !due.IsZero() && to.After(due) {
			return err
		}
	}
	return f.positionErr
}

// awaitSnapshot returns once the source is short of its next scheduled time.
func (f *Follower) awaitSnapshot(ctx context.Context) error {
	for {
		step, _ := f.progress()
		if err := f.take(ctx, FollowerStep{Step: step, Action: "refresh"}); err != nil {
			return err
		}
		if s := f.Source(); s.Due.IsZero() || s.Due.After(s.Time) {
			return nil
		}
		if wait.For(ctx, snapshotPoll) != nil {
			return ended(ctx)
		}
	}
}

// take makes a request, and keeps the answer.
func (f *Follower) take(ctx context.Context, step FollowerStep) error {
	source, err := f.ask(ctx, step)
	if err != nil {
		return err
	}
	f.note(step.Step, func(s *Source) {
		if step.Action != "resume" {
			source.Note = s.Note
		}
		*s = source
	})
	return nil
}

func (f *Follower) ask(ctx context.Context, step FollowerStep) (Source, error) {
	step.Follower = f.id
	take := call{method: http.MethodPost, path: sourcePath(f.name) + "/steps", effect: idempotent}
	if step.Action == "refresh" || step.Action == "resume" { // so a follower that has been deposed hears that, whatever became of an earlier attempt
		take.effect = harmless
	}
	return exchange[Source](ctx, f.client, take, step)
}

func (f *Follower) note(step uint64, change func(*Source)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change(&f.source)
	f.step, f.answered, f.asked = max(f.step, step), f.answered+1, cmp.Or(f.asked, f.source.ReleaseRequest)
}

func (f *Follower) progress() (step, answered uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.step, f.answered
}

// turn is what a context carries if its calls are a follower's.
type turn struct {
	base.Turn
	whole *LogPosition
}

type turnKey struct{}

func isFollowers(ctx context.Context) bool { return ctx.Value(turnKey{}) != nil }

func addTurn(ctx context.Context, header http.Header) {
	t, ok := ctx.Value(turnKey{}).(turn)
	if !ok {
		return
	}
	header[base.FollowerHeader] = []string{t.Header()}
	if t.whole != nil {
		header[base.PositionHeader] = []string{t.whole.Header()}
	}
}
