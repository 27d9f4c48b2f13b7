package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// leastRenewals is how many new exports in a row a download tries, although none brings a byte.
	leastRenewals = 3
	// abandonTimeout bounds the deletion of an export that only this package knows of. One that misses it ends by its idle limit.
	abandonTimeout = 10 * time.Second
	// answerGrace is how long a cancelled renewal waits to hear which export it must delete.
	answerGrace = 5 * time.Second
	// anyDelay is the longest that a request may allow a snapshot to be late.
	anyDelay = 10 * 365 * 24 * time.Hour
)

var errOtherBytes = errors.New("its bytes would differ")

// A Renewal returns an active export with the same bytes as one that has ended for some cause. That export is then its maker's to end.
type Renewal func(ctx context.Context, ended Export, cause error) (Export, error)

// NoRenewal is the [Renewal] of a download that is to end with its export.
func NoRenewal(_ context.Context, _ Export, cause error) (Export, error) { return Export{}, cause }

// Renewable reports whether a download that failed with err should go on under a new export, if the instant still lives.
// That needs a named snapshot. An export that was deleted is not renewed, since someone meant to stop it.
func (e Export) Renewable(err error) bool {
	ended, ok := errors.AsType[*Error](err)
	return ok && ended.Code == SnapshotExpired && ended.Reason != base.EndReleased && e.Snapshot != ""
}

// Patience decides how often a download is renewed without progress.
type Patience struct {
	retryFor  time.Duration
	fruitless int
	since     time.Time
}

// NewPatience returns that of a download which has just begun, or has just made progress.
func (c *Client) NewPatience() *Patience { return &Patience{retryFor: c.retryFor, since: time.Now()} }

// Allows counts an export that has ended with err, and reports whether to ask for another. Running out of time may be an outage's doing,
// so that is borne for [Config.RetryFor]. Any other end may come again at once, and gets only a few tries.
func (p *Patience) Allows(err error) bool {
	p.fruitless++
	ended, ok := errors.AsType[*Error](err)
	ranOut := ok && (ended.Reason == base.EndLease || ended.Reason == base.EndIdle)
	return p.fruitless <= leastRenewals || ranOut && time.Since(p.since) < p.retryFor
}

// SameBytes reports whether two exports, both described while they were active, show by themselves that they are one file. A snapshot's name can be used again,
// and a key's grant can change, so the same request does not prove that. Nor does the same checksum, which two slices of regular rows often have.
// [Client.Continues] can prove it of more.
func (e Export) SameBytes(other Export) bool {
	return e.SliceID != "" && e.SliceID == other.SliceID && e.resembles(other)
}

// resembles reports whether two exports have the same instant, form and totals.
func (e Export) resembles(other Export) bool {
	file := func(e Export) []any {
		return []any{e.Table, e.Format, e.Encoder, e.SnapshotTS, e.SinceTS, e.Rows, e.Bytes, e.Parts, e.Checksum, e.Schema}
	}
	return reflect.DeepEqual(file(e), file(other))
}

// sameConditions compares them as JSON, whose escapes may have changed in an export that was stored.
func sameConditions(a, b []Condition) bool {
	x, errX := json.Marshal(a)
	y, errY := json.Marshal(b)
	return errX == nil && errY == nil && bytes.Equal(x, y)
}

// Continues reports whether an export that the client has made is the same file as an earlier one. Both were described while they were active.
// It is if they have [Export.SameBytes], or if one key has asked for the same rows and columns, and has not changed in between.
// The latter needs no SliceID, which changes with the cluster's secret, and which nodes up to release 0.6 leave out.
func (c *Client) Continues(ctx context.Context, earlier, next Export) (bool, error) {
	if earlier.SameBytes(next) {
		return true, nil
	}
	if !earlier.resembles(next) || earlier.Owner != next.Owner || earlier.KeyRevision != next.KeyRevision || !sameConditions(earlier.Where, next.Where) {
		return false, nil
	}
	// A key that was deleted and made again may have the same name and revision. But only a partner has a grant, and it sees no other key's exports.
	_, err := c.Export(ctx, earlier.ID)
	if CodeOf(err) == ExportNotFound {
		return false, nil
	}
	return err == nil, err
}

// RenewalOf returns the [Renewal] for the exports of a request. It asks for the same snapshot, even if the request names a schedule that has moved on.
// If that has gone, or gives other bytes now, it fails with the cause for which the export ended.
func (c *Client) RenewalOf(req ExportRequest) Renewal { return c.renewalOfAny(req) }

// renewalOfAny tries each request in turn, for as long as they give other bytes.
func (c *Client) renewalOfAny(reqs ...ExportRequest) Renewal {
	return func(ctx context.Context, ended Export, cause error) (next Export, err error) {
		for _, req := range reqs {
			next, err = c.successor(ctx, ended, req)
			if err == nil {
				return next, nil
			}
			c.abandon(ctx, next)
			if !errors.Is(err, errOtherBytes) {
				break
			}
		}
		if ctx.Err() != nil {
			return Export{}, err
		}
		return Export{}, fmt.Errorf("%w, and no new export can take its place: %s", cause, err.Error())
	}
}

// successor makes an active export with the same bytes as one that has ended. With an error it may return one that must be deleted.
func (c *Client) successor(ctx context.Context, ended Export, req ExportRequest) (Export, error) {
	req.Snapshot, req.Since, req.Wait = ended.Snapshot, ended.Since, 0
	next, err := c.createOwnExport(ctx, req)
	if CodeOf(err) == SnapshotLate { // the first export accepted that
		req.MaxLateSeconds = new(anyDelay.Seconds())
		next, err = c.createOwnExport(ctx, req)
	}
	if err != nil {
		return next, err
	}
	if next.State != "active" {
		return next, base.Expired(base.EndReason(next.Reason))
	}
	continues, err := c.Continues(ctx, ended, next)
	if err == nil && !continues {
		err = errOtherBytes
	}
	return next, err
}

// createOwnExport is [Client.CreateExport] for an export that no caller could find and delete. So it waits a little for the id even once ctx has ended.
func (c *Client) createOwnExport(ctx context.Context, req ExportRequest) (Export, error) {
	if ctx.Err() != nil {
		return Export{}, context.Cause(ctx)
	}
	patient, cancel := wait.Outlasting(ctx, answerGrace)
	defer cancel()
	export, err := c.StartExport(patient, NewIdempotencyKey(), req)
	if ctx.Err() != nil {
		return export, context.Cause(ctx)
	} else if err != nil {
		return export, err
	}
	return c.AwaitExport(ctx, export, nil)
}

// requests returns those that may have made the export, with the default limits. Its SliceID can depend on whether its columns were named, which it does not show.
func (e Export) requests() []ExportRequest {
	plain := ExportRequest{Table: e.Table, Format: e.Format, Where: e.Where}
	if e.Schema == nil {
		return []ExportRequest{plain}
	}
	named := plain
	for _, column := range e.Schema.Columns {
		named.Columns = append(named.Columns, column.Name)
	}
	return []ExportRequest{named, plain}
}

func (c *Client) abandon(ctx context.Context, e Export) {
	if e.ID != "" {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abandonTimeout)
		defer cancel()
		_ = c.DeleteExport(ctx, e.ID) // see abandonTimeout
	}
}

// leg is the part of a download that one export serves.
type leg struct {
	export Export // as it was last seen
	gained bool
	err    error
}

// renewing calls download with an export, and then with each that takes the last one's place. Without a renewal, it makes and deletes those itself.
func (c *Client) renewing(ctx context.Context, export Export, renew Renewal, download func(Export) leg) error {
	var own Export
	defer func() { c.abandon(ctx, own) }()
	for patience := c.NewPatience(); ; {
		last := download(export)
		if last.gained {
			patience = c.NewPatience()
		}
		if callers, ok := errors.AsType[takeError](last.err); ok {
			return callers.error
		} else if !last.export.Renewable(last.err) || !patience.Allows(last.err) {
			return last.err
		}
		var err error
		if renew != nil {
			export, err = renew(ctx, last.export, last.err)
		} else {
			c.abandon(ctx, own)
			own, err = c.renewalOfAny(last.export.requests()...)(ctx, last.export, last.err)
			export = own
		}
		if err != nil {
			return err
		}
	}
}
