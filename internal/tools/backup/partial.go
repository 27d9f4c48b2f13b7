package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
)

// saveWhatServes follows a run that the cluster has failed. If some tables are down, it backs up the others in a folder of their own.
// That never passes for the whole backup, so it returns what to add to the run's error.
func (t *taking) saveWhatServes(ctx context.Context) error {
	serving, down := t.sortTables(ctx)
	if len(serving) == 0 || len(down) == 0 {
		return nil
	}
	job := t.Job
	job.Location = t.store.URL(partialFolder)
	part := newTaking(job, t.store.Sub(partialFolder), t.given)
	if m, err := readManifest(ctx, part.store); err == nil && !seems(ctx, part.store, planName) {
		return fmt.Errorf("%s has the tables that served at %s, and is left alone", job.Location, m.SnapshotTime.UTC().Format("2006-01-02 15:04:05 MST"))
	}
	part.only = serving
	t.Notify(fmt.Sprintf("saving every table but %s in %s", strings.Join(down, ", "), job.Location))
	switch summary, err := part.take(ctx); {
	case err != nil:
		return fmt.Errorf("nor could the tables that serve be saved: %w", err)
	case !summary.Finished:
		return fmt.Errorf("this shard's parts of the tables that serve are saved in %s, and the last shard finishes that", job.Location)
	}
	return fmt.Errorf("the tables that serve are saved in %s, which can be restored", job.Location)
}

// sortTables returns no table unless the cluster soon says which are down.
func (t *taking) sortTables(ctx context.Context) (serving, down []string) {
	ctx, cancel := context.WithTimeout(ctx, answerGrace)
	defer cancel()
	status, unsaid := t.Client.Status(ctx)
	tables, unlisted := t.Client.Tables(ctx)
	if errors.Join(unsaid, unlisted) != nil {
		return nil, nil
	}
	for _, table := range tables {
		if slices.ContainsFunc(status.Outages, func(o client.Outage) bool { return o.Table == table.Name }) || slices.Contains(status.LostRows, table.Name) {
			down = append(down, table.Name)
		} else {
			serving = append(serving, table.Name)
		}
	}
	return serving, down
}

// begin asks for the instant of some snapshot, which is of every table unless the run is for only some.
func (t *taking) begin(ctx context.Context, snapshot string) (plan, error) {
	if t.only != nil {
		_, err := t.Client.CreateSnapshot(ctx, client.SnapshotRequest{Name: snapshot, Tables: t.only, LeaseSeconds: t.LeaseSeconds})
		if err != nil && client.CodeOf(err) != client.AlreadyExists { // another shard has chosen the tables
			return plan{}, err
		}
	}
	backup, err := t.Client.BeginBackup(ctx, client.BackupRequest{Snapshot: snapshot, LeaseSeconds: t.LeaseSeconds})
	if err != nil {
		return plan{}, err
	}
	NoteWithheld(t.Notify, backup.Settings.Withheld)
	return newPlan(backup, t.EncryptTo)
}

func isPartial(snapshot string) bool { return strings.HasPrefix(snapshot, partialPrefix) }

// partialInstants returns the snapshots of the partial backups that were begun for a whole one, on any machine.
func (t *taking) partialInstants(ctx context.Context, whole Manifest) (names []string, _ error) {
	own, _ := readPlan(ctx, t.store.Sub(partialFolder)) // one that cannot be read names nothing
	live, err := t.Client.Snapshots(ctx)
	for _, s := range live {
		if isPartial(s.Name) && (s.Name == own.Snapshot || nameOf(s.Name) == nameOf(whole.Snapshot)) {
			names = append(names, s.Name)
		}
	}
	return names, err
}

// removeUnfinishedPartial leaves one that was finished.
func (t *taking) removeUnfinishedPartial(ctx context.Context) error {
	part := t.store.Sub(partialFolder)
	finished, err := part.Has(ctx, manifestName)
	if err != nil || finished || !seems(ctx, part, workFolder) {
		return err
	}
	return t.store.Remove(ctx, partialFolder+"/")
}
