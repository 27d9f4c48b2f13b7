package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/client"
)

// lockGrace is how long a run that was killed may take to let go of its lock.
const lockGrace = 2 * time.Second

// taking is one run of a backup. All of its state is in the folder.
type taking struct {
	Job
	store store
	given string // the backup's name, if the user has chosen it
	// only, unless it is nil, limits the backup to some tables.
	only []string
	// plan has only the snapshot's name until the cluster has answered.
	plan  plan
	meter meter
}

// Take takes a backup, or goes on with the one that the folder has begun. Machines that give the same name, unless that is empty, get the same instant.
func Take(ctx context.Context, job Job, name string) (Summary, error) {
	s, err := openStore(ctx, job.Location)
	if err != nil {
		return Summary{}, err
	}
	t := newTaking(job, s, name)
	summary, err := t.take(ctx)
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == client.Unavailable && ctx.Err() == nil {
		err = errors.Join(err, t.saveWhatServes(ctx))
	}
	return summary, err
}

func newTaking(job Job, s store, name string) *taking {
	return &taking{Job: job, store: s, given: name, meter: meter{report: job.Progress}}
}

func (t *taking) isOnDisk() bool {
	_, is := t.store.(*disk)
	return is
}

// format says whether each file gets a name of its own. Otherwise two runs must write the same rows under a name, and be kept apart by locks.
func (t *taking) format() int {
	if t.isOnDisk() && len(t.EncryptTo) == 0 {
		return plainFormat
	}
	return namingFormat
}

func (t *taking) writeJSON(ctx context.Context, name string, value any) error {
	return writeJSON(ctx, t.store, name, t.format(), value)
}

func (t *taking) take(ctx context.Context) (Summary, error) {
	late, err := t.store.Has(ctx, manifestName)
	if err != nil {
		return Summary{}, err
	}
	m, err := t.run(ctx)
	if err != nil { // the backup may have been finished by another shard, or by a run that was then killed
		if whole, failed := readManifest(ctx, t.store); failed == nil && t.isOwn(ctx, whole, late) {
			m, err = &whole, nil
		} else if failed == nil && !late {
			err = fmt.Errorf("another tidemark backup has written %s meanwhile, and this one has been given up", t.store.URL(""))
			t.giveUp(ctx, whole.Snapshot)
			err = errors.Join(err, t.removeUnlisted(ctx, whole))
		} else if errors.Is(err, errBegunAgain) {
			t.giveUp(ctx, "")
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
func (t *taking) isOwn(ctx context.Context, finished Manifest, late bool) bool {
	hasPart := slices.ContainsFunc(finished.Tables, func(table Table) bool {
		return slices.ContainsFunc(table.Parts, func(p TablePart) bool { return t.Shard.Has(p.Number) })
	})
	if finished.Continuous != nil || !slices.Equal(finished.Recipients, t.EncryptTo) || t.given != "" && t.given != nameOf(finished.Snapshot) {
		return false
	}
	untidied, _ := readPlan(ctx, t.store) // one that cannot be read is of no instant
	return t.Shard.N > 1 && (!late || !hasPart) || untidied.Snapshot == finished.Snapshot && (late || t.plan.Snapshot == finished.Snapshot)
}

// giveUp lets go of an instant that no other run knows of, since another's has taken its place.
func (t *taking) giveUp(ctx context.Context, others string) {
	if t.given == "" && t.plan.SnapshotTS != 0 && t.plan.Snapshot != others {
		_ = t.Client.DeleteSnapshot(ctx, t.plan.Snapshot) // otherwise its lease runs out
	}
}

// run returns no manifest while other shards are still at work.
func (t *taking) run(ctx context.Context) (*Manifest, error) {
	if err := t.checkFolder(ctx); err != nil {
		return nil, err
	}
	if err := t.store.Prepare(ctx, workFolder); err != nil {
		return nil, err
	}
	patience, cancel := context.WithTimeout(ctx, lockGrace)
	defer cancel()
	unlock, err := t.store.Lock(patience, fmt.Sprintf("%sshard-%d.lock", workFolder, t.Shard.I%max(t.Shard.N, 1)))
	defer unlock()
	if err != nil && ctx.Err() == nil {
		return nil, fmt.Errorf("another tidemark backup is writing %s", t.store.URL(""))
	}
	if err := t.checkFolder(ctx); err != nil {
		return nil, err
	}
	if err := t.store.Remove(ctx, departureName(t.Shard)); err != nil {
		return nil, err
	}
	if err := t.settlePlan(ctx); err != nil {
		return nil, err
	}
	if !t.hasShare() {
		return nil, t.noteDeparture(ctx)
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
	return t.Shard.Has(0) || slices.ContainsFunc(layOut(t.plan.Backup), func(l layout) bool { return l.numbers(t.Shard) != nil })
}

func (t *taking) checkFolder(ctx context.Context) error {
	if finished, err := t.store.Has(ctx, manifestName); err != nil {
		return err
	} else if finished {
		return t.errFinished()
	}
	if begun, err := t.store.Has(ctx, workFolder); err != nil || begun {
		return err
	}
	return checkFree(ctx, t.store, keysName, tablesFolder, latestName)
}

func (t *taking) errFinished() error {
	return fmt.Errorf("%s has a finished backup, or a continuous one, which is left alone: choose another location", t.store.URL(""))
}

func checkFree(ctx context.Context, s store, names ...string) error {
	for _, name := range names {
		if taken, err := s.Has(ctx, name); err != nil {
			return err
		} else if taken {
			return fmt.Errorf("%s is in the way: choose another location", s.URL(name))
		}
	}
	return nil
}

func (t *taking) manifestOf(tables []Table) Manifest {
	return Manifest{Snapshot: t.plan.Snapshot, SnapshotTS: t.plan.SnapshotTS, SnapshotTime: t.plan.SnapshotTime, Recipients: t.plan.Recipients, MissingSources: t.plan.MissingSources,
		Schedules: t.plan.Settings.Schedules, Drops: t.plan.Settings.Drops, Tables: tables}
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
	if err := t.EncryptTo.checkSame(saved.Recipients, t.store.URL("")); err != nil {
		return nil, err
	}
	t.plan = saved // where locks keep nobody out, two shards must write the same keys, although they may have been told of different ones
	work, err := t.listWork(ctx)
	if err != nil {
		return nil, err
	}
	var tables []Table
	for _, table := range layOut(t.plan.Backup) {
		if t.Shard.N > 1 && slices.ContainsFunc(table.numbers(client.Shard{}), func(n int) bool { return !work[receiptName(t.plan.SnapshotTS, n)] }) {
			return nil, t.depart(ctx, work)
		}
		parts, err := t.collect(ctx, table)
		if err != nil {
			return nil, err
		}
		tables = append(tables, Table{Definition: table.Definition, Parts: parts, Source: table.Source})
	}
	m := t.manifestOf(tables)
	return &m, t.publish(ctx, &m)
}

// publish writes the keys, and then the manifest.
func (t *taking) publish(ctx context.Context, m *Manifest) error {
	keys, sum, err := t.plan.keysFile()
	switch {
	case err != nil:
	case t.format() == plainFormat:
		m.KeysSHA256, err = sum, writeAll(ctx, t.store, keysName, keys)
	default:
		m.Keys, err = writeFileOf(ctx, t.store, "keys."+newTag()+".json"+t.EncryptTo.suffix(), keys)
	}
	if err != nil {
		return err
	}
	text, _, err := wrap(t.format(), m)
	if err == nil {
		err = t.store.Create(ctx, manifestName, text)
	}
	if errors.Is(err, fs.ErrExist) {
		return t.errFinished()
	}
	return err
}

// tidy lets go of a finished backup's instant, and of the files that served only to resume it.
func (t *taking) tidy(ctx context.Context, m Manifest) error {
	if err := t.release(ctx, m); err != nil {
		return fmt.Errorf("the backup is whole, but the cluster may still hold its instant, so run it again: %w", err)
	}
	if err := errors.Join(t.removeUnlisted(ctx, m), t.removeUnfinishedPartial(ctx)); err != nil {
		return fmt.Errorf("the backup is whole, but has files that it does not need, so run it again: %w", err)
	}
	if !t.isOnDisk() {
		_ = t.store.DiscardDrafts(ctx, tablesFolder) // the key may lack the right, and a rule of the bucket can do the same
	}
	_ = t.store.Remove(ctx, workFolder) // on a shared folder, another shard may still have a file open
	return t.store.Remove(ctx, planName)
}

// removeUnlisted removes the parts that a finished backup does not need. Other runs leave such parts, and a shard's own folder may have brought some.
func (t *taking) removeUnlisted(ctx context.Context, m Manifest) error {
	listed := map[string]bool{}
	for _, table := range m.Tables {
		for _, p := range table.Parts {
			listed[p.Name] = true
		}
	}
	return t.removeParts(ctx, func(name string) bool { return !listed[name] })
}

// release ends the snapshots, and the exports that killed runs have left.
func (t *taking) release(ctx context.Context, m Manifest) error {
	keys, err := t.Client.Keys(ctx)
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
		byAdmin := func(k client.Key) bool { return k.Name == e.Owner && k.Role == "admin" }
		if err == nil && slices.Contains(snapshots, e.Snapshot) && e.Reason == "" && slices.ContainsFunc(keys, byAdmin) {
			err = t.Client.DeleteExport(ctx, e.ID)
		}
	}
	return err
}
