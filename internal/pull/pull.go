// Package pull turns an export into a local copy that is whole and verified, or absent.
//
// Beside the target FILE it keeps FILE.part (the bytes so far), FILE.part.json (the state) and
// FILE.part.lock. The process may be killed at any moment, because of the order of its steps:
//
//  1. The state holds the idempotency key before the export is asked for.
//  2. Bytes are synced before the state counts them, and the state is synced before the server
//     is told that it may let them go. Bytes that the state does not count are cut off.
//  3. The state holds the finished file's digest before the rename, so that a later run can
//     tell that file from an older one.
//  4. The export is deleted after the rename, and the state after that.
//
// A part is continued only for the same request, and only if the cluster knows its export.
package pull

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
)

// releaseTimeout bounds a DELETE. An export that misses it ends by its idle limit.
const releaseTimeout = 10 * time.Second

// Container is how the export's bytes are stored.
type Container string

// The containers.
const (
	Plain   Container = "plain"
	Zstd    Container = "zstd"
	Parquet Container = "parquet" // made from an NDJSON export
)

// Job describes a pull. Notify and Progress are required.
type Job struct {
	Client         *client.Client
	Request        client.ExportRequest
	Container      Container
	Parallel       int
	BytesPerSecond int64

	// Notify is told what the user should know even when no one watches.
	Notify func(message string)
	// Progress is told how many of the export's bytes have arrived.
	Progress func(done, total int64)

	openFile func(path string, flag int) (file, error) // nil but in tests
}

// Result describes a finished pull. Bytes and Checksum are the export's, whatever the container.
type Result struct {
	ExportID    string           `json:"export_id"`
	Table       string           `json:"table"`
	Format      string           `json:"format"`
	SnapshotTS  client.Timestamp `json:"snapshot_ts,string"`
	Rows        int64            `json:"rows"`
	Bytes       int64            `json:"bytes"`
	Checksum    string           `json:"checksum"`
	ResumedFrom int64            `json:"resumed_from"`
}

func resultOf(e client.Export, resumedFrom int64) Result {
	return Result{e.ID, e.Table, e.Format, e.SnapshotTS, e.Rows, e.Bytes, e.Checksum, resumedFrom}
}

// ToFile pulls into the file at path, going on from wherever an earlier run stopped.
func (j Job) ToFile(ctx context.Context, path string) (Result, error) {
	r := &run{Job: j, paths: pathsFor(path)}
	unlock, err := lock(r.paths)
	if err != nil {
		return Result{}, err
	}
	defer unlock()

	result, err := r.resume(ctx)
	if why, ok := errors.AsType[unusable](err); ok {
		j.Notify(fmt.Sprintf("%s; starting a new export from byte 0", why))
		r.release(ctx, r.state.Export)
		result, err = r.begin(ctx)
	}
	if client.CodeOf(err) == client.SnapshotExpired {
		r.state = state{Expired: true}
		err = errors.Join(err, r.save(), r.paths.removeData())
	}
	return result, err
}

// unusable says why what an earlier run left cannot be continued.
type unusable string

func (u unusable) Error() string { return string(u) }

// run is one call of [Job.ToFile].
type run struct {
	Job
	paths paths
	state state
}

// resume goes on with what an earlier run left, if it left anything.
func (r *run) resume(ctx context.Context) (Result, error) {
	var err error
	switch r.state, err = loadState(r.paths.state); {
	case errors.Is(err, fs.ErrNotExist):
		return r.begin(ctx)
	case err != nil:
		return Result{}, err
	case r.state.Expired:
		return Result{}, unusable("the last run's snapshot expired")
	case !r.state.serves(r.Request, r.Container):
		return Result{}, unusable("the unfinished download is of another table, format or snapshot")
	case r.state.Export == nil:
		if err := r.create(ctx); err != nil {
			return Result{}, err
		}
		return r.complete(ctx)
	}

	saved := *r.state.Export
	current, err := r.Client.Export(ctx, saved.ID)
	if client.CodeOf(err) == client.ExportNotFound || (err == nil && current.SnapshotTS != saved.SnapshotTS) {
		r.state.Export = nil // not ours to release
		return Result{}, unusable("the unfinished download is from another cluster or key")
	} else if err != nil {
		return Result{}, err
	}

	// A run that had every byte needs no live export. But once the lease is over, its instant
	// is too old to pass for the answer to this run.
	recent := current.State == "active" || time.Now().Before(saved.ExpiresAt)
	delivered := false
	if r.state.Finished != nil {
		if delivered, err = r.state.Finished.matches(ctx, r.paths.target); err != nil {
			return Result{}, err
		}
	}
	if delivered {
		if !recent {
			return Result{}, unusable("the last run's copy is from a snapshot that has expired")
		}
		return resultOf(saved, saved.Bytes), r.finish(ctx)
	}
	if current.State != "active" && (!recent || r.state.Mark.Offset < saved.Bytes) {
		return Result{}, base.Expired(base.EndReason(current.Reason))
	}
	if len(current.URLs) > 0 {
		r.state.Export.URLs = current.URLs
	}
	return r.complete(ctx)
}

// begin starts from nothing.
func (r *run) begin(ctx context.Context) (Result, error) {
	r.state = state{Request: r.Request, Container: r.Container, IdempotencyKey: client.NewIdempotencyKey()}
	if err := errors.Join(r.save(), r.paths.removeData()); err != nil {
		return Result{}, err
	}
	if err := r.create(ctx); err != nil {
		if r.state.Export == nil && client.CodeOf(err) != client.OutcomeUnknown {
			err = errors.Join(err, os.Remove(r.paths.state)) // no export exists, so leave nothing behind
		}
		return Result{}, err
	}
	return r.complete(ctx)
}

func (r *run) create(ctx context.Context) error {
	export, err := r.Client.CreateExportWithKey(ctx, r.state.IdempotencyKey, r.state.Request)
	if err != nil {
		return err
	}
	if export.State != "active" { // a repeat finds the export as it is now
		return base.Expired(base.EndReason(export.Reason))
	}
	r.state.Export = &export
	return r.save()
}

// complete downloads what is missing and puts the file in place.
func (r *run) complete(ctx context.Context) (Result, error) {
	export := *r.state.Export
	result := resultOf(export, r.state.Mark.Offset)
	if err := r.download(ctx); err != nil {
		return Result{}, err
	}
	source, finished := r.paths.part, r.state.Mark.File
	if r.Container == Parquet {
		var err error
		if finished, err = r.convert(ctx); err != nil {
			return Result{}, err
		}
		source = r.paths.converted
	}
	r.state.Finished = &finished
	if err := r.save(); err != nil {
		return Result{}, err
	}
	if err := renameDurably(source, r.paths.target); err != nil {
		return Result{}, err
	}
	return result, r.finish(ctx)
}

func (r *run) finish(ctx context.Context) error {
	r.release(ctx, r.state.Export)
	return errors.Join(r.paths.removeData(), os.Remove(r.paths.state))
}

// release deletes an export, if there is one, even after an interrupt.
// Failing to costs the cluster some storage for a while, and the copy nothing.
func (j Job) release(ctx context.Context, export *client.Export) {
	if export == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	err := j.Client.DeleteExport(ctx, export.ID)
	if err != nil && client.CodeOf(err) != client.ExportNotFound {
		j.Notify(fmt.Sprintf("export %s could not be deleted, and will end when idle: %v", export.ID, err))
	}
}
