package node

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

// diskFormat is the version of everything in a node's folder. Format 2 only adds to format 1: node roles,
// observers, schedules and keys' lease limits, which the first release would ignore, and so apply the log differently.
const diskFormat, oldestDiskFormat = 2, 1

// identity is who a store is, and what it needs to find its cluster again.
type identity struct {
	Format  int         `json:"format"`
	Token   string      `json:"token"`
	Cluster string      `json:"cluster,omitempty"`
	Node    base.NodeID `json:"node,omitempty"` // zero until it has joined
	Members []meta.Node `json:"members,omitempty"`

	Role meta.NodeRole `json:"role,omitempty"`
	// Epoch is when the cluster's clock began, by this machine's wall clock.
	Epoch time.Time `json:"epoch,omitzero"`
	// Birthmark is the change time of a file that is never written again. No copy can keep that.
	Birthmark int64 `json:"birthmark"`
	Removed   bool  `json:"removed,omitempty"`
	// Genesis is the first state of the meta group, until its founder has stored that.
	Genesis []byte `json:"genesis,omitempty"`
}

// folder is a node's directory:
//
//	LOCK
//	data/          one store: identity.json, birthmark, log/, store/
//	cache/         rendered pieces; disposable
//	set-aside-*/   an earlier data/, kept until the cluster has rebuilt what it held
type folder struct {
	dir  string
	lock io.Closer
	role meta.NodeRole

	mu       sync.Mutex
	identity identity
}

var errDamaged = errors.New("the node's data is damaged")

func openFolder(dir string) (*folder, error) {
	if !exists(dir) {
		if err := raftlog.MakeDir(vfs.Default, filepath.Clean(dir)); err != nil {
			return nil, err
		}
	}
	lock, err := vfs.Default.Lock(filepath.Join(dir, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("%s is in use by another node: %w", dir, err)
	}
	return &folder{dir: dir, lock: lock}, nil
}

// settleRole fixes the node's role: the one that the folder was made with, or else the wanted one, which may be nil.
func (f *folder) settleRole(wanted *meta.NodeRole) error {
	var id identity
	text, err := os.ReadFile(f.data("identity.json"))
	// An identity that cannot be read is reported by load.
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

func (f *folder) data(name ...string) string {
	return filepath.Join(append([]string{f.dir, "data"}, name...)...)
}

func (f *folder) id() identity {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.identity
}

// load reads the identity, or makes one for an empty folder.
func (f *folder) load() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.identity = identity{}
	text, err := os.ReadFile(f.data("identity.json"))
	switch {
	case errors.Is(err, fs.ErrNotExist) && !exists(f.data("log")) && !exists(f.data("store")):
		return f.create()
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: %w", errDamaged, err)
	case err != nil:
		return err
	}
	if err := json.Unmarshal(text, &f.identity); err != nil {
		return fmt.Errorf("%w: identity.json: %w", errDamaged, err)
	}
	if format := f.identity.Format; format < oldestDiskFormat || format > diskFormat {
		return fmt.Errorf("%s has disk format %d, and this release reads formats %d to %d", f.dir, format, oldestDiskFormat, diskFormat)
	}
	for _, part := range []string{"log", "store"} {
		if _, err := os.Stat(f.data(part)); f.identity.Node != 0 && errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: its %s is missing", errDamaged, part)
		}
	}
	if exists(f.data("condemned")) {
		return fmt.Errorf("%w: it was found so while running", errDamaged)
	}
	return syncPath(f.data()) // the last process may have been killed between renaming the identity and syncing that
}

// migrate raises the folder to the present format, after which earlier releases refuse it.
// It must be durable before the node logs or stores anything.
func (f *folder) migrate() error {
	if f.id().Format == diskFormat {
		return nil
	}
	return f.update(func(id *identity) { id.Format = diskFormat })
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func (f *folder) create() error {
	if err := errors.Join(os.MkdirAll(f.data(), 0o700), syncPath(f.dir), f.touchBirthmark()); err != nil {
		return err
	}
	return f.write(identity{Format: diskFormat, Token: rand.Text(), Role: f.role, Birthmark: f.birthmark()})
}

func (f *folder) touchBirthmark() error {
	return errors.Join(os.WriteFile(f.data("birthmark"), nil, 0o600), syncPath(f.data("birthmark")))
}

func (f *folder) birthmark() int64 {
	var stat unix.Stat_t
	if unix.Stat(f.data("birthmark"), &stat) != nil {
		return 0
	}
	return stat.Ctim.Nano()
}

// isCopy reports whether the data was copied here. The converse does not follow:
// a snapshot of the whole disk looks like the original.
func (f *folder) isCopy() bool { return f.birthmark() != f.id().Birthmark }

// update changes the identity, durably.
func (f *folder) update(change func(*identity)) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := f.identity
	change(&next)
	return f.write(next)
}

func (f *folder) write(id identity) error {
	text, err := json.MarshalIndent(id, "", "  ")
	if err != nil {
		return err
	}
	draft := f.data("identity.json.new")
	for _, step := range []func() error{
		func() error { return os.WriteFile(draft, text, 0o600) },
		func() error { return syncPath(draft) },
		func() error { return os.Rename(draft, f.data("identity.json")) },
		func() error { return syncPath(f.data()) },
	} {
		if err := step(); err != nil {
			return fmt.Errorf("save the node's identity: %w", err)
		}
	}
	f.identity = id
	return nil
}

// markDamaged marks the data, so that the next start sets it aside.
func (f *folder) markDamaged() error {
	return errors.Join(os.WriteFile(f.data("condemned"), nil, 0o600), syncPath(f.data()))
}

// setAside moves the data out of the way and starts a new store, which still knows where its peers are.
func (f *folder) setAside() error {
	old := f.id()
	name := fmt.Sprintf("set-aside-%d-%s", old.Node, rand.Text()[:6])
	if err := errors.Join(os.Rename(f.data(), filepath.Join(f.dir, name)), f.load()); err != nil {
		return err
	}
	return f.update(func(id *identity) { id.Members = old.Members })
}

// sweep deletes set-aside stores that the cluster no longer counts on.
func (f *folder) sweep(view *meta.View) error {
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
