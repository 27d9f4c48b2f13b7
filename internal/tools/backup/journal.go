package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/client"
)

// The files and folders of a continuous backup, beside its manifest.
const (
	journalFolder = "journal/"
	dataFolder    = "data/"
	draftsFolder  = "backup.drafts/"
	// latestName has the number of an entry that has been written, so that a reader notices if the last are lost.
	latestName = "latest.json"
)

// entriesAtOnce is how many entries a search reads ahead.
const entriesAtOnce = 64

// Origin says whose a continuous backup is.
type Origin struct {
	ID      string `json:"id"`
	Cluster string `json:"cluster"`
}

type latest struct {
	Backup string `json:"backup"`
	Number uint64 `json:"number"`
}

func entryName(number uint64) string { return fmt.Sprintf("%s%012d.json", journalFolder, number) }

// filesOf returns the folder that has the files of an entry's instant.
func filesOf(number uint64) string { return fmt.Sprintf("%s%012d/", dataFolder, number) }

// journal reads a continuous backup.
type journal struct {
	store
	id string
}

func (j journal) read(ctx context.Context, number uint64) (e entry, _ error) {
	name := entryName(number)
	wrapped, err := readJSON(ctx, j.store, name, &e)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return e, fmt.Errorf("%s is missing: %w", j.URL(name), fs.ErrNotExist)
	case err != nil:
		return entry{}, err
	case e.Backup != j.id || e.Number != number:
		return entry{}, fmt.Errorf("%s is another entry, or from another backup", j.URL(name))
	case e.Needed > e.Oldest || e.Oldest > number || !e.hasInstant() && !e.Takeover || e.hasInstant() && (e.Needed == 0 || e.needs() < e.Needed || e.needs() > number):
		return entry{}, fmt.Errorf("%s is damaged: it needs entries that cannot be there", j.URL(name))
	}
	e.sha256 = wrapped.SHA256
	return e, nil
}

// list returns the numbers of the entries after one, in order.
func (j journal) list(ctx context.Context, after uint64) (numbers []uint64, _ error) {
	names, err := j.List(ctx, journalFolder, entryName(after))
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, journalFolder+"%d", &number); err == nil && name == entryName(number) {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// end returns the number of the last entry, or zero. doubt says why a later one could have been lost unnoticed.
func (j journal) end(ctx context.Context) (number uint64, doubt, err error) {
	var known latest
	_, doubt = readJSON(ctx, j.store, latestName, &known)
	if isUnreachable(doubt) {
		return 0, nil, doubt
	} else if doubt == nil && known.Backup != j.id {
		doubt = fmt.Errorf("%s is from another backup", j.URL(latestName))
	}
	if doubt != nil {
		known.Number = 0
	}
	later, err := j.list(ctx, known.Number)
	return slices.Max(append(later, known.Number)), doubt, err
}

func (j journal) errEmpty() error {
	return fmt.Errorf("the continuous backup in %s has no instant yet", j.URL(""))
}

// attempt is an entry, or why it could not be read.
type attempt struct {
	entry
	number uint64
	err    error
}

// readEach tries the entries from first to last. It fails only if the store does.
func (j journal) readEach(ctx context.Context, first, last uint64) ([]attempt, error) {
	var all []attempt
	for number := first; number <= last; number++ {
		all = append(all, attempt{number: number})
	}
	return all, each(ctx, all, func(ctx context.Context, a *attempt) error {
		a.entry, a.err = j.read(ctx, a.number)
		if isUnreachable(a.err) {
			return a.err
		}
		return nil
	})
}

// find returns the last entry whose instant is at or before a time, or with the zero time the last of all. Damage matters only where it could change the answer.
func (j journal) find(ctx context.Context, at time.Time, notify func(string)) (entry, error) {
	last, doubt, err := j.end(ctx)
	if err != nil {
		return entry{}, err
	} else if doubt != nil {
		notify(fmt.Sprintf("the backup may have had later instants than it has now: %v", doubt))
	}
	var later *entry     // the next instant
	var unreadable error // between that and here
	var refusal error    // by the last instant that is early enough
	for oldest, failures := uint64(1), 0; last >= oldest && failures < entriesAtOnce; {
		first := max(oldest, last-min(last, entriesAtOnce-1))
		batch, err := j.readEach(ctx, first, last)
		if err != nil {
			return entry{}, err
		}
		for _, a := range slices.Backward(batch) {
			oldest = max(oldest, a.Oldest)
			switch {
			case a.number < oldest:
			case a.err != nil:
				unreadable, failures = a.err, failures+1
			case a.Takeover:
			case !at.IsZero() && a.Time.After(at):
				later, unreadable, failures = &a.entry, nil, 0
			case unreadable != nil && !at.Equal(a.Time):
				return entry{}, fmt.Errorf("%w; the instant before it is --at %s", unreadable, FormatTime(a.Time))
			case at.IsZero():
				return a.entry, nil
			default:
				var next *time.Time
				if later != nil {
					next = &later.Time
				}
				err := a.checkCovers(at, next)
				if err == nil {
					return a.entry, nil
				}
				later, refusal = nil, cmp.Or(refusal, err)
				if !a.Reached.After(a.Time) { // otherwise an instant from before the clocks stepped back may cover it
					return entry{}, refusal
				}
			}
		}
		last = first - 1
	}
	switch {
	case unreadable != nil:
		return entry{}, unreadable
	case refusal != nil:
		return entry{}, refusal
	case later != nil:
		return entry{}, later.checkCovers(at, nil)
	}
	return entry{}, j.errEmpty()
}

// checkOrder refuses two entries of different histories, as two copies of a backup that have both gone on would have.
func (j journal) checkOrder(before, e *entry) error {
	if e.Previous != before.sha256 {
		return fmt.Errorf("%s does not follow from %s", j.URL(entryName(e.Number)), j.URL(entryName(before.Number)))
	}
	return nil
}

// manifestAt describes an entry's instant. The tables that are not wanted have only their names.
func (j journal) manifestAt(ctx context.Context, e entry, wanted func(table string) bool) (Manifest, error) {
	m := Manifest{Snapshot: e.Snapshot, SnapshotTS: e.SnapshotTS, SnapshotTime: e.Time, MissingSources: e.MissingSources, sha256: e.sha256}
	first := e.Number
	for _, l := range e.Tables {
		if wanted(l.Name) {
			first = min(first, l.Base.Entry)
		}
	}
	earlier, err := j.readEach(ctx, first, e.Number-1)
	if err != nil {
		return m, err
	}
	var entries []entry
	for i, a := range append(earlier, attempt{entry: e}) {
		if a.err == nil && i > 0 {
			a.err = j.checkOrder(&entries[i-1], &a.entry)
		}
		if a.err != nil {
			return m, a.err
		}
		entries = append(entries, a.entry)
	}
	for _, l := range e.Tables {
		var t Table
		t.Definition.Name = l.Name
		if wanted(l.Name) {
			t, _ = tableAt(entries, l.Name) // one without a copy has no definition
			if err := t.vet(j.URL(entryName(e.Number))); err != nil {
				return m, err
			}
		}
		m.Tables = append(m.Tables, t)
	}
	return m, nil
}

// verify checks all that the instants which are kept need. A writer may go on, and prune, meanwhile.
func (j journal) verify(ctx context.Context, ids Identities) (Summary, error) {
	head, err := j.head(ctx)
	if err != nil {
		return Summary{}, err
	}
	var moments []coverage
	var numbers []uint64
	var before *entry
	for first := head.Needed; first <= head.Number; {
		last := min(first+entriesAtOnce-1, head.Number)
		batch, err := j.verifySome(ctx, ids, before, first, last, head.Needed)
		if errors.Is(err, fs.ErrNotExist) {
			if now, failed := j.head(ctx); failed == nil && now.Needed > head.Needed {
				head, first, before = now, max(first, now.Needed), nil
				continue
			}
		}
		if err != nil {
			return Summary{}, err
		}
		for _, a := range batch {
			if !a.Takeover {
				moments, numbers = append(moments, coverage{a.moment, a.MissingSources}), append(numbers, a.Number)
			}
		}
		first, before = last+1, &batch[len(batch)-1].entry
	}
	kept, _ := slices.BinarySearch(numbers, head.Oldest)
	m, err := j.manifestAt(ctx, head, func(string) bool { return true })
	var settings client.Settings
	if err == nil {
		err = head.Settings.readJSON(ctx, j.store, ids, &settings)
	}
	s := m.summary(true)
	s.Spans, s.Withheld = spansOf(moments[kept:]), settings.Withheld
	return s, err
}

// head returns the last entry, which has an instant, unless there is any doubt of it.
func (j journal) head(ctx context.Context) (entry, error) {
	last, doubt, err := j.end(ctx)
	switch {
	case err != nil:
		return entry{}, err
	case last == 0:
		return entry{}, j.errEmpty()
	case doubt != nil:
		return entry{}, doubt
	}
	e, err := j.read(ctx, last)
	if err == nil && !e.hasInstant() {
		return e, j.errEmpty()
	}
	return e, err
}

// verifySome checks some consecutive entries, and those of their files that pruning has left.
func (j journal) verifySome(ctx context.Context, ids Identities, before *entry, first, last, needed uint64) ([]attempt, error) {
	batch, err := j.readEach(ctx, first, last)
	if err != nil {
		return nil, err
	}
	var files []TablePart
	for i, a := range batch {
		if a.err == nil && before != nil {
			a.err = j.checkOrder(before, &a.entry)
		}
		if a.err != nil {
			return nil, a.err
		}
		if a.Settings.Entry == a.Number {
			files = append(files, TablePart{Rows: 1, File: a.Settings.File})
		}
		for _, l := range a.Tables {
			files = append(files, l.Changes...)
			if l.Copy != nil && l.Base.Entry >= needed {
				files = append(files, l.Copy.Parts...)
			}
		}
		before = &batch[i].entry
	}
	return batch, each(ctx, files, func(ctx context.Context, p *TablePart) error { return p.check(ctx, j.store, ids) })
}
