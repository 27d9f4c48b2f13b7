package folder

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/quarrytide/tidemark/internal/base"
)

// MarkDamaged marks the data, so that it is never used again.
func (f *Folder) MarkDamaged() error { return f.mark("condemned") }

// MarkBadBlock notes that a part of the store cannot be read. The rest, and the log, may serve until the cluster can spare them.
func (f *Folder) MarkBadBlock() error { return f.mark("bad-block") }

// HasBadBlock reports whether [Folder.MarkBadBlock] was called for this data.
func (f *Folder) HasBadBlock() bool { return exists(f.Data("bad-block")) }

func (f *Folder) mark(name string) error {
	return errors.Join(os.WriteFile(f.Data(name), nil, 0o600), syncPath(f.Data()))
}

// SetAside moves the data out of the way and starts a new store, which still knows where its peers are.
// The data was that of a node, or of an unknown one if that is zero.
func (f *Folder) SetAside(node base.NodeID) error {
	old := f.Identity()
	name := fmt.Sprintf("set-aside-%d-%s", node, rand.Text()[:6])
	if err := errors.Join(os.Rename(f.Data(), filepath.Join(f.dir, name)), f.Load()); err != nil {
		return err
	}
	return f.Update(func(id *Identity) { id.Members, id.Lineage = old.Members, old.Lineage })
}

// Sweep deletes the set-aside stores that are spent. It gives spent the node that [Folder.SetAside] was given.
func (f *Folder) Sweep(spent func(base.NodeID) bool) error {
	entries, err := os.ReadDir(f.dir)
	for _, e := range entries {
		var node base.NodeID
		if _, mismatch := fmt.Sscanf(e.Name(), "set-aside-%d-", &node); mismatch == nil && spent(node) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(f.dir, e.Name())))
		}
	}
	return err
}
