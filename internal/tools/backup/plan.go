package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
)

const (
	snapshotPrefix = "cluster-backup"
	partialPrefix  = snapshotPrefix + ".partial"
	// beginTries is how many instants a backup takes, if columns keep changing just after each.
	beginTries = 10
)

var errBegunAgain = errors.New("another shard, or another tidemark backup, has begun the backup again at a later instant: run this one again")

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

// plan is what an unfinished backup is to hold.
type plan struct {
	client.Backup
	Recipients Recipients `json:"recipients,omitempty"`
	// SealedKeys is the file of keys, if that is encrypted. The settings then lack what it has.
	SealedKeys []byte `json:"sealed_keys,omitempty"`
}

func newPlan(backup client.Backup, to Recipients) (p plan, err error) {
	p = plan{Backup: backup, Recipients: to}
	if len(to) == 0 {
		return p, nil
	}
	text, _, err := p.keysFile()
	if err == nil {
		p.SealedKeys, err = to.seal(text)
	}
	p.Settings.Keys, p.Settings.SigningKey, p.Settings.Withheld = nil, nil, nil
	for i := range p.Tables {
		p.Tables[i].Checksum = ""
	}
	return p, err
}

// keysFile returns no hash of one that is encrypted.
func (p plan) keysFile() (text []byte, sum string, _ error) {
	if p.SealedKeys != nil {
		return p.SealedKeys, "", nil
	}
	return wrap(plainFormat, client.Settings{Keys: p.Settings.Keys, SigningKey: p.Settings.SigningKey, Withheld: p.Settings.Withheld})
}

// readPlan returns an empty plan if there is none.
func readPlan(ctx context.Context, s store) (p plan, _ error) {
	if _, err := readJSON(ctx, s, planName, &p); !errors.Is(err, fs.ErrNotExist) {
		return p, err
	}
	return p, nil
}

// lockPlan returns the plan of an unfinished backup. Until unlock is called, no other shard finishes that or begins again.
func (t *taking) lockPlan(ctx context.Context) (saved plan, unlock func(), err error) {
	unlock, _ = t.store.Lock(ctx, workFolder+"plan.lock") // it fails only once ctx has ended
	if err = errors.Join(ctx.Err(), t.checkFolder(ctx)); err == nil {
		saved, err = readPlan(ctx, t.store)
	}
	if err != nil {
		unlock()
	}
	return saved, unlock, err
}

// settlePlan finds the backup that the folder has begun, or else begins one.
func (t *taking) settlePlan(ctx context.Context) (err error) {
	if t.plan, err = readPlan(ctx, t.store); err != nil {
		return err
	}
	earlier := t.plan.SnapshotTS
	if earlier != 0 {
		if err := t.EncryptTo.checkSame(t.plan.Recipients, t.store.URL("")); err != nil {
			return err
		}
		if goesOn, err := t.canGoOn(ctx); goesOn || err != nil {
			return err
		}
		t.plan = plan{}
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
		return false, fmt.Errorf("%s has an unfinished backup named %q: go on with that, or choose another folder", t.store.URL(""), name)
	}
	live, err := t.Client.Snapshots(ctx)
	if err != nil {
		return false, err
	}
	if slices.ContainsFunc(live, func(s client.Snapshot) bool { return s.Name == t.plan.Snapshot && s.SnapshotTS == t.plan.SnapshotTS }) || t.hasItsParts(ctx) {
		return true, nil
	}
	return false, t.checkCluster(ctx)
}

// hasItsParts reports whether the shard has no more use for the instant. With the other machines' folders, its parts may make a whole backup.
func (t *taking) hasItsParts(ctx context.Context) bool {
	return !slices.ContainsFunc(layOut(t.plan.Backup), func(l layout) bool {
		return slices.ContainsFunc(l.numbers(t.Shard), func(number int) bool {
			r, err := t.readReceipt(ctx, l, number)
			return err != nil || r.checkSize(ctx, t.store) != nil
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
	return errors.Join(fmt.Errorf("the unfinished backup in %s may be of another cluster, so it is left alone", t.store.URL("")), err)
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
			snapshot = t.snapshotFor(newTag(), 1)
			if err := t.writeJSON(ctx, planName, plan{Backup: client.Backup{Snapshot: snapshot}}); err != nil {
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
	switch {
	case saved.SnapshotTS == t.plan.SnapshotTS && saved.SnapshotTS != 0: // a cluster without tables has no timestamp to tell its plan from none
		return t.EncryptTo.checkSame(saved.Recipients, t.store.URL(""))
	case saved.SnapshotTS == 0 || saved.SnapshotTS == earlier:
		if err := t.writeJSON(ctx, planName, t.plan); err != nil || !t.isOnDisk() { // without locks, another may be finishing with those parts
			return err
		}
		return t.removeParts(ctx, func(name string) bool { return !strings.Contains(name, "-"+t.plan.SnapshotTS.String()+".") })
	}
	return errBegunAgain
}

func (t *taking) removeParts(ctx context.Context, unwanted func(name string) bool) error {
	names, err := t.store.List(ctx, tablesFolder, "")
	if err != nil {
		return err
	}
	return t.store.Remove(ctx, slices.DeleteFunc(names, func(name string) bool {
		return !strings.Contains(name, "/part-") || !strings.HasSuffix(strings.TrimSuffix(name, encryptedSuffix), partSuffix) || !unwanted(name)
	})...)
}
