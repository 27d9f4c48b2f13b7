package pull

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
)

// partsRun gets one table's Parquet parts. The files are their own state: one with the right name and SHA-256 is not fetched again, whichever export it came from.
type partsRun struct {
	*run
	folder partsFolder

	files             sync.Map     // the set of each [client.ManifestPart] that has been checked
	found, got, total atomic.Int64 // bytes of parts
	safe              atomic.Int64 // the end of the last part that was stored
}

func describePart(p client.Part) client.ManifestPart {
	return client.ManifestPart{Name: p.Name, Rows: p.Rows, Bytes: p.Bytes, SHA256: p.SHA256}
}

// fetchParts stages the parts that the folder lacks.
func (f *folderRun) fetchParts(ctx context.Context, table *run, q *queued) (ready, error) {
	r, export := &partsRun{run: table, folder: f.partsOf(table.Request)}, q.latest()
	if err := r.folder.barIfEmpty(); err != nil {
		return ready{}, err
	}
	// A shard that is late leaves alone what the others have staged of a later instant.
	if err := r.folder.sweep(func(name string) bool {
		return instantOfPart(name) < export.SnapshotTS || instantOfPart(name) > export.SnapshotTS && r.Shard.N <= 1
	}); err != nil {
		return ready{}, err
	}
	if r.Base != "" {
		r.Notify("fetching every row, because the base cannot be used: parts come whole, as the cluster has signed them; sync keeps Parquet up to date by its changes")
	}
	group, running := errgroup.WithContext(ctx)
	fetched := make(chan struct{})
	group.Go(func() error {
		defer close(fetched)
		return r.download(running, export, &f.turn)
	})
	group.Go(func() error {
		select {
		case <-q.ready:
		case <-running.Done():
			return context.Cause(running)
		}
		if q.err != nil {
			return q.err
		}
		var total int64
		for _, p := range q.manifest.PartsOf(r.Shard) {
			total += p.Bytes
		}
		r.total.Store(total)
		defer r.confirm(running, q.active, &r.safe)()
		<-fetched
		return nil
	})
	if err := group.Wait(); err != nil {
		return ready{}, err
	}
	r.state.SHA256 = new(Sums)
	copied := r.describe(r.found.Load())
	copied.Rows, copied.Bytes = 0, 0
	for _, p := range q.manifest.PartsOf(r.Shard) {
		if _, has := r.files.Load(p); !has {
			return ready{}, fmt.Errorf("export %s does not list %.100q as its manifest does", export.ID, p.Name)
		}
		copied.Rows, copied.Bytes = copied.Rows+p.Rows, copied.Bytes+p.Bytes
	}
	belongs := namedIn(q.manifest.Parts)
	err := r.folder.sweep(func(name string) bool { return r.Shard.N <= 1 && !belongs(name) })
	return ready{copy: copied, entry: q.signed, parts: &q.manifest}, err
}

// download waits for its turn once the export has turned out not to be small.
func (r *partsRun) download(ctx context.Context, export client.Export, turn *sync.Mutex) error {
	var hasTurn bool
	defer func() {
		if hasTurn {
			turn.Unlock()
		}
	}()
	options := client.PartsOptions{
		Shard: r.Shard, Parallel: r.Parallel, BytesPerSecond: r.BytesPerSecond, Idle: idleLimit(r.Request), WireBytes: r.wire,
		Renew: client.NoRenewal, // the folder renews all of its exports together
		Has:   func(p client.Part) bool { return r.find(ctx, describePart(p)) },
	}
	return r.Client.DownloadParts(ctx, export, options, func(p client.Part, data []byte) error {
		if err := r.stage(describePart(p), data); err != nil {
			return err
		}
		r.received.Store(true)
		r.kept = true
		r.safe.Store(p.Offset + p.Bytes)
		r.count(&r.got, p.Bytes)
		if !hasTurn && r.got.Load() > smallExportBytes {
			turn.Lock()
			hasTurn = true
		}
		return nil
	})
}

func (r *partsRun) count(counter *atomic.Int64, bytes int64) {
	counter.Add(bytes)
	if r.total.Load() > 0 {
		r.Progress(r.found.Load()+r.got.Load(), r.total.Load())
	}
}

// find reports whether the folder has a part already.
func (r *partsRun) find(ctx context.Context, p client.ManifestPart) bool {
	if _, has := r.files.Load(p); has || !isPartName(p.Name) {
		return has
	}
	for _, path := range []string{r.folder.staged(p.Name), r.folder.placed(p.Name)} {
		if checkPart(ctx, path, p) == nil {
			r.files.Store(p, true)
			r.count(&r.found, p.Bytes)
			return true
		}
		if ctx.Err() != nil || removeIfThere(r.folder.staged(p.Name)) != nil { // a wrong one must not replace a right one
			break
		}
	}
	return false
}

// stage writes a part to a file of this run's own first, so that it cannot harm a run that has taken over.
func (r *partsRun) stage(p client.ManifestPart, data []byte) error {
	if !isPartName(p.Name) {
		return fmt.Errorf("%.100q cannot be the name of a part", p.Name)
	}
	err := r.writeDurably(r.folder.staged(p.Name), r.paths.newPart(r.claim.token), data, 0o666)
	if err == nil {
		r.files.Store(p, true)
	}
	return err
}
