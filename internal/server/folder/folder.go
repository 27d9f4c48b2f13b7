// Package folder keeps a node's directory and its identity. It notices data that is damaged, and sets such data aside.
package folder

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
)

// Folder is a node's directory:
//
//	LOCK
//	data/          one store: identity.json, log/, store/
//	cache/         rendered pieces; disposable
//	reserve        room for a start on a full disk
//	discards/      copies of log entries that were discarded, and not known to have committed
//	set-aside-*/   an earlier data/, kept until the cluster has rebuilt what it held
//	outgrown-*/    an earlier data/ that may have writes which the cluster lacks, kept until an operator deletes it
//	rescued/       the rows of replicas that a recovery went on without, kept until an operator deletes them
type Folder struct {
	// Latest is the last format that it opens. It may be set before the first use.
	Latest base.Version

	fs   vfs.FS
	dir  string
	lock io.Closer
	role meta.NodeRole

	mu       sync.Mutex // held while the identity is loaded or saved
	identity Identity
	settled  atomic.Pointer[Identity] // a copy of it, for readers
}

// ErrDamaged marks data that must be set aside, and rebuilt from other nodes.
var ErrDamaged = errors.New("the node's data is damaged")

// ErrBadBlock is the damage of a store that can be read only in part.
var ErrBadBlock = fmt.Errorf("%w: a part of its store cannot be read", ErrDamaged)

// Open locks a directory, which it makes if need be. [Folder.SettleRole] and [Folder.Load] come next.
func Open(files vfs.FS, dir string) (*Folder, error) {
	f := &Folder{Latest: base.LatestVersion, fs: files, dir: dir}
	if !f.exists(dir) {
		if err := raftlog.MakeDir(f.fs, filepath.Clean(dir)); err != nil {
			return nil, err
		}
	}
	lock, err := f.fs.Lock(filepath.Join(dir, "LOCK"))
	if _, unopened := errors.AsType[*fs.PathError](err); unopened {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%s is in use by another node: %w", dir, err)
	}
	f.lock = lock
	return f, nil
}

// SettleRole fixes the node's role: the one that the folder was made with, or else the wanted one, which may be nil.
func (f *Folder) SettleRole(wanted *meta.NodeRole) error {
	id, err := f.read()
	if errors.Is(err, fs.ErrNotExist) {
		id, err = f.readFormer()
	}
	// An identity that cannot be read is reported by Load.
	switch made := err == nil; {
	case made && wanted != nil && *wanted != id.Role:
		return fmt.Errorf("%s was made for the role %s, and keeps it: give a node of the role %s an empty folder", f.dir, id.Role, *wanted)
	case made:
		f.role = id.Role
	case wanted != nil:
		f.role = *wanted
	}
	return nil
}

// Close unlocks the folder.
func (f *Folder) Close() error { return f.lock.Close() }

// Dir returns the folder's path.
func (f *Folder) Dir() string { return f.dir }

// Role returns the role that [Folder.SettleRole] fixed.
func (f *Folder) Role() meta.NodeRole { return f.role }

// Data returns a path inside the data directory.
func (f *Folder) Data(name ...string) string {
	return filepath.Join(append([]string{f.dir, "data"}, name...)...)
}

// Discards returns the directory for copies of discarded log entries.
func (f *Folder) Discards() string { return filepath.Join(f.dir, "discards") }

// Identity returns the identity as it was last loaded or saved. It never waits for the disk, since heartbeats need it.
func (f *Folder) Identity() Identity {
	if id := f.settled.Load(); id != nil {
		return *id
	}
	return Identity{}
}

// Load reads the identity, or makes one for an empty folder.
func (f *Folder) Load() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer func() { f.settled.Store(new(f.identity)) }()
	var err error
	switch f.identity, err = f.read(); {
	case errors.Is(err, fs.ErrNotExist) && !f.exists(f.Data("log")) && !f.exists(f.Data("store")):
		return f.create()
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	case err != nil:
		return err
	}
	f.identity.Removed = f.identity.Removed || f.exists(f.Data("removed"))
	if f.identity.Node != 0 {
		switch hasLog, err := raftlog.Exists(f.fs, f.Data("log")); {
		case err != nil:
			return err
		case !hasLog:
			return fmt.Errorf("%w: its log is missing", ErrDamaged)
		}
		if _, err := f.fs.Stat(f.Data("store")); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: its store is missing", ErrDamaged)
		}
	}
	if f.exists(f.Data("condemned")) {
		return fmt.Errorf("%w: an earlier run found it unfit for use", ErrDamaged)
	}
	return f.syncDir(f.Data()) // the last process may have been killed between renaming the identity and syncing that
}

// create saves a new store's identity. If that does not fit, [Folder.Identity] still says where the peers are.
func (f *Folder) create() error {
	former, _ := f.readFormer() // empty for a new folder
	f.identity = Identity{Format: int(base.OldestVersion), Token: rand.Text(), Role: f.role, LineageName: former.LineageName}
	f.identity.SetRoster(former.Roster())
	if err := errors.Join(f.fs.MkdirAll(f.Data(), 0o700), f.syncDir(f.dir)); err != nil {
		return err
	}
	if err := f.write(f.identity); err != nil {
		return err
	}
	return f.fs.RemoveAll(filepath.Join(f.dir, formerName))
}

// RenewToken gives a store that has yet to join a token of its own, so that it is no clone of any other.
func (f *Folder) RenewToken() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	id := f.identity
	id.Token = rand.Text()
	return f.write(id)
}

// Update changes the identity, durably.
func (f *Folder) Update(change func(*Identity)) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := f.identity
	change(&next)
	return f.write(next)
}

// ScrubIdentity saves the identity again if its file is missing or damaged, and reports whether it was.
func (f *Folder) ScrubIdentity() (mended bool, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, err := f.read(); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrDamaged) {
		return false, err
	}
	return true, f.write(f.identity)
}
