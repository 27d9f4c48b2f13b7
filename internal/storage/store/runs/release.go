package runs

import (
	"errors"
	"io/fs"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A file goes in four steps. A deletion that overlaps it makes it a suspect. The owner looks in the database, and acquits it or finds it
// dead. The owner buries it once the deletion is durable. And it is removed once the readers from before then have closed.

// Suspect takes deletions that have been committed, and reports whether they overlap any file.
func (d *Folder) Suspect(deleted []statemachine.Interval) (overlaps bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, in := range deleted {
		for f := range d.overlapping(in) {
			f.suspicion++
			overlaps = true
		}
	}
	return overlaps
}

// Unbounded returns, by bucket, the files whose trailers could not be read, so that they may have any of its keys.
func (d *Folder) Unbounded() map[string][]ID {
	d.mu.Lock()
	defer d.mu.Unlock()
	unbounded := map[string][]ID{}
	for _, f := range d.files {
		if f.Keys == statemachine.WholeBucket(f.bucket) {
			unbounded[f.bucket] = append(unbounded[f.bucket], f.ID)
		}
	}
	return unbounded
}

// Bound says that all pointers to such a file have their keys in an interval.
func (d *Folder) Bound(id ID, keys statemachine.Interval) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files[id].Keys = keys
}

// Suspect is a file that takes no more values, and all of whose pointers the database has been given.
type Suspect struct {
	File
	suspicion int
}

// Suspects returns those that can be judged by a view that is opened from now on.
func (d *Folder) Suspects() (suspects []Suspect) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.files {
		if f.suspicion == 0 || f.diedAt != 0 {
			continue
		}
		f.sealed = true
		if !f.committing {
			suspects = append(suspects, Suspect{f.File, f.suspicion})
		}
	}
	return suspects
}

// Acquit says that a view had a pointer to a suspect. It stays one if another deletion has come since.
func (d *Folder) Acquit(s Suspect) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files[s.ID].suspicion -= s.suspicion
}

// Bury says that a view had no pointer to a suspect, and that all which that view showed is durable.
func (d *Folder) Bury(id ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.deaths++
	d.files[id].diedAt = d.deaths
}

// Removable returns the buried files that no reader can come to. It also reports whether any others wait only for [Folder.Sync].
func (d *Folder) Removable() (ids []ID, unsynced bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.files {
		switch {
		case f.diedAt == 0 || d.isRead(f):
		case len(f.pieces) > 0:
			unsynced = true
		default:
			ids = append(ids, f.ID)
		}
	}
	return ids, unsynced
}

func (d *Folder) isRead(f *file) bool {
	for r := range d.readers {
		if r.deaths < f.diedAt && f.ID < r.before {
			return true
		}
	}
	return false
}

// Remove unlinks a file that is removable. If a crash brings it back, it is a suspect again.
func (d *Folder) Remove(id ID) error {
	d.mu.Lock()
	f := d.files[id]
	d.mu.Unlock()
	if err := d.fs.Remove(d.path(f)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.forget(f)
	return nil
}

// Leaving returns the size of the files that are suspects or buried, or that overlap some deletions which are yet to come. It also counts them.
func (d *Folder) Leaving(coming []statemachine.Interval) (bytes int64, files int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	leaving := map[ID]int64{}
	for _, in := range coming {
		for f := range d.overlapping(in) {
			leaving[f.ID] = f.Bytes
		}
	}
	for _, f := range d.files {
		if f.suspicion > 0 {
			leaving[f.ID] = f.Bytes
		}
	}
	for _, size := range leaving {
		bytes += size
	}
	return bytes, len(leaving)
}
