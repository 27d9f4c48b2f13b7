package pull

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
)

// A pull into a folder is a run for each table's file, and one for the manifest, whose state holds the request for all the exports.
//
//  1. Every table is downloaded before any file is replaced, so a failure leaves the earlier copy whole.
//  2. One plan replaces the files and the manifest: see publish.go.
//  3. The exports end only after that. If one ends sooner, all are renewed: see renewal.go.

// A small export takes several round trips and little else, so up to tablesAtOnce are fetched together.
// One with more than smallExportBytes can fill a link by itself, and those take turns.
const tablesAtOnce, smallExportBytes = 8, 32 << 20

// folderRun is one call of [ToFolder].
type folderRun struct {
	dir      string
	manifest *run
	tables   []*run
	turn     sync.Mutex // is held while an export that is not small is fetched
}

// ready is a table that has been fetched, and has yet to be put in place.
type ready struct {
	copy  TableCopy
	entry any // in the manifest's file
	// It has either a file or parts.
	file  finished
	parts *client.Manifest
}

// ToFolder pulls the tables of some jobs, at one instant, into a folder that it creates if need be, and whose name ends with a slash.
// It goes on from wherever an earlier run stopped. The jobs may differ only in their tables, slices, bases and callbacks,
// and those of different jobs may be called at the same time.
func ToFolder(ctx context.Context, dir string, jobs []Job) (_ Manifest, err error) {
	f := &folderRun{dir: dir}
	if err := f.makeFolders(jobs); err != nil {
		return Manifest{}, err
	}
	if f.manifest, err = jobs[0].newRun(f.path(client.ManifestName)); err != nil {
		return Manifest{}, err
	}
	defer f.manifest.claim.release()
	if err := cmp.Or(f.manifest.finishPublishing(ctx, dir), f.checkManifestReplaceable()); err != nil {
		return Manifest{}, err
	}
	saved, _ := loadState(f.manifest.paths.state) // resume reports what is wrong with it
	for _, j := range jobs {
		r, err := f.newTableRun(ctx, j)
		if err != nil {
			return Manifest{}, err
		}
		if j.Container == Parts {
			defer f.partsOf(j.Request).tidy()
		}
		defer r.claim.release()
		f.tables = append(f.tables, r)
		if err := cmp.Or(f.checkTarget(ctx, r), r.readWhere(ctx, saved)); err != nil {
			return Manifest{}, err
		}
	}

	manifest, err := f.resume(ctx)
	if why, ok := errors.AsType[unusable](err); ok && f.manifest.claim.check() == nil {
		f.manifest.Notify(fmt.Sprintf("%s; starting new exports from byte 0", why))
		if err = f.discard(ctx); err == nil {
			manifest, err = f.begin(ctx)
		}
	}
	err = goOn(ctx, f.tables, err, func() (err error) {
		manifest, err = f.renew(ctx)
		return err
	})
	if lost := f.manifest.claim.check(); err != nil && lost != nil {
		return Manifest{}, lost
	}
	if client.CodeOf(err) == client.SnapshotExpired && f.manifest.isGone(ctx, f.tables[0].state.source()) {
		err = errors.Join(err, f.discard(ctx))
	}
	return manifest, err
}

// newTableRun claims a table. The caller must release the claim.
func (f *folderRun) newTableRun(ctx context.Context, j Job) (r *run, err error) {
	claim := func() error {
		r, err = j.newFileRun(ctx, f.stemOf(j))
		return err
	}
	if j.Container == Parts {
		err = f.partsOf(j.Request).inStaging(claim)
	} else {
		err = claim()
	}
	return r, err
}

// stemOf returns the path after which a table's working files are named.
func (f *folderRun) stemOf(j Job) string {
	if j.Container == Parts {
		return f.partsOf(j.Request).staging + runStem
	}
	return f.path(j.FileName())
}

// FileName returns the name within a folder of the job's file, or of the folder of its parts.
func (j Job) FileName() string {
	switch j.Container {
	case Parts:
		return j.Request.Table + "/"
	case Parquet:
		return j.Request.Table + ".parquet"
	case Zstd:
		return j.Request.Table + "." + j.Request.Format + ".zst"
	}
	return j.Request.Table + "." + j.Request.Format
}

// path does not clean its result, because ".." after a link is not the folder before it.
func (f *folderRun) path(name string) string { return f.dir + name }

func (f *folderRun) partsOf(req client.ExportRequest) partsFolder {
	return partsIn(f.dir, req.Table)
}

func (f *folderRun) makeFolders(jobs []Job) error {
	for _, j := range jobs {
		if !isFileName(j.Request.Table) {
			return fmt.Errorf("%.100q cannot be the name of a table", j.Request.Table)
		}
		if stem, _, _ := strings.Cut(strings.ToLower(j.Request.Table), ".part"); j.Container == Parts && stem == client.ManifestName {
			return fmt.Errorf("the folder for table %q would have the manifest's name: pull it with -o FILE.parquet", j.Request.Table)
		}
		folder, _ := filepath.Split(f.path(j.FileName()))
		if err := os.MkdirAll(folder, 0o777); err != nil {
			return err
		}
	}
	return nil
}

// checkTarget refuses, before anything is fetched, a table that could not be put in place.
func (f *folderRun) checkTarget(ctx context.Context, r *run) error {
	if r.Container != Parts {
		return r.checkReplaceable(ctx, r.Request.Since != "")
	}
	folder := f.partsOf(r.Request)
	if err := folder.stranger(func(name string) bool { return isPartName(name) || name == barrierName }); err != nil {
		return fmt.Errorf("%w: move it away, or choose another folder", err)
	}
	shown, err := folder.shown()
	if err != nil || r.Shard.N > 1 { // another shard may be showing parts that the manifest has yet to list
		return err
	}
	return f.checkPartsReplaceable(r.Request.Table, shown)
}

func (f *folderRun) requests() (all []client.ExportRequest) {
	for _, r := range f.tables {
		all = append(all, r.Request)
	}
	return all
}

func (f *folderRun) tableNames() (names []string) {
	for _, r := range f.tables {
		names = append(names, r.Request.Table)
	}
	return names
}

func (f *folderRun) resume(ctx context.Context) (_ Manifest, err error) {
	m := f.manifest
	if m.state, err = loadState(m.paths.state); errors.Is(err, fs.ErrNotExist) {
		return f.begin(ctx)
	} else if err != nil {
		return Manifest{}, err
	}
	if !slices.EqualFunc(m.state.Batch, f.tables, func(saved client.ExportRequest, r *run) bool {
		return (&state{Request: saved, Container: m.state.Container}).serves(r.Request, r.Container)
	}) {
		return Manifest{}, unusable("the unfinished download is of other tables, or of another slice, format or snapshot")
	}
	before, _ := loadState(f.tables[0].paths.state) // without one, it has no export
	exports, err := f.ask(ctx)
	if err == nil && m.state.Renewal != nil && (before.Export == nil || before.Export.ID != exports[0].ID) { // only this run has made them
		err = m.checkCurrent(ctx, exports[0], "the last run's exports have ended")
	}
	if code := client.CodeOf(err); code == client.BadRequest || code == client.Forbidden || code == client.NotFound && m.state.Renewal != nil {
		return Manifest{}, unusable(fmt.Sprintf("the last run's request is refused (%v)", err))
	} else if err == nil {
		m.noteOlderSnapshot(ctx, exports[0])
	}
	var manifest Manifest
	if err == nil {
		manifest, err = f.complete(ctx, exports)
	}
	if client.CodeOf(err) == client.SnapshotExpired && !slices.ContainsFunc(f.tables, func(r *run) bool { return r.received.Load() }) {
		if err := m.checkCurrent(ctx, f.tables[0].state.source(), unusable(fmt.Sprintf("an export of the last run has ended (%v)", err))); err != nil {
			return Manifest{}, err
		}
		return f.renew(ctx)
	}
	return manifest, err
}

func (f *folderRun) begin(ctx context.Context) (Manifest, error) {
	m := f.manifest
	for _, r := range f.tables {
		if err := r.readWhere(ctx, state{}); err != nil {
			return Manifest{}, err
		}
	}
	if err := m.reset(state{Batch: f.requests(), Typed: m.Where.Typed, Container: m.Container, IdempotencyKey: client.NewIdempotencyKey()}); err != nil {
		return Manifest{}, err
	}
	exports, err := f.ask(ctx)
	if err == nil {
		return f.complete(ctx, exports)
	}
	if f.tables[0].state.Export == nil && client.CodeOf(err) != client.OutcomeUnknown && m.claim.check() == nil {
		err = errors.Join(err, os.Remove(m.paths.state)) // no export exists, so leave nothing behind
	}
	return Manifest{}, err
}

// discard ends the exports that the manifest's state asked for, and removes their working files.
func (f *folderRun) discard(ctx context.Context) error {
	m := f.manifest
	for _, req := range m.state.Batch {
		if m.state.Container == Parts {
			defer f.partsOf(req).tidy()
			_ = f.partsOf(req).makeStaging() // to find what an earlier release staged; the table's folder may be gone
		}
		p, err := pathsFor(f.stemOf(Job{Request: req, Container: m.state.Container}), m.Shard)
		if err != nil {
			return err
		}
		if s, err := loadState(p.state); err == nil && (s.IdempotencyKey == m.state.IdempotencyKey || m.state.Renewal != nil && s.source().Snapshot == m.state.Renewal.Snapshot) {
			m.release(ctx, s.Export, nil)
			if err := errors.Join(removeIfThere(p.part), removeIfThere(p.state)); err != nil {
				return err
			}
		}
		// Another export of the same snapshot will have the same parts, and other shards may have staged theirs.
		if m.state.Container == Parts && m.Shard.N <= 1 && (req.Snapshot == "" || !slices.ContainsFunc(f.tables, func(r *run) bool { return r.Request.Table == req.Table && r.Container == Parts })) {
			_ = f.partsOf(req).sweep(func(string) bool { return true }) // a leftover costs only space
		}
	}
	for _, r := range f.tables {
		r.state = state{}
	}
	return removeIfThere(m.paths.state)
}

// ask asks for the exports, which finds those of an earlier run.
func (f *folderRun) ask(ctx context.Context) ([]client.Export, error) {
	m := f.manifest
	m.state.Batch[0].Wait = m.Request.Wait
	var batch []client.ExportRequest
	for _, req := range m.state.Batch {
		batch = append(batch, m.state.Renewal.pin(req))
	}
	exports, err := m.Client.StartExports(ctx, m.state.IdempotencyKey, batch...)
	if err != nil {
		return nil, err
	}
	for i, r := range f.tables {
		if err := r.join(state{Request: m.state.Batch[i], Container: r.Container, IdempotencyKey: m.state.IdempotencyKey, Export: &exports[i]}); err != nil {
			return nil, err
		}
	}
	if i := slices.IndexFunc(exports, func(e client.Export) bool { return e.Reason != "" }); i >= 0 {
		return nil, base.Expired(base.EndReason(exports[i].Reason))
	}
	return exports, nil
}

// complete does whatever is left to do.
func (f *folderRun) complete(ctx context.Context, exports []client.Export) (Manifest, error) {
	m := f.manifest
	tables, err := f.fetch(ctx, exports)
	if err != nil {
		return Manifest{}, err
	}
	whole, unshown := f.publish(ctx, tables)
	if unshown != nil && !errors.Is(unshown, errInVain) { // then its parts are staged, and it needs its exports no more
		return Manifest{}, unshown
	}
	err = f.eachTable(func(_ int, r *run) error {
		r.partial = !whole
		_, err := r.finish(ctx, 0)
		return err
	})
	manifest := manifestOf(tables, m.Shard, func(t ready) TableCopy { return t.copy })
	return manifest, errors.Join(unshown, err, removeIfThere(m.paths.part), removeIfThere(m.paths.state))
}

// eachTable does some work for every table, for several at once, and returns the first error.
func (f *folderRun) eachTable(work func(i int, r *run) error) error {
	var group errgroup.Group
	group.SetLimit(tablesAtOnce)
	if f.manifest.BytesPerSecond > 0 || f.manifest.Parallel > 0 { // those limits are on the whole pull
		group.SetLimit(1)
	}
	for i, r := range f.tables {
		group.Go(func() error { return work(i, r) })
	}
	return group.Wait()
}

// join gives a table's run the state that an earlier run left for the same export or instant, or else a fresh one.
func (r *run) join(fresh state) (err error) {
	r.state, err = loadState(r.paths.state)
	switch s := &r.state; {
	case err == nil && s.Export != nil && s.Export.ID == fresh.Export.ID:
		return nil
	case err != nil || r.Container == Parts || s.Container != r.Container || s.source().SnapshotTS != fresh.Export.SnapshotTS:
		return r.reset(fresh)
	}
	r.state.setAside()
	r.state.Request, r.state.IdempotencyKey, r.state.Export = fresh.Request, fresh.IdempotencyKey, fresh.Export
	return r.save()
}

func (f *folderRun) fetch(ctx context.Context, exports []client.Export) ([]ready, error) {
	tables, fetchOne := make([]ready, len(exports)), f.fetchFile
	if f.manifest.Container == Parts {
		fetchOne = f.fetchParts
	}
	var attending sync.WaitGroup
	defer attending.Wait()
	ctx, fail := context.WithCancel(ctx)
	defer fail()
	queue := make([]*queued, len(exports))
	for i, r := range f.tables {
		queue[i] = &queued{first: exports[i], ready: make(chan struct{})}
		attending.Go(func() { queue[i].attend(ctx, r, f.tableNames()) })
	}
	var first sync.Once
	err := f.eachTable(func(i int, r *run) (cause error) {
		table, err := fetchOne(ctx, r, queue[i])
		if err != nil {
			first.Do(func() { cause = err; fail() })
			return cause
		}
		queue[i].stored.Store(true)
		tables[i] = table
		return nil
	})
	return tables, err
}

func (f *folderRun) fetchFile(ctx context.Context, r *run, q *queued) (ready, error) {
	if err := q.await(); err != nil {
		return ready{}, err
	}
	resumedFrom := r.state.Mark.Offset
	if r.state.Export.Bytes > smallExportBytes {
		f.turn.Lock()
		defer f.turn.Unlock()
	}
	var file finished
	delivered, err := r.delivered(ctx)
	if delivered {
		file.Content = *r.state.Finished
	} else if err == nil {
		file, err = r.fetch(ctx)
	}
	if err != nil {
		return ready{}, err
	}
	r.label(file)
	copied := r.describe(resumedFrom)
	return ready{copy: copied, entry: copied, file: file}, nil
}

// attend keeps an export from going idle while others are downloaded, and lets the cluster free its history once it is stored.
// Its failures are left for the download to find.
func (r *run) attend(ctx context.Context, e client.Export, stored *atomic.Bool) (stop func()) {
	return Job{Client: r.Client, Request: r.state.Request}.keep(ctx, e, stored)
}

// keep is [run.attend] for an export that the job's own request made.
func (j Job) keep(ctx context.Context, e client.Export, stored *atomic.Bool) (stop func()) {
	return every(ctx, idleLimit(j.Request)/3, func(ctx context.Context) {
		if e.Preparing() {
			if now, err := j.Client.Export(ctx, e.ID); err == nil {
				e = now
			}
		}
		if e.State != "active" || j.Client.KeepExport(ctx, e) != nil {
			return
		}
		if stored != nil && stored.Load() && e.ConfirmedBytes < e.Bytes && j.Client.ConfirmProgressOf(ctx, e, e.Bytes) == nil {
			e.ConfirmedBytes = e.Bytes
		}
	})
}

// publish puts the tables in place, unless they are a shard's that must wait for the others'. It reports whether the folder then has the whole copy.
func (f *folderRun) publish(ctx context.Context, tables []ready) (whole bool, _ error) {
	m := f.manifest
	manifest := manifestOf(tables, m.Shard, func(t ready) any { return t.entry })
	sharded := m.Shard.N > 1
	p, err := f.plan(ctx, tables)
	if err != nil && sharded && m.finishPublishing(ctx, f.dir) == nil { // another shard may have been halfway
		p, err = f.plan(ctx, tables)
	}
	if err != nil {
		return false, err
	}
	old, _ := readManifest(m.paths.target) // without one, the parts' names decide
	waits, _ := waitsIn(f.dir)             // they decide nothing that readers see
	found := turnout{f.dir, old, m.Shard, m.OwnFolder, manifest.SnapshotTS, p.Parts, waits}
	if !found.mayShow() {
		if err := found.wait(); err != nil {
			return false, err
		}
		m.Notify(fmt.Sprintf("shard %s has come, and stays hidden until the other shards have been pulled into %s. If they go elsewhere, run it again with --own-folder", m.Shard, f.dir))
		return false, nil
	}
	if sharded && found.isOfAll() {
		manifest.Shard = noShard
	}
	if p.Manifest, err = encodeManifest(manifest); err != nil {
		return false, err
	}
	if err := f.withdrawLinkedManifests(p); err != nil {
		return false, err
	}
	if err := m.publish(ctx, f.dir, p); err != nil {
		return false, err
	}
	found.forgetWaits()
	return found.isWhole(), nil
}

// withdrawLinkedManifests removes the manifests of other folders whose files a plan replaces by way of links.
func (f *folderRun) withdrawLinkedManifests(p plan) error {
	for i, r := range f.tables {
		var listings map[string]listing
		named := r.named
		if r.Container != Parts {
			listings = listingsOf(named)
		} else if len(p.Parts[i].Stale) > 0 {
			named, listings = f.partsOf(r.Request).path, f.partsOf(r.Request).listings()
		}
		maps.DeleteFunc(listings, func(path string, _ listing) bool { return samePlace(path, f.manifest.paths.target) })
		if err := r.withdrawManifests(named, listings); err != nil {
			return err
		}
	}
	return nil
}

// plan lacks only the manifest. It checks again what would be replaced, since a download can take hours.
func (f *folderRun) plan(ctx context.Context, tables []ready) (p plan, _ error) {
	for i, t := range tables {
		r := f.tables[i]
		if t.parts == nil {
			if err := f.checkTarget(ctx, r); err != nil {
				return p, err
			}
			p.Files = append(p.Files, placement{t.file, r.FileName(), r.recordFor(t.file)})
			continue
		}
		swap, err := swapTo(f.dir, r.Request.Table, t.parts.Parts, r.Shard)
		if err = cmp.Or(err, f.checkPartsReplaceable(swap.Table, swap.Stale)); err != nil {
			return p, err
		}
		if r.Request.Since != "" {
			for _, part := range t.parts.Parts {
				swap.Changes = append(swap.Changes, part.Name)
			}
		}
		p.Parts = append(p.Parts, swap)
	}
	return p, f.checkManifestReplaceable()
}
