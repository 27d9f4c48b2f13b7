package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/durable"
)

// lockGrace is how long a run that was killed may take to let go of its lock.
const lockGrace = 2 * time.Second

// taking is one run of a backup. All of its state is in the folder.
type taking struct {
	Job
	folder
	given string // the backup's name, if the user has chosen it
	// only, unless it is nil, limits the backup to some tables.
	only []string
	// plan has only the snapshot's name until the cluster has answered.
	plan  client.Backup
	meter meter
}

// Take takes a backup, or goes on with the one that the folder has begun. Machines that give the same name, unless that is empty, get the same instant.
func Take(ctx context.Context, job Job, name string) (Summary, error) {
	t := newTaking(job, name)
	summary, err := t.take(ctx)
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == client.Unavailable && ctx.Err() == nil {
		err = errors.Join(err, t.saveWhatServes(ctx))
	}
	return summary, err
}

func newTaking(job Job, name string) *taking {
	return &taking{Job: job, folder: folderAt(job.Dir), given: name, meter: meter{report: job.Progress}}
}

func (t *taking) take(ctx context.Context) (Summary, error) {
	late := exists(t.manifest())
	m, err := t.run(ctx)
	if err != nil { // the backup may have been finished by another shard, or by a run that was then killed
		if whole, failed := t.readManifest(); failed == nil && t.isOwn(whole, late) {
			m, err = &whole, nil
		}
	}
	switch {
	case err != nil:
		return Summary{}, err
	case m == nil:
		return t.manifestOf(nil).summary(false), nil
	}
	return m.summary(true), t.tidy(ctx, *m)
}

// isOwn tells the backup that this run was to take from an earlier one, which must not pass for new.
// late says that it was finished before the run began, which is to be expected only of a shard that has no part.
func (t *taking) isOwn(finished Manifest, late bool) bool {
	hasPart := slices.ContainsFunc(finished.Tables, func(table Table) bool {
		return slices.ContainsFunc(table.Parts, func(p Part) bool { return t.Shard.Has(p.Number) })
	})
	return (t.given == "" || t.given == nameOf(finished.Snapshot)) && (t.Shard.N > 1 && (!late || !hasPart) || exists(t.folder.plan()))
}

// run returns no manifest while other shards are still at work.
func (t *taking) run(ctx context.Context) (*Manifest, error) {
	if err := t.checkFolder(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(t.work(), private); err != nil {
		return nil, err
	}
	lock := flock.New(fmt.Sprintf("%sshard-%d.lock", t.work(), t.Shard.I))
	defer lock.Close()
	patience, cancel := context.WithTimeout(ctx, lockGrace)
	defer cancel()
	if _, err := lock.TryLockContext(patience, lockGrace/100); errors.Is(err, context.DeadlineExceeded) { // a file system without locks keeps nobody out
		return nil, fmt.Errorf("another tidemark backup is writing %s", t.folder)
	}
	if err := t.checkFolder(); err != nil {
		return nil, err
	}
	if err := os.RemoveAll(t.departure(t.Shard)); err != nil {
		return nil, err
	}
	if err := t.settlePlan(ctx); err != nil {
		return nil, err
	}
	if !t.hasShare() {
		return nil, t.noteDeparture()
	}
	if err := t.fetchParts(ctx); err != nil {
		if client.CodeOf(err) != client.SnapshotExpired {
			t.Notify("the cluster still holds the instant: run the backup again to go on, or delete the snapshot " + t.plan.Snapshot)
		}
		return nil, err
	}
	return t.seal(ctx)
}

// hasShare reports whether the shard has anything to do. No other writes the plan.
func (t *taking) hasShare() bool {
	return t.Shard.Has(0) || slices.ContainsFunc(layOut(t.plan), func(l layout) bool { return l.numbers(t.Shard) != nil })
}

func (t *taking) checkFolder() error {
	if exists(t.manifest()) {
		return fmt.Errorf("%s has a finished backup, which is left alone: choose another folder", t.folder)
	}
	for _, path := range []string{t.keys(), t.tables()} {
		if exists(path) && !exists(t.work()) {
			return fmt.Errorf("%s is in the way: choose another folder", path)
		}
	}
	return nil
}

func (t *taking) manifestOf(tables []Table) Manifest {
	return Manifest{Snapshot: t.plan.Snapshot, SnapshotTS: t.plan.SnapshotTS, SnapshotTime: t.plan.SnapshotTime, Schedules: t.plan.Settings.Schedules, Drops: t.plan.Settings.Drops, Tables: tables}
}

// seal writes the manifest, if every part is there.
func (t *taking) seal(ctx context.Context) (*Manifest, error) {
	saved, unlock, err := t.lockPlan(ctx)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if saved.SnapshotTS != t.plan.SnapshotTS {
		return nil, errBegunAgain
	}
	t.plan = saved // where locks keep nobody out, two shards must write the same files, although they may have been told of different keys
	var tables []Table
	for _, table := range layOut(t.plan) {
		parts, err := t.collect(table)
		if errors.Is(err, errNoReceipt) && t.Shard.N > 1 {
			return nil, t.depart()
		} else if err != nil {
			return nil, err
		}
		tables = append(tables, Table{table.Definition, parts})
	}
	m := t.manifestOf(tables)
	if exists(t.tables()) {
		err = errors.Join(t.removePartsBesides(m.SnapshotTS), durable.SyncFolder(t.tables())) // a shard's own folder may have brought some
	}
	if err = errors.Join(err, durable.SyncFolder(string(t.folder)+"../")); err == nil {
		m.KeysSHA256, err = t.writeJSON(t.keys(), client.Settings{Keys: t.plan.Settings.Keys, SigningKey: t.plan.Settings.SigningKey})
	}
	if err == nil {
		_, err = t.writeJSON(t.manifest(), m)
	}
	return &m, err
}

// tidy lets go of a finished backup's instant, and of the files that served only to resume it.
func (t *taking) tidy(ctx context.Context, m Manifest) error {
	if err := t.release(ctx, m); err != nil {
		return fmt.Errorf("the backup is whole, but the cluster may still hold its instant, so run it again: %w", err)
	}
	if err := t.removeUnfinishedPartial(); err != nil {
		return err
	}
	_ = os.RemoveAll(t.work()) // on a shared folder, another shard may still have a file open
	return os.RemoveAll(t.folder.plan())
}

// release ends the snapshots, and the exports that killed runs have left.
func (t *taking) release(ctx context.Context, m Manifest) error {
	settings, err := t.readKeys(m)
	if err != nil {
		return err
	}
	snapshots, err := t.partialInstants(ctx, m)
	if err != nil {
		return err
	}
	snapshots = append(snapshots, m.Snapshot)
	for _, name := range snapshots {
		if err := t.Client.DeleteSnapshot(ctx, name); err != nil && client.CodeOf(err) != client.SnapshotNotFound {
			return err
		}
	}
	exports, err := t.Client.Exports(ctx)
	for _, e := range exports {
		byAdmin := func(k client.HashedKey) bool { return k.Name == e.Owner && k.Role == "admin" }
		if err == nil && slices.Contains(snapshots, e.Snapshot) && e.Reason == "" && slices.ContainsFunc(settings.Keys, byAdmin) {
			err = t.Client.DeleteExport(ctx, e.ID)
		}
	}
	return err
}
