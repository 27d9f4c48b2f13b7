package mirror

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

const (
	// lookEvery is how often a run looks for a schedule's next snapshot, if the latest is too old. A partner is not told when that is due.
	lookEvery    = 2 * time.Second
	endingAtOnce = 8
)

// choose returns exports of the instant that the target should hold, which the memo then names. resumed says that an earlier try asked for them.
func (r *run) choose(ctx context.Context) (exports []client.Export, resumed bool, _ error) {
	latest, err := r.latestSnapshot(ctx)
	if err != nil {
		return nil, false, err
	}
	if exports, err = r.resume(ctx, latest); exports != nil || err != nil {
		return exports, true, err
	}
	if err := r.endExports(ctx, nil, nil); err != nil {
		return nil, false, err
	}
	// A run that has found a snapshot too old only looks at the list from then on, since each export would count as a delivery.
	if latest != nil && errors.Is(r.obstacle, ErrTooOld) && r.isTooOld(latest.SnapshotTime) {
		return nil, false, r.tooOld(latest.Name, latest.SnapshotTime)
	}
	exports, err = r.askAfresh(ctx, latest)
	return exports, false, err
}

// latestSnapshot returns the live snapshot that the job's name means, or nil.
func (r *run) latestSnapshot(ctx context.Context) (latest *client.Snapshot, _ error) {
	name := r.Request.Snapshot
	if name == "" {
		return nil, nil
	}
	live, err := r.Client.Snapshots(ctx)
	for _, s := range live {
		if (s.Schedule == name || sameName(s.Name, name)) && (latest == nil || s.SnapshotTS > latest.SnapshotTS) {
			latest = &s
		}
	}
	return latest, err
}

// lives reports whether an export's instant is still the one that the job's name means.
func (r *run) lives(ctx context.Context, e client.Export) bool {
	latest, _ := r.latestSnapshot(ctx) // the next try meets the same error
	return latest != nil && latest.SnapshotTS == e.SnapshotTS
}

// tablesOf returns the tables to take, sorted. Unless they are named, they are all that the key may take of a snapshot, which may be nil.
func (r *run) tablesOf(ctx context.Context, snapshot *client.Snapshot) ([]string, error) {
	names := r.Tables
	switch {
	case len(names) > 0:
	case snapshot != nil:
		names = snapshot.Tables
	default:
		tables, err := r.Client.Tables(ctx)
		if err != nil {
			return nil, err
		}
		for _, t := range tables {
			names = append(names, t.Name)
		}
	}
	if len(names) == 0 {
		return nil, errors.New("there is no table that the key may take")
	}
	return slices.Sorted(slices.Values(names)), nil
}

func (r *run) requestsFor(tables []string) (all []client.ExportRequest) {
	for _, table := range tables {
		req := r.Request
		req.Table, req.Format = table, r.Target.Format()
		all = append(all, req)
	}
	return all
}

// resume returns the exports that the memo names, unless a new request would get anything better.
func (r *run) resume(ctx context.Context, latest *client.Snapshot) ([]client.Export, error) {
	if r.memo.Key == "" || r.memo.Key == r.held.ID {
		return nil, nil
	}
	tables, err := r.tablesOf(ctx, latest)
	wanted := reflect.DeepEqual(r.memo.Requests, r.requestsFor(tables))
	if err != nil || !wanted && r.memo.Exports != nil { // without their IDs, only asking can find the exports to end them
		return nil, err
	}
	exports, err := r.ask(ctx)
	if isRefusal(err) || err == nil && !wanted {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	first := exports[0]
	if r.isTooOld(first.SnapshotTime) || first.SnapshotTS < r.held.SnapshotTS || latest != nil && latest.SnapshotTS != first.SnapshotTS {
		return nil, nil
	}
	return exports, nil
}

// isRefusal reports whether the cluster has answered that there are no such exports.
func isRefusal(err error) bool {
	_, answered := errors.AsType[*client.Error](err)
	code := client.CodeOf(err)
	return answered && code != client.OutcomeUnknown && code != client.Unavailable && code != client.Busy && code != client.Unauthorized
}

// askAfresh makes new exports. It gives the cluster the job's own name for the snapshot, so that one which is due just now is waited for.
func (r *run) askAfresh(ctx context.Context, listed *client.Snapshot) ([]client.Export, error) {
	tables, err := r.tablesOf(ctx, listed)
	if err != nil {
		return nil, err
	}
	exports, err := r.askFor(ctx, tables)
	// A partner cannot see which tables a schedule has until that has a live snapshot. Only a request for one of them is told when that will be.
	for i := 0; len(r.Tables) == 0 && r.Request.Snapshot != "" && listed == nil && i < len(tables) && isRefusal(err) && dueIn(err) == 0; i++ {
		exports, err = r.askFor(ctx, tables[i:i+1])
	}
	if due := dueIn(err); due > 0 {
		return nil, r.notYet(err, due)
	} else if err != nil {
		return nil, err
	}

	first := exports[0]
	if first.Snapshot != "" && r.isTooOld(first.SnapshotTime) {
		return nil, r.decline(ctx, r.tooOld(first.Snapshot, first.SnapshotTime))
	}
	if len(r.Tables) > 0 || first.Snapshot == "" || listed != nil && listed.SnapshotTS == first.SnapshotTS {
		return exports, nil
	}
	// The snapshot was taken after the tables were chosen.
	if listed, err = r.latestSnapshot(ctx); err != nil {
		return nil, err
	} else if listed == nil || !reflect.DeepEqual(r.memo.Requests, r.requestsFor(slices.Sorted(slices.Values(listed.Tables)))) {
		return nil, r.decline(ctx, setback{cause: fmt.Errorf("the snapshot %q has just been taken, with other tables", first.Snapshot)})
	}
	return exports, nil
}

// decline ends the memo's exports, and returns why.
func (r *run) decline(ctx context.Context, why error) error {
	if err := r.endExports(ctx, nil, nil); err != nil {
		return err
	}
	return why
}

// askFor makes exports of some tables. After a refusal, the memo names none.
func (r *run) askFor(ctx context.Context, tables []string) ([]client.Export, error) {
	r.memo.Key, r.memo.Requests, r.memo.Exports = client.NewIdempotencyKey(), r.requestsFor(tables), nil
	exports, err := r.ask(ctx)
	if isRefusal(err) {
		return nil, r.decline(ctx, err)
	}
	return exports, err
}

// ask sends the memo's request, which finds the same exports each time.
func (r *run) ask(ctx context.Context) ([]client.Export, error) {
	if r.Then != nil && r.memo.ThenAfter == nil {
		r.memo.ThenAfter = new(r.held.ID)
	}
	if err := r.Target.Note(ctx, r.memo); err != nil {
		return nil, err
	}
	exports, err := r.Client.StartExports(ctx, r.memo.Key, r.memo.Requests...)
	if err != nil {
		return nil, err
	}
	r.memo.Exports = nil
	for _, e := range exports {
		r.memo.Exports = append(r.memo.Exports, e.ID)
	}
	if i := slices.IndexFunc(exports, func(e client.Export) bool { return e.Reason != "" }); i >= 0 {
		return nil, base.Expired(base.EndReason(exports[i].Reason))
	}
	return exports, r.Target.Note(ctx, r.memo)
}

// endExports ends the exports that the memo names, and forgets them. If the target holds them, they come with their sums.
func (r *run) endExports(ctx context.Context, delivered []client.Export, sums []pull.Sums) error {
	if r.memo.Key == "" {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(endingAtOnce)
	for i, id := range r.memo.Exports {
		export, sum := client.Export{ID: id}, (*pull.Sums)(nil)
		if delivered != nil {
			export, sum = delivered[i], &sums[i]
		} else if r.memo.Key == r.held.ID { // a run was stopped just after it had published them
			sum = new(pull.Sums)
		}
		group.Go(func() error {
			pull.Job{Client: r.Client, Notify: r.Notify}.Release(ctx, export, sum)
			return nil
		})
	}
	_ = group.Wait() // none fails
	r.memo = Memo{ThenAfter: r.memo.ThenAfter}
	return r.Target.Note(ctx, r.memo)
}

func (r *run) isTooOld(instant time.Time) bool {
	return r.MaxAge > 0 && time.Since(instant) > r.MaxAge
}

// tooOld is a setback if a schedule may take a later snapshot before a deadline.
func (r *run) tooOld(name string, instant time.Time) error {
	err := fmt.Errorf("%w: %q is %v old", ErrTooOld, name, time.Since(instant).Round(time.Second))
	if r.Deadline.IsZero() || sameName(name, r.Request.Snapshot) {
		return err
	}
	return setback{err, lookEvery}
}

// notYet is the setback of a snapshot that is due after some time.
func (r *run) notYet(refusal error, due time.Duration) error {
	if r.MaxAge > 0 {
		refusal = fmt.Errorf("%w: %s", ErrTooOld, refusal.Error())
	}
	return setback{refusal, due + time.Second/2} // by then it is usually listed, with its tables
}

// dueIn returns how long it is until a schedule takes the snapshot for want of which a request was refused, or zero.
func dueIn(err error) time.Duration {
	if unknown, ok := errors.AsType[*client.UnknownOutcomeError](err); ok {
		err = unknown.Last
	}
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return time.Duration(refusal.DueInSeconds * float64(time.Second))
	}
	return 0
}

// sameName reports whether two names mean one snapshot. That of a schedule may give its time in any zone.
func sameName(a, b string) bool {
	split := func(name string) (string, int64) {
		schedule, text, _ := strings.Cut(name, "@")
		if at, err := time.Parse(time.RFC3339, text); err == nil {
			return schedule, at.UnixNano()
		}
		return name, 0
	}
	scheduleA, atA := split(a)
	scheduleB, atB := split(b)
	return scheduleA == scheduleB && atA == atB
}
