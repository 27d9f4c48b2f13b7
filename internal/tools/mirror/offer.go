package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/client"
)

// offer is what the job's name for a snapshot means now. It is the zero value for the present.
type offer struct {
	// name is the snapshot's own. It is empty if a schedule has yet to take its first.
	name     string
	snapshot *client.Snapshot // nil unless it is live
	schedule *client.Schedule // nil unless the name is a schedule's, or that of a schedule's snapshot which is not live
	moves    bool             // the name is the schedule's own
}

func (r *run) look(ctx context.Context) (offer, error) {
	o := offer{name: r.Request.Snapshot}
	if o.name == "" {
		return o, nil
	}
	live, err := r.Client.Snapshots(ctx)
	find := func() {
		if i := slices.IndexFunc(live, func(s client.Snapshot) bool { return sameName(s.Name, o.name) }); i >= 0 {
			o.snapshot = &live[i]
		}
	}
	find()
	if err != nil || o.snapshot != nil {
		return o, err
	}
	name, _ := splitName(o.name)
	schedule, err := r.Client.Schedule(ctx, name)
	if isRefusal(err) { // the request for exports will say what is wrong, unless only the node's release is too old to describe a schedule
		for i, s := range live {
			if s.Schedule == o.name && (o.snapshot == nil || s.SnapshotTS > o.snapshot.SnapshotTS) {
				o.snapshot = &live[i]
			}
		}
		return o, nil
	}
	o.schedule, o.moves = &schedule, name == o.name
	if o.moves {
		o.name = schedule.LastSnapshot
		find()
	}
	return o, err
}

// hasMovedOn reports whether the name means another instant than an export's. An export outlasts the deletion of its snapshot.
func (o offer) hasMovedOn(e client.Export) bool {
	return o.snapshot != nil && o.snapshot.SnapshotTS != e.SnapshotTS || o.moves && o.name != e.Snapshot
}

// lives reports whether an export's instant is still the one that the job's name means.
func (r *run) lives(ctx context.Context, e client.Export) bool {
	o, _ := r.look(ctx) // the next try meets the same error
	return o.snapshot != nil && !o.hasMovedOn(e)
}

// isDue reports whether the name will come to mean a snapshot that is worth waiting for. That is one whose time is before the deadline,
// or else, without a deadline, nearer than the last one's.
func (o offer) isDue(now, deadline time.Time) bool {
	switch _, last := splitName(o.name); {
	case !o.moves:
		return false
	case !deadline.IsZero():
		return o.schedule.NextAt.Before(deadline)
	default:
		return o.name == "" || o.schedule.NextAt.Sub(now) < now.Sub(last)
	}
}

func (r *run) isTooOld(instant time.Time) bool {
	return r.MaxAge > 0 && time.Since(instant) > r.MaxAge
}

func (r *run) tooOld(o offer, name string, instant time.Time) error {
	err := fmt.Errorf("%w: %q is %v old", ErrTooOld, name, time.Since(instant).Round(time.Second))
	if o.isDue(time.Now(), r.Deadline) {
		return setback{cause: err, wait: max(time.Until(o.schedule.NextAt), time.Second), expected: true}
	}
	return err
}

// withoutSnapshot decides what follows from a refusal of exports. It returns nil if the target holds the snapshot that is meant, which has ended.
func (r *run) withoutSnapshot(ctx context.Context, o offer, tables []string, refusal error) error {
	if code := client.CodeOf(refusal); code != client.SnapshotExpired && code != client.SnapshotNotFound {
		return refusal
	}
	comesIn, due := dueIn(refusal), o.isDue(time.Now(), r.Deadline)
	// Only the name of a schedule's snapshot is never used again.
	if o.schedule != nil && !due && o.name != "" && sameName(o.name, r.held.Snapshot) && !r.isTooOld(r.held.SnapshotTime) &&
		slices.EqualFunc(r.held.Tables, tables, func(t Table, name string) bool { return t.Table == name }) {
		if intact, err := r.Target.Intact(ctx); intact || err != nil {
			return err
		}
	}
	if r.MaxAge > 0 && (o.schedule != nil || client.CodeOf(refusal) == client.SnapshotExpired) {
		refusal = fmt.Errorf("%w: %s", ErrTooOld, refusal.Error())
	}
	// Somebody may yet mend a schedule that would miss the deadline, but an age that cannot be met is best known at once.
	if comesIn > 0 && (due || !o.moves || !r.Deadline.IsZero() && r.MaxAge == 0) {
		return setback{cause: refusal, wait: comesIn, expected: true}
	}
	return refusal
}

// dueIn returns how long it is until a schedule takes the snapshot for want of which a request was refused, or zero.
func dueIn(err error) time.Duration {
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return time.Duration(refusal.DueInSeconds * float64(time.Second))
	}
	return 0
}

// splitName returns the schedule and the time in the name of a schedule's snapshot, or else the name itself.
func splitName(name string) (string, time.Time) {
	schedule, text, _ := strings.Cut(name, "@")
	if at, err := time.Parse(time.RFC3339, text); err == nil {
		return schedule, at
	}
	return name, time.Time{}
}

// sameName reports whether two names mean one snapshot. That of a schedule may give its time in any zone.
func sameName(a, b string) bool {
	scheduleA, atA := splitName(a)
	scheduleB, atB := splitName(b)
	return scheduleA == scheduleB && atA.Equal(atB)
}
