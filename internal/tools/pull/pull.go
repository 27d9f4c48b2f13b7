// Package pull turns an export into a local copy that is whole and verified, or absent.
//
// Beside the target FILE it keeps FILE.part (the bytes so far), FILE.part.json (the state), and FILE.part.lock
// and FILE.part.owner (see claim.go). The process may be killed at any moment, because of the order of its steps:
//
//  1. The state holds the idempotency key before the export is asked for.
//  2. Bytes are synced before the state counts them, and the state is synced before the server
//     is told that it may let them go. Bytes that the state does not count are written again.
//  3. The state holds the finished file's fingerprint before the rename, so that a later run can
//     tell that file from an older one. publish.go has the steps around the rename.
//  4. The export is deleted after the rename, and the state after that.
//
// A part is continued only for the same request, under its own export or another that is the same file: see renewal.go.
package pull

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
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
	Parquet Container = "parquet-groups" // made from an NDJSON export
	Parts   Container = "parquet-parts"  // those of a Parquet export, only for [ToFolder]
)

// Job describes a pull. Notify and Progress are required.
type Job struct {
	Client         *client.Client
	Request        client.ExportRequest
	Container      Container
	Parallel       int
	BytesPerSecond int64
	// Base, if set, is the path of an earlier copy, as [OpenBase] takes it. Cells that it has are not fetched.
	Base string
	// BaseIfQuicker says that nobody asked for Base. It is then used as [client.DownloadOptions.BaseIfQuicker] says, and never mentioned.
	BaseIfQuicker bool
	// Changes, if set, has [Job.ToFile] also write the changes from Base to the copy.
	Changes *ChangesFile
	// Shard confines a pull of [Parts] to some of them.
	Shard client.Shard
	// OwnFolder says that the other shards go elsewhere, so that the folder is to show this one's parts without them.
	OwnFolder bool
	// PlainTypes has a [Parquet] file hold a uuid or a document as a string, which every reader takes.
	PlainTypes bool
	// SkipSHA256 leaves out the copy's hashes, so that the result has none and the cluster is left none.
	SkipSHA256 bool

	// Notify is told what the user should know even when no one watches.
	Notify func(message string)
	// Progress is told how many of the export's bytes have arrived.
	Progress func(done, total int64)
	// Preparing, if set, is told what share of a slice has been measured, before any of its bytes can arrive.
	Preparing func(done float64)
	Where     Where

	partial  bool                                      // it has put only some shards of a copy in place
	lent     bool                                      // its export is the caller's to renew and to end
	wire     *atomic.Int64                             // counts for one run
	openFile func(path string, flag int) (file, error) // nil but in tests
}

// Result describes a finished pull. Bytes and Checksum are the export's, whatever the container.
type Result struct {
	ExportID     string           `json:"export_id"`
	Table        string           `json:"table"`
	Format       string           `json:"format"`
	SnapshotTS   client.Timestamp `json:"snapshot_ts,string"`
	SnapshotTime time.Time        `json:"snapshot_time,omitzero"`
	Snapshot     string           `json:"snapshot,omitempty"`
	LateSeconds  float64          `json:"late_s,omitzero"`
	Since        string           `json:"since,omitempty"`
	Rows         int64            `json:"rows"`
	Bytes        int64            `json:"bytes"`
	Checksum     string           `json:"checksum"`
	SHA256       string           `json:"sha256,omitempty"` // of the file as it is stored
	ResumedFrom  int64            `json:"resumed_from"`
	WireBytes    int64            `json:"wire_bytes"` // of the pieces, as this run received them
	Changes      *Changed         `json:"changes,omitempty"`

	Source *client.SourcePosition `json:"source,omitempty"`
}

func (j Job) resultOf(e client.Export, resumedFrom int64, sums Sums) Result {
	return Result{e.ID, e.Table, e.Format, e.SnapshotTS, e.SnapshotTime, e.Snapshot, e.LateSeconds, e.Since, e.Rows, e.Bytes, e.Checksum, sums.File, resumedFrom, j.wire.Load(), nil, e.Source}
}

// ToFile pulls into the file at path. It goes on from wherever an earlier run stopped.
func (j Job) ToFile(ctx context.Context, path string) (_ Result, err error) {
	if err := j.checkBase(); err != nil {
		return Result{}, err
	}
	r, err := j.newFileRun(ctx, path)
	if err != nil {
		return Result{}, err
	}
	defer r.claim.release()
	saved, _ := loadState(r.paths.state) // resume reports what is wrong with it
	if err := r.readWhere(ctx, saved); err != nil {
		return Result{}, err
	}
	if j.Changes != nil {
		if r.changes, err = (Job{Container: j.Changes.Container, Notify: j.Notify}).newFileRun(ctx, j.Changes.Path); err != nil {
			return Result{}, err
		}
		defer r.changes.claim.release()
	}
	if err := cmp.Or(r.checkReplaceable(ctx, j.Request.Since != ""), r.checkChangesReplaceable(ctx)); err != nil {
		return Result{}, err
	}

	result, err := r.resume(ctx)
	if why, ok := errors.AsType[unusable](err); ok && r.claim.check() == nil {
		j.Notify(fmt.Sprintf("%s; starting a new export from byte 0", why))
		r.release(ctx, r.state.Export, nil)
		result, err = r.begin(ctx)
	}
	err = goOn(ctx, []*run{r}, err, func() (err error) {
		result, err = r.renew(ctx)
		return err
	})
	if err == nil {
		return result, nil
	}
	if lost := r.claim.check(); lost != nil {
		return Result{}, lost // any other error was caused by losing the claim
	}
	if client.CodeOf(err) == client.SnapshotExpired && r.isGone(ctx, r.state.source()) {
		err = errors.Join(err, r.reset(state{Expired: true}))
	}
	return Result{}, err
}

// unusable says why what an earlier run left cannot be continued.
type unusable string

func (u unusable) Error() string { return string(u) }

// run is one call of [Job.ToFile].
type run struct {
	Job
	named string // the target, before links are followed
	paths paths
	claim *claim
	state state
	// received is set once this run has had a piece, and kept once it has stored bytes that a renewal would not fetch again.
	received atomic.Bool
	kept     bool
	// changes is the run that writes [Job.Changes].
	changes *run
}

// newRun claims the file at path. The caller must release the claim.
func (j Job) newRun(path string) (_ *run, err error) {
	j.wire = new(atomic.Int64)
	r := &run{Job: j, named: path}
	if r.paths, err = pathsFor(path, j.Shard); err == nil {
		r.claim, err = newClaim(r.paths)
	}
	return r, err
}

// newFileRun is [Job.newRun] for any file but a manifest. It first puts in place what an earlier run had begun to.
func (j Job) newFileRun(ctx context.Context, path string) (*run, error) {
	r, err := j.newRun(path)
	if err != nil {
		return nil, err
	}
	dir, _ := filepath.Split(r.paths.target)
	if err := r.finishPublishing(ctx, dir); err != nil {
		r.claim.release()
		return nil, err
	}
	return r, nil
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
		return Result{}, unusable("the unfinished download is of another table, slice, format or snapshot")
	case r.state.Export == nil && r.state.Earlier != nil:
		if err := r.checkCurrent(ctx, *r.state.Earlier, "the last run's export has ended"); err != nil {
			return Result{}, err
		} else if r.state.Renewal == nil || !sameJSON(r.state.Request, r.Request) {
			return r.renew(ctx)
		}
	case r.state.Export == nil && r.state.Renewal != nil: // it has no bytes, and its snapshot may be an old one by now
		return Result{}, unusable("the last run's export has ended")
	case r.state.Export == nil && !sameJSON(r.state.Request, r.Request):
		return Result{}, unusable("the last run asked for an export with other limits, and got no answer")
	}
	result, err := r.continueExport(ctx)
	// A node may learn a few seconds late that an export has ended, so only new bytes show that this run has used it.
	if client.CodeOf(err) == client.SnapshotExpired && !r.received.Load() {
		return r.renewIfCurrent(ctx, unusable(fmt.Sprintf("the last run's export has ended (%v)", err)))
	}
	return result, err
}

// renewIfCurrent goes on with an earlier run's bytes under a new export, or returns why its own export cannot be used.
func (r *run) renewIfCurrent(ctx context.Context, why unusable) (Result, error) {
	if err := r.checkCurrent(ctx, r.state.source(), why); err != nil {
		return Result{}, err
	}
	return r.renew(ctx)
}

// continueExport completes the export that the state names, or that its idempotency key finds.
func (r *run) continueExport(ctx context.Context) (Result, error) {
	if r.state.Export == nil {
		if err := r.create(ctx); err != nil {
			return Result{}, err
		}
		r.noteOlderSnapshot(ctx, *r.state.Export)
		return r.completeUnlessDelivered(ctx)
	}

	if spent, err := r.hasSpentBase(ctx); err != nil {
		return Result{}, err
	} else if spent {
		return r.keepChanges(ctx)
	}
	if file, told := r.mayHaveToldChanges(ctx); told {
		return r.tellChangesAgain(ctx, file)
	}
	saved := *r.state.Export
	current, err := r.Client.Export(ctx, saved.ID)
	// An admin can see a partner's export, but must not take what that partner's grant leaves for the table.
	if client.CodeOf(err) == client.ExportNotFound || (err == nil && (current.SnapshotTS != saved.SnapshotTS || current.Grant != nil)) {
		r.state.setAside() // it is not ours to release, or it ended so long ago that the cluster has forgotten it
		return r.renewIfCurrent(ctx, "the unfinished download is from another cluster or key")
	} else if err != nil {
		return Result{}, err
	}

	r.noteOlderSnapshot(ctx, current)

	// Even if every byte of an ended export is here, its instant must not pass for the answer to this run.
	if saved.Preparing() {
		if err := r.adopt(ctx, current); err != nil {
			return Result{}, err
		}
		return r.completeUnlessDelivered(ctx)
	}
	if current.State != "active" {
		return Result{}, base.Expired(base.EndReason(current.Reason))
	}
	// The nodes' addresses may have changed, and so may the secret that signs the URL.
	r.state.Export.URL, r.state.Export.URLs = current.URL, current.URLs
	return r.completeUnlessDelivered(ctx)
}

func (r *run) completeUnlessDelivered(ctx context.Context) (Result, error) {
	if delivered, err := r.delivered(ctx); err != nil {
		return Result{}, err
	} else if delivered {
		r.Notify(fmt.Sprintf("the last run was stopped after it had put %s in place, so this run only ends that export; run again for a newer copy", r.paths.target))
		return r.finish(ctx, r.state.Export.Bytes)
	}
	return r.complete(ctx)
}

// delivered reports whether an earlier run has put the target in place. A target that may not be read is written again.
func (r *run) delivered(ctx context.Context) (bool, error) {
	if r.state.Finished == nil {
		return false, nil
	}
	if owes, err := r.owesChanges(ctx); owes {
		return false, err
	}
	there, err := r.state.Finished.matches(ctx, r.paths.target)
	if errors.Is(err, os.ErrPermission) {
		return false, nil
	}
	return there, err
}

// begin starts from nothing.
func (r *run) begin(ctx context.Context) (Result, error) {
	if err := r.readWhere(ctx, state{}); err != nil {
		return Result{}, err
	}
	if err := r.reset(state{Request: r.Request, Typed: r.Where.Typed, Container: r.Container, IdempotencyKey: client.NewIdempotencyKey()}); err != nil {
		return Result{}, err
	}
	if err := r.create(ctx); err != nil {
		if r.state.Export == nil && client.CodeOf(err) != client.OutcomeUnknown && r.claim.check() == nil {
			err = errors.Join(err, os.Remove(r.paths.state)) // no export exists, so leave nothing behind
		}
		return Result{}, err
	}
	return r.complete(ctx)
}

// reset saves a state that counts no bytes. The part file goes first, so that no run can take it for the next export's.
func (r *run) reset(empty state) error {
	if err := r.claim.check(); err != nil {
		return err
	}
	if err := removeIfThere(r.paths.part); err != nil {
		return err
	}
	r.state = empty
	return r.save()
}

func (r *run) create(ctx context.Context) error {
	r.state.Request.Wait = r.Request.Wait
	export, err := r.Client.StartExport(ctx, r.state.IdempotencyKey, r.state.Renewal.pin(r.state.Request))
	if err != nil {
		return err
	}
	return r.adopt(ctx, export)
}

// adopt makes an export the run's own, and waits until that is active. The state names it meanwhile, so that a later run can go on with it or delete it.
func (r *run) adopt(ctx context.Context, export client.Export) (err error) {
	if err := r.checkWhere(ctx, r.state.Request, export); err != nil {
		return err
	}
	if export.Preparing() {
		r.state.Export = new(export)
		if err := r.save(); err != nil {
			return err
		}
		if export, err = r.Client.AwaitExport(ctx, export, r.Preparing); err != nil {
			return err
		}
	}
	if export.State != "active" { // a repeat finds the export as it is now
		return base.Expired(base.EndReason(export.Reason))
	}
	if err := r.inherit(ctx, export); err != nil {
		return err
	}
	r.state.Export = &export
	return r.save()
}

// complete downloads what is missing and puts the file in place.
func (r *run) complete(ctx context.Context) (Result, error) {
	resumedFrom := r.state.Mark.Offset
	if err := r.checkComparable(ctx); err != nil {
		return Result{}, err // before the download, which would be in vain
	}
	file, err := r.fetch(ctx)
	if err != nil {
		return Result{}, err
	}
	if err := r.deliver(ctx, file); err != nil {
		return Result{}, err
	}
	return r.finish(ctx, resumedFrom)
}

// deliver puts a finished part file in place, with the changes that lead to it if the job wants those.
func (r *run) deliver(ctx context.Context, file finished) error {
	copied := stagedFile{r, file, r.recordFor(file)}
	if r.Changes == nil {
		return r.publishFiles(ctx, copied)
	}
	changes, err := r.stageChanges(ctx)
	if err == nil {
		err = r.publishFiles(ctx, changes, copied)
	}
	if err == nil && changes.record.BaseGone && !SameFile(r.Base, r.paths.target) && !isAbsent(r.Base) { // it was a hard link, and is intact
		err = (&changesRecord{Content: changes.file.Content, Step: changes.record.Step}).store(changes.paths, changes.paths.target)
	}
	return err
}

// fetch completes the part file, and has the state describe it.
func (r *run) fetch(ctx context.Context) (finished, error) {
	file, sums, err := r.download(ctx)
	if err != nil {
		return file, err
	}
	r.state.Finished, r.state.SHA256 = &file.Content, &sums
	return file, r.save()
}

// finish ends a run whose target is in place.
func (r *run) finish(ctx context.Context, resumedFrom int64) (Result, error) {
	if r.state.SHA256 == nil || *r.state.SHA256 == (Sums{}) && !r.SkipSHA256 && r.Container != Parts { // the last run saved none
		sums, err := sumsOf(ctx, r.paths.target)
		if err != nil {
			return Result{}, err
		}
		r.state.SHA256 = &sums
	}
	r.release(ctx, r.state.Export, r.state.SHA256)
	result := r.resultOf(*r.state.Export, resumedFrom, *r.state.SHA256)
	if r.Changes != nil {
		result.Changes = &r.state.Changes.Changed
	}
	var err error
	if r.claim.check() == nil { // otherwise the working files are another run's now
		err = errors.Join(removeIfThere(r.paths.part), removeIfThere(r.paths.state))
	}
	return result, err
}

// release deletes the export, if there is one, even after an interrupt. sums is nil unless all
// of it arrived. If this fails, the cluster holds some storage for a while, and the copy is not affected.
func (j Job) release(ctx context.Context, export *client.Export, sums *Sums) {
	if export == nil {
		return
	}
	if err := j.Release(ctx, *export, sums); err != nil {
		j.Notify(fmt.Sprintf("export %s could not be deleted, and will end when idle: %v", export.ID, err))
	}
}

// Release is [Job.release] for a caller that deals with a failure itself.
func (j Job) Release(ctx context.Context, export client.Export, sums *Sums) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	var err error
	if sums == nil || j.partial {
		if err = j.Client.DeleteExport(ctx, export.ID); client.CodeOf(err) == client.Unauthorized { // the key has been rotated meanwhile
			err = j.Client.EndExportByURL(ctx, export.URL, "")
		}
	} else if err = j.Client.FinishExport(ctx, export.ID, sums.Export); client.CodeOf(err) == client.Unauthorized {
		err = j.Client.FinishExportByURL(ctx, export.URL, sums.Export)
	}
	if client.CodeOf(err) == client.ExportNotFound {
		return nil
	}
	return err
}
