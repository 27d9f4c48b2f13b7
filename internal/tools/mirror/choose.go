package mirror

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/tools/pull"
)

const endingAtOnce = 8

// choose returns exports of the instant that the target should hold, which the memo then names. resumed says that an earlier try asked for them.
// It returns none if the target holds that instant, and the cluster no longer does.
func (r *run) choose(ctx context.Context) (exports []client.Export, resumed bool, _ error) {
	offer, err := r.look(ctx)
	if err != nil {
		return nil, false, err
	}
	tables, err := r.tablesOf(ctx, offer)
	if err != nil {
		return nil, false, err
	}
	if err := r.rememberKeep(ctx, tables); err != nil {
		return nil, false, err
	}
	if exports, err = r.resume(ctx, offer, tables); exports != nil || err != nil {
		return exports, true, err
	}
	if err := r.endExports(ctx, nil, nil); err != nil {
		return nil, false, err
	} else if r.memo.Key != "" { // they would hold their instant, and count against the key's limit
		return nil, false, setback{cause: errors.New("the last exports could not be ended"), wait: time.Second}
	}
	if live := offer.snapshot; live != nil && r.isTooOld(live.SnapshotTime) {
		return nil, false, r.tooOld(offer, live.Name, live.SnapshotTime)
	}
	exports, err = r.askAfresh(ctx, tables)
	switch {
	case isRefusal(err):
		err = r.withoutSnapshot(ctx, offer, tables, err)
	case err != nil || !r.isTooOld(exports[0].SnapshotTime):
	case exports[0].Snapshot != "":
		return nil, false, r.decline(ctx, r.tooOld(offer, exports[0].Snapshot, exports[0].SnapshotTime))
	case exports[0].Source != nil: // its follower is behind
		return nil, false, r.decline(ctx, r.tooOld(offer, exports[0].Source.Name, exports[0].SnapshotTime))
	}
	return exports, false, err
}

// tablesOf returns the tables to take, sorted. Unless they are named, they are all that the key may take of what is offered.
func (r *run) tablesOf(ctx context.Context, o offer) ([]string, error) {
	names := r.Tables
	switch {
	case len(names) > 0:
	case o.snapshot != nil:
		names = o.snapshot.Tables
	case o.schedule != nil:
		names = o.schedule.Tables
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
func (r *run) resume(ctx context.Context, o offer, tables []string) ([]client.Export, error) {
	wanted := reflect.DeepEqual(r.memo.Requests, r.requestsFor(tables))
	if r.memo.Key == "" || r.isDelivered() || !wanted && r.memo.Exports != nil { // without their IDs, only asking can find the exports to end them
		return nil, nil
	}
	exports, err := r.ask(ctx)
	if isRefusal(err) || err == nil && !wanted {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	first := exports[0]
	if r.isTooOld(first.SnapshotTime) || first.SnapshotTS < r.held.SnapshotTS || o.hasMovedOn(first) {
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

// decline ends the memo's exports, and returns why.
func (r *run) decline(ctx context.Context, why error) error {
	if err := r.endExports(ctx, nil, nil); err != nil {
		return err
	}
	return why
}

// askAfresh gives the cluster the job's own name for the snapshot, so that one which is due just now is waited for. After a refusal, the memo names no exports.
func (r *run) askAfresh(ctx context.Context, tables []string) ([]client.Export, error) {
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
	// An attempt whose answer was lost may have made exports. But a repeat would have found those, so the last refusal holds.
	if unknown, ok := errors.AsType[*client.UnknownOutcomeError](err); ok {
		err = unknown.Last
	}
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

// isDelivered reports whether the target holds what the memo's exports have. A run may have been stopped just after it had published them.
func (r *run) isDelivered() bool { return r.memo.Delivered || r.memo.Key == r.held.ID }

// endExports ends the exports that the memo names, and forgets them. If the target holds them, they come with their sums.
// It does not wait out an outage: the memo then still names them.
func (r *run) endExports(ctx context.Context, delivered []client.Export, sums []pull.Sums) error {
	if r.memo.Key == "" {
		return nil
	}
	var group errgroup.Group
	var failed atomic.Bool
	group.SetLimit(endingAtOnce)
	for i, id := range r.memo.Exports {
		export, sum := client.Export{ID: id}, (*pull.Sums)(nil)
		if delivered != nil {
			export, sum = delivered[i], &sums[i]
		} else if r.isDelivered() {
			sum = new(pull.Sums)
		}
		group.Go(func() error {
			if failed.Load() {
				return nil
			}
			if err := (pull.Job{Client: r.Client}).Release(ctx, export, sum); err != nil && !isRefusal(err) {
				failed.Store(true)
			}
			return nil
		})
	}
	_ = group.Wait() // none fails
	if failed.Load() {
		r.memo.Delivered = r.isDelivered() || delivered != nil
	} else {
		r.memo = Memo{ThenAfter: r.memo.ThenAfter, Keep: r.memo.Keep}
	}
	return r.Target.Note(ctx, r.memo)
}
