package folder

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
)

// formerName is the identity of a store that was set aside, until its successor has saved its own.
const formerName = "former-identity.json"

// discardedName is a store that is being deleted.
const discardedName = "discarded"

// MarkDamaged marks the data, so that it is never used again.
func (f *Folder) MarkDamaged() error { return f.mark("condemned") }

// MarkOutgrown is [Folder.MarkDamaged] for data that may have writes that no other has. It is never swept.
func (f *Folder) MarkOutgrown() error { return errors.Join(f.Preserve(), f.MarkDamaged()) }

// IsOutgrown reports whether the data has both marks of [Folder.MarkOutgrown].
func (f *Folder) IsOutgrown() bool { return f.IsPreserved() && f.exists(f.Data("condemned")) }

// Preserve marks the data, so that it is never swept if it comes to be set aside.
func (f *Folder) Preserve() error { return f.mark("outgrown") }

// IsPreserved reports whether [Folder.Preserve] was called for this data.
func (f *Folder) IsPreserved() bool { return f.exists(f.Data("outgrown")) }

// MarkBadBlock notes that a part of the store cannot be read. The rest, and the log, may serve until the cluster can spare them.
func (f *Folder) MarkBadBlock() error { return f.mark("bad-block") }

// ClearBadBlock undoes [Folder.MarkBadBlock].
func (f *Folder) ClearBadBlock() error {
	return errors.Join(f.fs.Remove(f.Data("bad-block")), f.syncDir(f.Data()))
}

// HasBadBlock reports whether [Folder.MarkBadBlock] was called for this data.
func (f *Folder) HasBadBlock() bool { return f.exists(f.Data("bad-block")) }

// MarkRemoved records that an operator has removed the node. On a full disk, where no new identity fits, an empty file says so.
func (f *Folder) MarkRemoved() error {
	if f.Update(func(id *Identity) { id.Removed = true }) == nil {
		return nil
	}
	return f.mark("removed")
}

func (f *Folder) mark(name string) error {
	if f.exists(f.Data(name)) { // making it afresh would first remove it
		return f.syncDir(f.Data())
	}
	return errors.Join(f.writeFile(f.Data(name), nil), f.syncDir(f.Data()))
}

// SetAside moves the data out of the way. The store that [Folder.Load] then makes still knows where its peers are.
// The data was that of a node, or of an unknown one if that is zero.
func (f *Folder) SetAside(node base.NodeID) error {
	// A link needs no room, which the new identity may have to wait for. If the identity is missing, the new store has only --join.
	current, former := f.Data(identityName), filepath.Join(f.dir, formerName)
	_ = f.fs.Remove(former)
	if f.fs.Link(current, former) != nil {
		_ = vfs.Copy(f.fs, current, former)
	}
	name := fmt.Sprintf("set-aside-%d-%s", node, rand.Text()[:6])
	if f.IsPreserved() {
		name = outgrown(name)
	}
	return errors.Join(f.syncDir(f.dir), f.fs.Rename(f.Data(), filepath.Join(f.dir, name)), f.syncDir(f.dir))
}

// readFormer returns the identity of the store that was set aside, if no new one has been saved since.
func (f *Folder) readFormer() (Identity, error) {
	text, err := f.readFile(filepath.Join(f.dir, formerName))
	if err != nil {
		return Identity{}, err
	}
	return f.decode(text)
}

// Sweep deletes the set-aside stores that can be spared. It keeps those that must stay from ever being swept, and returns their new paths.
// It gives judge the node that [Folder.SetAside] was given. It deletes no log until saveDiscards has succeeded for its directory.
func (f *Folder) Sweep(judge func(node base.NodeID, dir string) identity.Fate, saveDiscards func(log string) error) (kept []string, _ error) {
	names, err := f.fs.List(f.dir)
	if slices.Contains(names, discardedName) {
		err = errors.Join(err, f.purge(filepath.Join(f.dir, discardedName), saveDiscards))
	}
	for _, name := range names {
		var node base.NodeID
		if _, mismatch := fmt.Sscanf(name, "set-aside-%d-", &node); mismatch != nil {
			continue
		}
		switch dir := filepath.Join(f.dir, name); judge(node, dir) {
		case identity.Undecided:
		case identity.Spare:
			err = errors.Join(err, f.discard(dir, saveDiscards))
		case identity.Keep:
			path := filepath.Join(f.dir, outgrown(name))
			if failure := f.fs.Rename(dir, path); failure != nil {
				return kept, failure
			}
			kept, err = append(kept, path), errors.Join(err, f.syncDir(f.dir))
		}
	}
	return kept, err
}

// discard renames a store before it deletes it, so that no crash leaves a part of it to be judged.
func (f *Folder) discard(dir string, saveDiscards func(log string) error) error {
	discarded := filepath.Join(f.dir, discardedName)
	if f.exists(discarded) || f.fs.Rename(dir, discarded) != nil { // a full disk may refuse the new name
		return f.purge(dir, saveDiscards)
	}
	return errors.Join(f.syncDir(f.dir), f.purge(discarded, saveDiscards))
}

// purge deletes the rows first, which makes room for what must be kept of the log.
func (f *Folder) purge(dir string, saveDiscards func(log string) error) error {
	log := filepath.Join(dir, "log")
	if err := f.fs.RemoveAll(filepath.Join(dir, "store")); err != nil {
		return err
	}
	raftlog.RemoveSpill(f.fs, log)
	if err := saveDiscards(log); err != nil {
		return err
	}
	return f.fs.RemoveAll(dir)
}

func outgrown(name string) string { return strings.Replace(name, "set-aside", "outgrown", 1) }
