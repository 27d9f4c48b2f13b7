package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/bucket"
)

// partTries keeps a bucket's hiccup from costing a copy of hours.
const partTries = 3

// takeRound stores the next instant, and adds its entry.
func (w *writer) takeRound(ctx context.Context) error {
	began := time.Now()
	w.beginAudit(ctx)
	instant, err := w.Client.BeginRound(ctx, w.id, client.RoundRequest{Round: w.round, LeaseSeconds: w.LeaseSeconds})
	if err == nil {
		err = w.checkLocation(ctx)
	}
	if err != nil {
		return err
	}
	w.awaitAudit(ctx)
	e := w.last.successor(w.name)
	e.Round, e.Snapshot, e.SnapshotTS, e.moment = w.round, instant.Snapshot, instant.SnapshotTS, moment{instant.SnapshotTime, w.terms.Every}
	e.MissingSources = instant.MissingSources
	if !slices.Equal(e.MissingSources, w.last.MissingSources) || w.last.Takeover {
		w.noteMissing(e.MissingSources)
	}
	folder := fmt.Sprintf("%s%s-%d/", filesOf(e.Number), w.name, e.Round)
	settings, err := w.storeInstant(ctx, &e, instant, folder)
	if err == nil {
		err = w.EncryptTo.sealChecksums(&e)
	}
	if err == nil {
		err = w.checkCluster()
	}
	if err == nil { // again, since whole copies may have taken hours
		err = w.checkLocationPatiently(ctx)
	}
	if err != nil {
		_ = w.Remove(ctx, folder) // otherwise pruning does
		return err
	}
	report := reportOf(&e)
	due := w.planCopies(&e)
	e.retain(w.pruner.kept())
	if err := w.append(ctx, e); errors.Is(err, fs.ErrExist) {
		return w.errTakenOver()
	} else if err != nil {
		return err
	}
	w.settings, w.auditor.lost, report.Seconds = settings, nil, time.Since(began).Seconds()
	w.noteCopies(instant, due)
	w.pruner.note(w.last)
	w.report(report)
	return nil
}

func (w *writer) noteMissing(sources []string) {
	for _, name := range sources {
		w.Notify(fmt.Sprintf("the tables of source %q are left out until it has a whole state, and the backup counts as behind meanwhile", name))
	}
}

func reportOf(e *entry) Round {
	r := Round{SnapshotTS: e.SnapshotTS, SnapshotTime: e.Time, Copied: []string{}, MissingSources: e.MissingSources}
	for _, l := range e.Tables {
		rows, _, fileBytes := sumOf(l.Changes)
		if l.Copy != nil && l.Rows > 0 {
			_, _, fileBytes = sumOf(l.Copy.Parts)
			r.Copied = append(r.Copied, l.Name)
		}
		r.ChangedRows, r.FileBytes = r.ChangedRows+rows, r.FileBytes+fileBytes
	}
	return r
}

// storeInstant writes an entry's files, and returns its settings as they are stored.
func (w *writer) storeInstant(ctx context.Context, e *entry, instant client.Backup, folder string) ([]byte, error) {
	settings, _, err := wrap(continuousFormat, instant.Settings)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(settings, w.settings) {
		NoteWithheld(w.Notify, instant.Settings.Withheld)
	}
	e.Settings, e.Tables = w.last.Settings, make([]link, len(instant.Tables))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partsAtOnce)
	if !bytes.Equal(settings, w.settings) || w.auditor.lost[theSettings] || e.isStale(e.Settings.mark, w.terms.keepForCopies()) {
		group.Go(func() error {
			sealed, err := w.EncryptTo.seal(settings)
			if err != nil {
				return err
			}
			e.Settings.mark = e.mark()
			e.Settings.File, err = writeFileOf(ctx, w.store, folder+"settings.json"+w.EncryptTo.suffix(), sealed)
			return err
		})
	}
	room := semaphore.NewWeighted(bytesAtOnce)
	for i, table := range instant.Tables {
		group.Go(func() (err error) {
			e.Tables[i], err = w.storeTable(ctx, saving{w.Job, w.store, instant, table, folder, room}, e.mark())
			return err
		})
	}
	return settings, group.Wait()
}

// storeTable stores a table's changes since the last entry if the cluster can tell them, and otherwise all of it.
func (w *writer) storeTable(ctx context.Context, s saving, at mark) (link, error) {
	l := link{Name: s.table.Definition.Name, SnapshotTS: s.timestamp(), Source: s.table.Source, totals: totals{Rows: s.table.Rows, Bytes: s.table.Bytes}}
	checksum, err := client.ParseChecksum(s.table.Checksum)
	l.Checksum, l.Estimated = checksum, err != nil
	if before := w.last.link(l.Name); before != nil && s.table.Rows > 0 && !w.auditor.lost[l.Name] {
		changes, err := s.changes(ctx, w.last.Snapshot, before.SnapshotTS)
		if _, unknown := errors.AsType[unknownChanges](err); !unknown {
			l.follow(before, changes)
			return l, err
		}
		w.Notify(fmt.Sprintf("copying table %q whole: %v", l.Name, err))
	}
	whole, err := s.whole(ctx)
	l.beginWith(whole, at)
	return l, err
}

// saving stores one table of an instant.
type saving struct {
	Job
	store   store
	instant client.Backup
	table   client.BackupTable
	folder  string
	room    *semaphore.Weighted
}

// unknownChanges says why the cluster cannot tell what has changed since an earlier instant.
type unknownChanges struct{ why string }

func (e unknownChanges) Error() string { return e.why }

// timestamp is earlier than the instant if the table is of a source that was amid a transaction then.
func (s saving) timestamp() client.Timestamp { return cmp.Or(s.table.SnapshotTS, s.instant.SnapshotTS) }

func (s saving) changes(ctx context.Context, since string, sinceTS client.Timestamp) ([]TablePart, error) {
	export, err := s.start(ctx, since)
	switch client.CodeOf(err) {
	case client.SnapshotNotFound, client.SnapshotExpired:
		return nil, unknownChanges{"the cluster no longer holds its last instant"}
	case client.BadRequest:
		return nil, unknownChanges{"it has been replaced or altered, or has a column _op"}
	}
	if err != nil {
		return nil, err
	}
	defer s.endExport(ctx, export)
	if export.SinceTS != sinceTS {
		return nil, unknownChanges{"the cluster holds another instant in place of its last"}
	}
	return s.fetch(ctx, export)
}

func (s saving) whole(ctx context.Context) (Table, error) {
	t := Table{Definition: s.table.Definition, Parts: []TablePart{{}}}
	if s.table.Rows == 0 {
		return t, nil
	}
	export, err := s.start(ctx, "")
	if err != nil {
		return t, fmt.Errorf("table %q: %v", t.Definition.Name, err) //nolint:errorlint // a table that has been deleted and made again gives a bad request, which must not end the run
	}
	defer s.endExport(ctx, export)
	t.Parts, err = s.fetch(ctx, export)
	return t, err
}

func (s saving) start(ctx context.Context, since string) (client.Export, error) {
	return s.Client.StartExport(ctx, client.NewIdempotencyKey(), client.ExportRequest{
		Table: s.table.Definition.Name, Snapshot: s.instant.Snapshot, Since: since, LeaseSeconds: s.LeaseSeconds, ForBackup: true,
	})
}

func (s saving) fetch(ctx context.Context, export client.Export) ([]TablePart, error) {
	export, err := s.Client.AwaitExport(ctx, export, nil)
	if err != nil {
		return nil, fmt.Errorf("table %q: %w", s.table.Definition.Name, err)
	} else if export.SnapshotTS != s.timestamp() {
		return nil, fmt.Errorf("the cluster has lost the instant of snapshot %q", s.instant.Snapshot)
	}
	table := layout{BackupTable: client.BackupTable{Definition: s.table.Definition, Rows: export.Rows, Bytes: export.Bytes}, parts: partsFor(export.Bytes)}
	d, receipts := download{s.Job, s.store, table, export, func(int64) {}}, make([]receipt, table.parts)
	err = table.eachPart(ctx, client.Shard{}, s.room, func(ctx context.Context, number int) (err error) {
		for try := 1; ; try++ { // each under a name of its own, since a write that has failed may still take effect
			receipts[number], err = d.part(ctx, fmt.Sprintf("%s%s-%d.%d", s.folder, table.Definition.Name, number, try), number)
			if try == partTries || !errors.Is(err, bucket.ErrUnavailable) || table.parts == 1 {
				return err
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return table.join(receipts)
}
