package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/bucket"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// continuousSince is the first cluster version that keeps a record of continuous backups.
	continuousSince = 6
	// DefaultKeep is for how long a continuous backup keeps its instants.
	DefaultKeep = 35 * 24 * time.Hour
	// leastLease lets a backup that was stopped for a night go on by changes, and a copy of terabytes finish.
	leastLease = 8 * time.Hour
	// A round that has failed is tried again after firstPause, and then after twice as long each time, up to longestPause or the interval.
	firstPause, longestPause = 250 * time.Millisecond, 15 * time.Second
)

// Pace says how a continuous backup runs.
type Pace struct {
	// Every and Keep, and the job's lease, are as in the last run unless they are set.
	Every, Keep time.Duration
	// MovedTo is the name of a cluster that may go on with the backup of one from whose folders it came.
	MovedTo string
	// Covered is told of each instant, once that can be restored.
	Covered func(Round)
}

// Round says what a continuous backup has stored of an instant.
type Round struct {
	SnapshotTS   client.Timestamp `json:"snapshot_ts,string"`
	SnapshotTime time.Time        `json:"snapshot_time"`
	Copied       []string         `json:"copied"` // the tables that needed a whole copy
	ChangedRows  int64            `json:"changed_rows"`
	FileBytes    int64            `json:"file_bytes"`
	// MissingSources are as in [Manifest]. The cluster does not count such an instant as covered.
	MissingSources []string `json:"missing_sources,omitempty"`
	// Seconds runs from the request for the instant until it could be restored.
	Seconds float64 `json:"seconds"`
}

// writer is one run of a continuous backup. All of its state is in the journal's last entry, and the cluster holds that entry's instant.
type writer struct {
	Job
	journal
	given, terms terms
	movedTo      string
	report       func(Round)

	name   string // of this run
	origin string // the manifest's hash
	last   entry
	round  uint64 // the latest that it has told the cluster of

	settings []byte // those of the last entry, if this run has stored them
	copying  *copying
	pruner   pruner
	auditor  auditor
	beside   sync.WaitGroup
}

// fatalError ends a run, which outlasts any other failure.
type fatalError struct{ error }

func (e fatalError) Unwrap() error { return e.error }

func isFatal(err error) bool {
	_, fatal := errors.AsType[fatalError](err)
	return fatal || isRefusal(err) || slices.Contains([]client.Code{client.Unauthorized, client.Forbidden, client.BadRequest}, client.CodeOf(err))
}

// Continue begins a continuous backup or goes on with one, and returns nil once ctx has ended. If another run is writing it, that one fails.
func Continue(ctx context.Context, job Job, pace Pace) error {
	s, err := openStore(ctx, job.Location)
	if err != nil {
		return err
	}
	w := &writer{Job: job, journal: journal{store: s}, given: terms{Every: pace.Every, Keep: pace.Keep}, movedTo: pace.MovedTo, report: pace.Covered, name: newTag()}
	if job.LeaseSeconds != nil {
		w.given.LeaseSeconds = *job.LeaseSeconds
	}
	w.terms.Every = cmp.Or(pace.Every, DefaultInterval) // until the journal has been read
	running, stop := context.WithCancel(ctx)
	defer w.beside.Wait()
	defer stop()
	err = w.takeOver(running)
	for errors.Is(err, bucket.ErrUnavailable) && wait.For(ctx, min(longestPause, w.terms.Every)) == nil { // it has answered once, so its address is right
		w.Notify(fmt.Sprintf("could not begin, and will try again: %v", err))
		err = w.takeOver(running)
	}
	if err == nil {
		w.pruner = pruner{journal: w.journal, keep: w.terms.Keep, notify: job.Notify, heads: make(chan entry, 1)}
		w.beside.Go(func() { w.pruner.run(running) })
		w.auditor.journal = w.journal
		err = w.loop(running)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (w *writer) loop(ctx context.Context) error {
	for due, pause := time.Now(), firstPause; ; {
		err := w.advance(ctx)
		if err == nil {
			w.beginCopies(ctx)
			err = wait.For(ctx, time.Until(due))
		}
		began := time.Now()
		if err == nil {
			err = w.takeRound(ctx)
		}
		if err == nil {
			due, pause = began.Add(w.terms.Every), firstPause
			continue
		}
		if !isFatal(err) {
			err = cmp.Or(w.checkOwner(ctx), err)
		}
		if isFatal(err) || ctx.Err() != nil {
			return err
		}
		w.Notify(fmt.Sprintf("a round has failed, and will be tried again: %v", err))
		_ = wait.For(ctx, pause) // the next call sees that ctx has ended
		pause = min(2*pause, longestPause, w.terms.Every)
	}
}

// advance tells the cluster of the last entry, and so lets it release every other instant.
func (w *writer) advance(ctx context.Context) error {
	w.round++
	state := client.ContinuousBackup{ID: w.id, Location: w.label(), IntervalSeconds: w.terms.Every.Seconds(), Round: w.round, KeepRound: w.last.Round, CoveredAt: w.last.lastWhole()}
	err := w.Client.AdvanceBackup(ctx, state)
	if client.CodeOf(err) == client.ConditionFailed { // only the journal says who writes
		_, err := w.findRound(ctx)
		if err != nil {
			return err
		}
	}
	return err
}

// label returns the location as the cluster shows it.
func (w *writer) label() string {
	label := w.URL("")
	if d, is := w.store.(*disk); is {
		label, _ = filepath.Abs(d.root) // it is only for people
	}
	return fmt.Sprintf("%.250s", strings.Map(func(r rune) rune { return max(r, ' ') }, strings.ToValidUTF8(label, "?")))
}

// findRound goes past the rounds that the cluster has heard of, and returns the cluster's id.
func (w *writer) findRound(ctx context.Context) (cluster string, _ error) {
	known, err := w.Client.Backups(ctx)
	for _, b := range known.Backups {
		if b.ID == w.id {
			w.round = max(w.round, b.Round)
		}
	}
	return known.Cluster, err
}

func (w *writer) errTakenOver() error {
	return fatalError{fmt.Errorf("another tidemark backup has taken over %s, so this one stops", w.URL(""))}
}

// checkOwner fails if another run is known to have written an entry.
func (w *writer) checkOwner(ctx context.Context) error {
	if later, _ := w.list(ctx, w.last.Number); len(later) > 0 {
		return w.errTakenOver()
	}
	return nil
}

// checkLocation ends the run if someone has emptied the location, or put an earlier state or another backup there.
// A later instant could not be restored, and its files could spoil that other backup.
func (w *writer) checkLocation(ctx context.Context) error {
	if err := w.checkUnchanged(ctx, manifestName, w.origin); err != nil {
		return err
	}
	err := w.checkUnchanged(ctx, entryName(w.last.Number), w.last.sha256)
	if isFatal(err) {
		return cmp.Or(w.checkOwner(ctx), err) // a later writer may have pruned it
	}
	return err
}

// checkLocationPatiently outlasts a bucket's outage, which would otherwise cost all that the round has stored.
func (w *writer) checkLocationPatiently(ctx context.Context) error {
	for pause := firstPause; ; pause = min(2*pause, longestPause, w.terms.Every) {
		err := w.checkLocation(ctx)
		if !errors.Is(err, bucket.ErrUnavailable) || ctx.Err() != nil {
			return err
		}
		w.Notify(fmt.Sprintf("could not check the location, and will try again: %v", err))
		_ = wait.For(ctx, pause) // the next call sees that ctx has ended
	}
}

func (w *writer) checkUnchanged(ctx context.Context, name, sum string) error {
	text, err := readAll(ctx, w.store, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if e, err := unwrap(text, name, new(struct{})); err != nil || e.SHA256 != sum {
		return fatalError{fmt.Errorf("%s no longer has this backup's %s, so the backup stops: put that back, or begin another", w.URL(""), name)}
	}
	return nil
}

// takeOver makes this run the writer, and clears away what the last one left unfinished.
func (w *writer) takeOver(ctx context.Context) (err error) {
	if err := w.settleOrigin(ctx); err != nil {
		return err
	}
	var before entry
	for err = fs.ErrExist; errors.Is(err, fs.ErrExist); {
		if before, err = w.readLast(ctx); err != nil {
			return err
		}
		if _, err := w.findRound(ctx); err != nil {
			return err
		}
		if err := w.settleTerms(&before); err != nil {
			return err
		}
		first := before.takeover(w.name)
		first.Terms = w.terms
		err = w.append(ctx, first)
	}
	if err == nil { // a run that was paused may have taken a place that pruning had freed
		err = w.checkOwner(ctx)
	}
	if err != nil {
		return err
	}
	w.round = max(w.round, w.last.Round)
	if _, err := w.findRound(ctx); err != nil { // the last writer may have gone on meanwhile
		return err
	}
	if w.terms.Keep == 0 {
		w.Notify("the backup's last run did not record its --keep, so every instant stays until a run is given one")
	}
	left := []string{filesOf(w.last.Number)}
	if before.Copying != 0 {
		left = append(left, copiesOf(before.Copying))
	}
	if err := errors.Join(w.Remove(ctx, left...), w.DiscardDrafts(ctx, dataFolder), w.endExports(ctx)); err != nil {
		w.Notify(fmt.Sprintf("could not clear away all that the last run left: %v", err))
	}
	return nil
}

func (w *writer) readLast(ctx context.Context) (entry, error) {
	number, _, err := w.end(ctx)
	if err != nil {
		return entry{}, err
	} else if number == 0 {
		return entry{Backup: w.id}, writeJSON(ctx, w.store, latestName, continuousFormat, latest{Backup: w.id})
	}
	last, err := w.read(ctx, number)
	if err != nil && !isUnreachable(err) {
		return last, fmt.Errorf("the backup cannot go on, so choose another location: %w", err)
	}
	return last, err
}

// settleOrigin reads the manifest, or writes one if the location is free.
func (w *writer) settleOrigin(ctx context.Context) error {
	status, err := w.Client.Status(ctx)
	if err != nil {
		return err
	} else if status.ClusterVersion < continuousSince {
		return errors.New("a continuous backup needs cluster version 6: finish the upgrade")
	}
	cluster, err := w.findRound(ctx)
	if err != nil {
		return err
	}
	begun, err := w.Has(ctx, manifestName)
	if err == nil && !begun {
		err = w.begin(ctx, Manifest{Recipients: w.EncryptTo, Continuous: &Origin{ID: newTag(), Cluster: cluster}})
	}
	if err != nil {
		return err
	}
	m, err := readManifest(ctx, w.store)
	switch {
	case err != nil:
		return err
	case m.Continuous == nil:
		return fmt.Errorf("%s has a backup of one instant, which is left alone: choose another location", w.URL(""))
	case m.Continuous.Cluster != cluster: // or, after a disaster, an empty cluster would take the place of the only backup
		return fmt.Errorf("%s has the backup of another cluster, which is left alone: choose another location", w.URL(""))
	}
	w.id, w.origin = m.Continuous.ID, m.sha256
	if err := w.EncryptTo.checkSame(m.Recipients, w.URL("")); err != nil {
		return err
	}
	return w.Prepare(ctx, draftsFolder)
}

// begin leaves a manifest there, which may be another run's.
func (w *writer) begin(ctx context.Context, m Manifest) error {
	text, _, err := wrap(continuousFormat, m)
	if err != nil {
		return err
	}
	err = checkFree(ctx, w.store, workFolder, tablesFolder, latestName, journalFolder, dataFolder)
	if err == nil {
		err = w.Prepare(ctx, draftsFolder)
	}
	if err == nil {
		err = w.Create(ctx, manifestName, text)
	}
	if err != nil && seems(ctx, w.store, manifestName) {
		return nil
	}
	return err
}

// append adds an entry. It fails with [fs.ErrExist] if another run has written one in its place.
// A write that has failed may still take effect, so nothing else is tried until this one's fate is known.
func (w *writer) append(ctx context.Context, e entry) error {
	text, sum, err := wrap(continuousFormat, e)
	if err != nil {
		return err
	}
	for pause := firstPause; ; pause = min(2*pause, longestPause, w.terms.Every) {
		err := w.create(ctx, entryName(e.Number), text)
		if err == nil {
			break
		} else if errors.Is(err, fs.ErrExist) || isFatal(err) || ctx.Err() != nil {
			return err
		}
		w.Notify(fmt.Sprintf("could not add to the journal, and will try again: %v", err))
		_ = wait.For(ctx, pause) // the next call sees that ctx has ended
	}
	w.last, w.last.sha256 = e, sum
	if err := writeJSON(ctx, w.store, latestName, continuousFormat, latest{w.id, e.Number}); err != nil && ctx.Err() == nil {
		w.Notify(fmt.Sprintf("could not note the latest entry: %v", err)) // the next makes up for it
	}
	return nil
}

// create takes a file that has the same bytes for an earlier try's.
func (w *writer) create(ctx context.Context, name string, text []byte) error {
	taken := w.Create(ctx, name, text)
	if !errors.Is(taken, fs.ErrExist) {
		return taken
	}
	there, err := readAll(ctx, w.store, name)
	if err == nil && !bytes.Equal(there, text) || errors.Is(err, fs.ErrNotExist) {
		return taken
	}
	return err
}

func (w *writer) endExports(ctx context.Context) error {
	exports, err := w.Client.Exports(ctx)
	for _, e := range exports {
		if strings.HasPrefix(e.Snapshot, "backup/"+w.id+"/") {
			w.endExport(ctx, e)
		}
	}
	return err
}
