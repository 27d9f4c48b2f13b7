package backup

// Each instant builds on earlier files, which a rule of the bucket or a hand may delete. So a run looks for all that its last instant needs,
// and the next round stores again whatever is lost. It reads only a few of the files each time, since that is what costs.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"time"
)

const (
	// An audit delays the next by timePerEntry for each entry that it has read. So a small backup has one in each round, and the longest chain one in 8 minutes.
	timePerEntry = 50 * time.Millisecond
	// It reads files at random until it has sampleBytes, of which each counts as at least leastFileBytes. That is paced to sampleBytesPerSecond.
	sampleBytes, leastFileBytes, sampleBytesPerSecond = 8 << 20, 32 << 10, 256 << 10
	// theSettings stands for those among the names of tables.
	theSettings = ""
)

// auditor has one audit under way at a time, beside the rounds.
type auditor struct {
	journal
	running        *audit
	due, sampleDue time.Time
	lost           map[string]bool // what the next entry must store again
}

// audit is of one entry.
type audit struct {
	needs uint64
	done  chan struct{}

	entries, bytes int64            // that it has read
	lost           map[string]error // by table
	failure        error
}

func (w *writer) beginAudit(ctx context.Context) {
	a, head, now := &w.auditor, w.last, time.Now()
	if a.running != nil || a.lost != nil || !head.hasInstant() || now.Before(a.due) {
		return
	}
	run, samples := &audit{needs: head.needs(), done: make(chan struct{})}, !now.Before(a.sampleDue)
	a.running = run
	w.beside.Go(func() {
		defer close(run.done)
		run.failure = run.check(ctx, a.journal, head, samples)
	})
}

// awaitAudit leaves a slow audit's findings to a later round.
func (w *writer) awaitAudit(ctx context.Context) {
	a, run := &w.auditor, w.auditor.running
	if run == nil {
		return
	}
	select {
	case <-run.done:
	case <-ctx.Done():
		return
	case <-time.After(min(w.terms.Every/4, time.Second)):
		return
	}
	now := time.Now()
	a.running, a.due = nil, now.Add(time.Duration(run.entries)*timePerEntry)
	if run.bytes > 0 {
		a.sampleDue = now.Add(time.Duration(run.bytes) * (time.Second / sampleBytesPerSecond))
	}
	switch {
	case run.needs < w.last.Needed: // pruning has overtaken it
	case run.failure != nil:
		w.Notify(fmt.Sprintf("could not look for lost files, and will try again: %v", run.failure))
	case len(run.lost) > 0:
		a.lost = map[string]bool{}
		var one error
		for table, err := range run.lost {
			a.lost[table], one = true, err
		}
		w.Notify(fmt.Sprintf("earlier instants cannot be restored whole, so this round stores again what they have lost, and 'tidemark verify' fails until they are pruned: %v", one))
	}
}

// neededFile is one that a restore of some table reads.
type neededFile struct {
	File
	table string
}

// check fails only if the store does.
func (a *audit) check(ctx context.Context, j journal, head entry, samples bool) error {
	a.entries, a.lost = int64(head.Number-a.needs), map[string]error{}
	files := []neededFile{{head.Settings.File, theSettings}}
	m, err := j.manifestAt(ctx, head, func(string) bool { return true })
	if isUnreachable(err) {
		return err
	}
	for _, l := range head.Tables {
		if err != nil {
			a.lost[l.Name] = err
		}
	}
	for _, t := range m.Tables {
		for _, p := range t.storedParts() {
			files = append(files, neededFile{p.File, t.Definition.Name})
		}
	}
	sizes, err := j.Sizes(ctx, dataFolder, filesOf(a.needs))
	if err != nil {
		return err
	}
	for _, f := range files {
		if size, listed := sizes[f.Name]; !listed {
			a.lost[f.table] = fmt.Errorf("%s is missing", j.URL(f.Name))
		} else if size != f.FileBytes {
			a.lost[f.table] = f.checkLength(j.store, size)
		}
	}
	if !samples {
		return nil
	}
	return a.readSome(ctx, j.store, files)
}

func (a *audit) readSome(ctx context.Context, s store, files []neededFile) error {
	rand.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	for _, f := range files {
		if a.bytes >= sampleBytes {
			break
		}
		a.bytes += max(f.FileBytes, leastFileBytes)
		err := f.check(ctx, s, nil) // its hash is that of the stored bytes, so it needs no key
		if _, damaged := errors.AsType[*damageError](err); damaged || errors.Is(err, fs.ErrNotExist) {
			a.lost[f.table] = err
		} else if err != nil {
			return err
		}
	}
	return nil
}
