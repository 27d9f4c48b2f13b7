package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
)

const (
	snapshotPrefix = "cluster-backup"
	partialPrefix  = snapshotPrefix + ".partial"
	// beginTries is how many instants a backup takes, if columns keep changing just after each.
	beginTries = 10
)

var errBegunAgain = errors.New("another shard has begun the backup again at a later instant: run this one again")

// snapshotFor names the snapshot of one attempt at a backup, counting from 1. A snapshot's name cannot be used twice.
func (t *taking) snapshotFor(name string, attempt int) string {
	switch {
	case t.only != nil:
		return fmt.Sprintf("%s%d-%s", partialPrefix, attempt, name)
	case attempt == 1:
		return snapshotPrefix + "-" + name
	}
	return fmt.Sprintf("%s.%d-%s", snapshotPrefix, attempt, name)
}

func nameOf(snapshot string) string {
	_, name, _ := strings.Cut(strings.TrimPrefix(snapshot, snapshotPrefix), "-")
	return name
}

// readPlan returns an empty plan if the folder has none.
func (f folder) readPlan() (plan client.Backup, _ error) {
	if _, err := readJSON(f.plan(), &plan); !errors.Is(err, fs.ErrNotExist) {
		return plan, err
	}
	return plan, nil
}

// lockPlan returns the plan of an unfinished backup. Until unlock is called, no other shard finishes that or begins again.
func (t *taking) lockPlan(ctx context.Context) (saved client.Backup, unlock func(), err error) {
	lock := flock.New(t.work() + "plan.lock")
	_, _ = lock.TryLockContext(ctx, lockGrace/100) // a file system without locks keeps nobody out
	unlock = func() { _ = lock.Close() }
	if err = errors.Join(ctx.Err(), t.checkFolder()); err == nil {
		saved, err = t.readPlan()
	}
	if err != nil {
		unlock()
	}
	return saved, unlock, err
}

// settlePlan finds the backup that the folder has begun, or else begins one.
func (t *taking) settlePlan(ctx context.Context) (err error) {
	if t.plan, err = t.readPlan(); err != nil {
		return err
	}
	earlier := t.plan.SnapshotTS
	if earlier != 0 {
		if goesOn, err := t.canGoOn(ctx); goesOn || err != nil {
			return err
		}
		t.plan = client.Backup{}
	}
	begin := t.beginNamed
	if t.given == "" {
		begin = t.beginUnnamed
	}
	if err := begin(ctx); err != nil || !t.hasShare() {
		return err
	}
	if earlier != 0 {
		t.Notify("beginning again, because the cluster no longer holds the instant of the unfinished backup")
	}
	return t.savePlan(ctx, earlier)
}

func (t *taking) canGoOn(ctx context.Context) (bool, error) {
	if name := nameOf(t.plan.Snapshot); t.given != "" && t.given != name {
		return false, fmt.Errorf("%s has an unfinished backup named %q: go on with that, or choose another folder", t.folder, name)
	}
	live, err := t.Client.Snapshots(ctx)
	if err != nil {
		return false, err
	}
	if slices.ContainsFunc(live, func(s client.Snapshot) bool { return s.Name == t.plan.Snapshot && s.SnapshotTS == t.plan.SnapshotTS }) || t.hasItsParts() {
		return true, nil
	}
	if t.given == "" {
		return false, nil
	}
	return false, t.checkCluster(ctx)
}

// hasItsParts reports whether the shard has no more use for the instant. With the other machines' folders, its parts may make a whole backup.
func (t *taking) hasItsParts() bool {
	return !slices.ContainsFunc(layOut(t.plan), func(l layout) bool {
		return slices.ContainsFunc(l.numbers(t.Shard), func(number int) bool {
			var r receipt
			_, err := readJSON(t.receipt(t.plan.SnapshotTS, number), &r)
			return err != nil || r.checkSize(t.part(t.plan.SnapshotTS, l.Definition.Name, number)) != nil
		})
	})
}

// checkCluster refuses to give up an instant unless this cluster says that it has ended.
func (t *taking) checkCluster(ctx context.Context) (err error) {
	var e client.Export
	for _, table := range t.plan.Tables {
		e, err = t.Client.StartExport(ctx, client.NewIdempotencyKey(), client.ExportRequest{Table: table.Definition.Name, Snapshot: t.plan.Snapshot})
		if client.CodeOf(err) != client.TableNotFound {
			break
		}
	}
	if err == nil {
		_ = t.Client.DeleteExport(ctx, e.ID) // otherwise it ends as idle
	} else if client.CodeOf(err) == client.SnapshotExpired {
		return nil
	}
	return errors.Join(fmt.Errorf("the unfinished backup in %s may be of another cluster, so it is left alone", t.folder), err)
}

// beginNamed passes over the attempts whose instants the cluster has ended by itself, so every shard comes to the same one.
func (t *taking) beginNamed(ctx context.Context) (err error) {
	for attempt := 1; ; attempt++ {
		t.plan, err = t.begin(ctx, t.snapshotFor(t.given, attempt))
		switch ended, _ := errors.AsType[*client.Error](err); {
		case ended == nil || ended.Code != client.SnapshotExpired:
			return err
		case ended.Reason == base.EndReleased:
			return fmt.Errorf("the cluster no longer holds the instant of backup %q, which was finished or deleted: choose another name and folder: %w", t.given, err)
		}
	}
}

func (t *taking) beginUnnamed(ctx context.Context) (err error) {
	snapshot := t.plan.Snapshot
	for range beginTries {
		if snapshot == "" { // the name is saved first, or a kill could leave a snapshot that no run knows of
			snapshot = t.snapshotFor(strings.ToLower(rand.Text()[:12]), 1)
			if _, err := t.writeJSON(t.folder.plan(), client.Backup{Snapshot: snapshot}); err != nil {
				return err
			}
		}
		t.plan, err = t.begin(ctx, snapshot)
		if code := client.CodeOf(err); code != client.SnapshotExpired && code != client.ConditionFailed {
			return err
		}
		_ = t.Client.DeleteSnapshot(ctx, snapshot) // otherwise its lease runs out
		snapshot = ""
	}
	return err
}

// savePlan puts a new plan in the place of an earlier instant's, whose parts go. Of several shards, only the first does so.
func (t *taking) savePlan(ctx context.Context, earlier client.Timestamp) error {
	saved, unlock, err := t.lockPlan(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	switch saved.SnapshotTS {
	case t.plan.SnapshotTS:
		return nil
	case 0, earlier:
		if _, err := t.writeJSON(t.folder.plan(), t.plan); err != nil {
			return err
		}
		return t.removePartsBesides(t.plan.SnapshotTS)
	}
	return errBegunAgain
}

// removePartsBesides removes the parts of all other instants.
func (f folder) removePartsBesides(instant client.Timestamp) error {
	parts, err := fs.Glob(os.DirFS(f.tables()), "*/part-*"+partSuffix)
	for _, path := range parts {
		if !strings.HasSuffix(path, "-"+instant.String()+partSuffix) {
			err = errors.Join(err, os.RemoveAll(f.tables()+path))
		}
	}
	return err
}
