package client

import (
	"context"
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

// SameBytes reports whether two exports, both described while they were active, are one file. A snapshot's name can be used again,
// and a key's grant can change, so the same request does not prove that. Nor does the same checksum, which two slices of regular rows often have.
func (e Export) SameBytes(other Export) bool {
	file := func(e Export) []any {
		return []any{e.Table, e.Format, e.Encoder, e.SnapshotTS, e.SinceTS, e.SliceID, e.Rows, e.Bytes, e.Parts, e.Checksum, e.Schema}
	}
	return e.SliceID != "" && reflect.DeepEqual(file(e), file(other))
}

// RenewalOf returns the [Renewal] for the exports of a request. It asks for the same snapshot, even if the request names a schedule that has moved on.
// If that has gone, or gives other bytes now, it fails with the cause for which the export ended.
func (c *Client) RenewalOf(req ExportRequest) Renewal {
	return func(ctx context.Context, ended Export, cause error) (Export, error) {
		req.Snapshot, req.Since, req.Wait = ended.Snapshot, ended.Since, 0
		next, err := c.createOwnExport(ctx, req)
		if CodeOf(err) == SnapshotLate { // the first export accepted that
			req.MaxLateSeconds = new(anyDelay.Seconds())
			next, err = c.createOwnExport(ctx, req)
		}
		if err == nil && next.State != "active" {
			err = base.Expired(base.EndReason(next.Reason))
		} else if err == nil && !ended.SameBytes(next) {
			err = errors.New("its bytes would differ")
		}
		if err == nil {
			return next, nil
		}
		c.abandon(ctx, next)
		if ctx.Err() != nil {
			return Export{}, err
		}
		return Export{}, fmt.Errorf("%w, and no new export can take its place: %s", cause, err.Error())
	}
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

// request returns a request for the export's bytes, with the default limits.
func (e Export) request() ExportRequest {
	req := ExportRequest{Table: e.Table, Format: e.Format, Where: e.Where}
	if e.Schema != nil {
		for _, column := range e.Schema.Columns {
			req.Columns = append(req.Columns, column.Name)
		}
	}
	return req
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
			own, err = c.RenewalOf(last.export.request())(ctx, last.export, last.err)
			export = own
		}
		if err != nil {
			return err
		}
	}
}
