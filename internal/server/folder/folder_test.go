package folder

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// memberFolder returns the folder of node 2 of two.
func memberFolder(t *testing.T) *Folder {
	f, err := Open(vfs.Default, t.TempDir())
	must.Do(err)
	t.Cleanup(func() { f.lock.Close() })
	must.Do(f.Load(), os.Mkdir(f.Data("log"), 0o700), os.WriteFile(f.Data("log", "0000000001.log"), nil, 0o600))
	must.Do(os.Mkdir(f.Data("store"), 0o700), f.Update(func(id *Identity) {
		id.Node, id.Members = 2, []meta.Node{{ID: 1, Addr: "one:1"}, {ID: 2, Addr: "two:2"}}
	}))
	return f
}

func TestADamagedFolderIsNeverTakenForANewOne(t *testing.T) {
	for name, damage := range map[string]func(*Folder) error{
		"no identity":      func(f *Folder) error { return os.Remove(f.Data("identity.json")) },
		"half an identity": func(f *Folder) error { return os.Truncate(f.Data("identity.json"), 20) },
		"no log":           func(f *Folder) error { return os.RemoveAll(f.Data("log")) },
		"no log file":      func(f *Folder) error { return os.Remove(f.Data("log", "0000000001.log")) },
		"no store":         func(f *Folder) error { return os.Remove(f.Data("store")) },
		"condemned":        (*Folder).MarkDamaged,
	} {
		t.Run(name, func(t *testing.T) {
			f := memberFolder(t)
			must.Do(f.Load(), damage(f))
			if err := f.Load(); !errors.Is(err, ErrDamaged) {
				t.Fatalf("loading it gave %v", err)
			}
		})
	}
}

func TestAnotherFormatIsRefusedAndNotSetAside(t *testing.T) {
	f := memberFolder(t)
	must.Do(f.Update(func(id *Identity) { id.Format = int(base.LatestVersion) + 1 }))
	if err := f.Load(); err == nil || errors.Is(err, ErrDamaged) {
		t.Fatalf("loading it gave %v", err)
	}
}

func TestAnEarlierFormatIsRaisedOnlyByMigrating(t *testing.T) {
	for _, format := range []int{1, 2, 3} {
		f := memberFolder(t)
		must.Do(f.Update(func(id *Identity) { id.Format = format }), f.Load(), f.Update(func(*Identity) {}), f.Load())
		want := f.Identity()
		must.Equal(t, "the format after loading and saving", want.Format, format)
		must.Do(f.Migrate(), f.Load())
		want.Format = 4
		want.Checksum = f.Identity().Checksum
		must.Equal(t, "the identity after migrating", f.Identity(), want)
	}
}

// The file is from a node of 3d4643c that had saved an objection against a machine's successor.
func TestAnIdentityOfFormatThreeOpensWhateverItObjectsTo(t *testing.T) {
	f, text := memberFolder(t), must.Get(os.ReadFile("testdata/format3-objection.json"))
	must.Do(os.WriteFile(f.Data("identity.json"), text, 0o600), f.Load(), f.Migrate(), f.Load())
	id := f.Identity()
	must.Equal(t, "its members, the last id and those that left", [3]int{len(id.Members), int(id.Members[2].ID), len(id.Roster().Former)}, [3]int{3, 4, 1})
	must.Equal(t, "its address", id.Home(), id.Addr)

	must.Do(os.WriteFile(f.Data("identity.json"), bytes.Replace(text, []byte("acknowledged"), []byte("acknowledgex"), 1), 0o600))
	must.Equal(t, "whether its checksum covers the objection", errors.Is(f.Load(), ErrDamaged), true)
}

func TestNoFlippedBitChangesAnIdentity(t *testing.T) {
	f := memberFolder(t)
	want, path := f.Identity(), f.Data("identity.json")
	text := must.Get(os.ReadFile(path))
	for bit := range 8 * len(text) {
		flipped := slices.Clone(text)
		flipped[bit/8] ^= 1 << (bit % 8)
		if got, err := f.decode(flipped); err == nil {
			must.Equal(t, "the identity in "+string(flipped), got, want)
		} else if !errors.Is(err, ErrDamaged) {
			t.Fatalf("%s gave %v", flipped, err)
		}
	}
}

func sweep(f *Folder, spent func(base.NodeID) bool) error {
	_, err := f.Sweep(func(node base.NodeID, _ string) identity.Fate {
		if spent(node) {
			return identity.Spare
		}
		return identity.Undecided
	}, func(string) error { return nil })
	return err
}

func TestOutgrownDataIsNeverSwept(t *testing.T) {
	f := memberFolder(t)
	must.Do(f.MarkOutgrown())
	must.Equal(t, "whether it is damaged", errors.Is(f.Load(), ErrDamaged), true)
	must.Do(f.SetAside(2), f.Load(), sweep(f, func(base.NodeID) bool { return true }))
	must.Equal(t, "the logs that are kept", len(must.Get(filepath.Glob(filepath.Join(f.dir, "outgrown-2-*", "log")))), 1)
}

func TestSetAsideDataStaysUntilItIsSpent(t *testing.T) {
	f := memberFolder(t)
	old := f.Identity()
	must.Do(f.MarkDamaged(), f.MarkBadBlock(), f.SetAside(2), f.Load())
	if id := f.Identity(); id.Node != 0 || id.Token == old.Token || !slices.Equal(id.Members, old.Members) || f.exists(f.Data("log")) || f.HasBadBlock() {
		t.Fatalf("the new store is %+v", id)
	}
	for _, c := range []struct {
		spent base.NodeID
		kept  int
	}{{1, 1}, {2, 0}} {
		must.Do(sweep(f, func(node base.NodeID) bool { return node == c.spent }))
		if logs, _ := filepath.Glob(filepath.Join(f.dir, "set-aside-*", "log")); len(logs) != c.kept {
			t.Fatalf("with node %d spent, what is left is %v", c.spent, logs)
		}
	}
}

func TestANewStoreKnowsItsClusterThoughTheOldDataWentBeforeItWasMade(t *testing.T) {
	f := memberFolder(t)
	must.Do(f.Update(func(id *Identity) { id.Role, id.LineageName = meta.ExportNode, 7 }))
	old := f.Identity()
	must.Do(f.SetAside(2), sweep(f, func(base.NodeID) bool { return true }), os.RemoveAll(f.Data()))

	f = &Folder{Latest: base.LatestVersion, fs: vfs.Default, dir: f.dir} // the next process
	must.Do(f.SettleRole(nil), f.Load(), f.Load())
	if id := f.Identity(); id.Node != 0 || id.Token == old.Token || id.Role != old.Role || id.LineageName != old.LineageName || !slices.Equal(id.Members, old.Members) {
		t.Fatalf("the new store is %+v", id)
	}
	must.Do(os.RemoveAll(f.Data()), f.Load())
	must.Equal(t, "the members of a folder that was emptied later", len(f.Identity().Members), 0)
}
