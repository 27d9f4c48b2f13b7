// Package folder keeps a node's directory and its identity. It notices data that is damaged or was copied, and sets such data aside.
package folder

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
)

// diskFormat is the version of everything in a node's folder. Each format only adds to the one before it: fields and
// records that an earlier release would ignore, and so apply the log differently.
const diskFormat, oldestDiskFormat = 3, 1

// Identity says which node a store belongs to, and holds what the node needs to find its cluster again.
type Identity struct {
	Format  int         `json:"format"`
	Token   string      `json:"token"`
	Cluster string      `json:"cluster,omitempty"`
	Node    base.NodeID `json:"node,omitempty"` // zero until it has joined
	Members []meta.Node `json:"members,omitempty"`

	Role meta.NodeRole `json:"role,omitempty"`
	// Addr is where the node last started, and Moves is how often that has changed since it joined.
	Addr  string `json:"addr,omitempty"`
	Moves uint32 `json:"moves,omitempty"`
	// Epoch is when the cluster's clock began, by this machine's wall clock.
	Epoch time.Time `json:"epoch,omitzero"`
	// Birthmark detects a copied folder. It is the change time of a file that is never written again, which no copy can preserve.
	Birthmark int64 `json:"birthmark"`
	Removed   bool  `json:"removed,omitempty"`
	// Genesis is the first state of the meta group, until its founder has stored that.
	Genesis []byte `json:"genesis,omitempty"`
}

// Folder is a node's directory:
//
//	LOCK
//	data/          one store: identity.json, birthmark, log/, store/
//	cache/         rendered pieces; disposable
//	set-aside-*/   an earlier data/, kept until the cluster has rebuilt what it held
type Folder struct {
	dir  string
	lock io.Closer
	role meta.NodeRole

	mu       sync.Mutex
	identity Identity
}

// ErrDamaged marks data that must be set aside, and rebuilt from other nodes.
var ErrDamaged = errors.New("the node's data is damaged")

// Open locks a directory, which it makes if need be. [Folder.SettleRole] and [Folder.Load] come next.
func Open(dir string) (*Folder, error) {
	if !exists(dir) {
		if err := raftlog.MakeDir(vfs.Default, filepath.Clean(dir)); err != nil {
			return nil, err
		}
	}
	lock, err := vfs.Default.Lock(filepath.Join(dir, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("%s is in use by another node: %w", dir, err)
	}
	return &Folder{dir: dir, lock: lock}, nil
}

// SettleRole fixes the node's role: the one that the folder was made with, or else the wanted one, which may be nil.
func (f *Folder) SettleRole(wanted *meta.NodeRole) error {
	var id Identity
	text, err := os.ReadFile(f.Data("identity.json"))
	// An identity that cannot be read is reported by Load.
	switch made := err == nil && json.Unmarshal(text, &id) == nil; {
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

// Identity returns the identity as it was last loaded or saved.
func (f *Folder) Identity() Identity {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.identity
}

// Load reads the identity, or makes one for an empty folder.
func (f *Folder) Load() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.identity = Identity{}
	text, err := os.ReadFile(f.Data("identity.json"))
	switch {
	case errors.Is(err, fs.ErrNotExist) && !exists(f.Data("log")) && !exists(f.Data("store")):
		return f.create()
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	case err != nil:
		return err
	}
	if err := json.Unmarshal(text, &f.identity); err != nil {
		return fmt.Errorf("%w: identity.json: %w", ErrDamaged, err)
	}
	if format := f.identity.Format; format < oldestDiskFormat || format > diskFormat {
		return fmt.Errorf("%s has disk format %d, and this release reads formats %d to %d", f.dir, format, oldestDiskFormat, diskFormat)
	}
	for _, part := range []string{"log", "store"} {
		if _, err := os.Stat(f.Data(part)); f.identity.Node != 0 && errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: its %s is missing", ErrDamaged, part)
		}
	}
	if exists(f.Data("condemned")) {
		return fmt.Errorf("%w: it was found so while running", ErrDamaged)
	}
	return syncPath(f.Data()) // the last process may have been killed between renaming the identity and syncing that
}

// Migrate raises the folder to the present format, after which earlier releases refuse it.
// It must be durable before the node logs or stores anything.
func (f *Folder) Migrate() error {
	if f.Identity().Format == diskFormat {
		return nil
	}
	return f.Update(func(id *Identity) { id.Format = diskFormat })
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func (f *Folder) create() error {
	if err := errors.Join(os.MkdirAll(f.Data(), 0o700), syncPath(f.dir), f.touchBirthmark()); err != nil {
		return err
	}
	return f.write(Identity{Format: diskFormat, Token: rand.Text(), Role: f.role, Birthmark: f.birthmark()})
}

func (f *Folder) touchBirthmark() error {
	return errors.Join(os.WriteFile(f.Data("birthmark"), nil, 0o600), syncPath(f.Data("birthmark")))
}

func (f *Folder) birthmark() int64 {
	var stat unix.Stat_t
	if unix.Stat(f.Data("birthmark"), &stat) != nil {
		return 0
	}
	return stat.Ctim.Nano()
}

// IsCopy reports whether the data was copied here. The converse does not follow:
// a snapshot of the whole disk looks like the original.
func (f *Folder) IsCopy() bool { return f.birthmark() != f.Identity().Birthmark }

// AcceptCopy makes copied data count as the original from now on.
func (f *Folder) AcceptCopy() error {
	if err := f.touchBirthmark(); err != nil {
		return err
	}
	return f.Update(func(id *Identity) { id.Birthmark = f.birthmark() })
}

// Update changes the identity, durably.
func (f *Folder) Update(change func(*Identity)) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := f.identity
	change(&next)
	return f.write(next)
}

func (f *Folder) write(id Identity) error {
	text, err := json.MarshalIndent(id, "", "  ")
	if err != nil {
		return err
	}
	draft := f.Data("identity.json.new")
	for _, step := range []func() error{
		func() error { return os.WriteFile(draft, text, 0o600) },
		func() error { return syncPath(draft) },
		func() error { return os.Rename(draft, f.Data("identity.json")) },
		func() error { return syncPath(f.Data()) },
	} {
		if err := step(); err != nil {
			return fmt.Errorf("save the node's identity: %w", err)
		}
	}
	f.identity = id
	return nil
}

// MarkDamaged marks the data, so that the next start sets it aside.
func (f *Folder) MarkDamaged() error {
	return errors.Join(os.WriteFile(f.Data("condemned"), nil, 0o600), syncPath(f.Data()))
}

// SetAside moves the data out of the way and starts a new store, which still knows where its peers are.
func (f *Folder) SetAside() error {
	old := f.Identity()
	name := fmt.Sprintf("set-aside-%d-%s", old.Node, rand.Text()[:6])
	if err := errors.Join(os.Rename(f.Data(), filepath.Join(f.dir, name)), f.Load()); err != nil {
		return err
	}
	return f.Update(func(id *Identity) { id.Members = old.Members })
}

// Sweep deletes set-aside stores that the cluster no longer counts on.
func (f *Folder) Sweep(view *meta.View) error {
	entries, err := os.ReadDir(f.dir)
	for _, e := range entries {
		var node base.NodeID
		if _, mismatch := fmt.Sscanf(e.Name(), "set-aside-%d-", &node); mismatch == nil && node != 0 && view.Node(node) == nil {
			err = errors.Join(err, os.RemoveAll(filepath.Join(f.dir, e.Name())))
		}
	}
	return err
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
