package folder

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// memberFolder returns the folder of node 2 of two.
func memberFolder(t *testing.T) *Folder {
	f, err := Open(t.TempDir())
	must.Do(err)
	t.Cleanup(func() { f.lock.Close() })
	must.Do(f.Load(), os.Mkdir(f.Data("log"), 0o700), os.Mkdir(f.Data("store"), 0o700), f.Update(func(id *Identity) {
		id.Node, id.Members = 2, []meta.Node{{ID: 1, Addr: "one:1"}, {ID: 2, Addr: "two:2"}}
	}))
	return f
}

func TestADamagedFolderIsNeverTakenForANewOne(t *testing.T) {
	for name, damage := range map[string]func(*Folder) error{
		"no identity":      func(f *Folder) error { return os.Remove(f.Data("identity.json")) },
		"half an identity": func(f *Folder) error { return os.Truncate(f.Data("identity.json"), 20) },
		"no log":           func(f *Folder) error { return os.Remove(f.Data("log")) },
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
	must.Do(f.Update(func(id *Identity) { id.Format++ }))
	if err := f.Load(); err == nil || errors.Is(err, ErrDamaged) {
		t.Fatalf("loading it gave %v", err)
	}
}

func TestAnEarlierFormatIsRaisedOnlyByMigrating(t *testing.T) {
	for _, format := range []int{1, 2} {
		f := memberFolder(t)
		must.Do(f.Update(func(id *Identity) { id.Format = format }), f.Load(), f.Update(func(*Identity) {}), f.Load())
		want := f.Identity()
		must.Equal(t, "the format after loading and saving", want.Format, format)
		must.Do(f.Migrate(), f.Load())
		want.Format = 3
		must.Equal(t, "the identity after migrating", f.Identity(), want)
	}
}

func TestACopyIsNoticed(t *testing.T) {
	f := memberFolder(t)
	if must.Do(f.Load()); f.IsCopy() {
		t.Fatal("the original passes for a copy")
	}
	// File times are coarse, so the first copies may be as old as the original.
	for range 10_000 {
		copied := &Folder{dir: filepath.Join(t.TempDir(), "copy")}
		if must.Do(os.CopyFS(copied.dir, os.DirFS(f.dir)), copied.Load()); copied.IsCopy() {
			return
		}
	}
	t.Fatal("a copy passes for the original")
}

func TestSetAsideDataStaysUntilTheClusterHasDoneWithIt(t *testing.T) {
	f := memberFolder(t)
	old := f.Identity()
	must.Do(f.MarkDamaged(), f.SetAside(), f.Load())
	if id := f.Identity(); id.Node != 0 || id.Token == old.Token || !slices.Equal(id.Members, old.Members) || exists(f.Data("log")) {
		t.Fatalf("the new store is %+v", id)
	}
	for _, c := range []struct {
		members []meta.Node
		kept    int
	}{{old.Members, 1}, {old.Members[:1], 0}} {
		must.Do(f.Sweep(meta.NewView(meta.Catalog{Nodes: c.members})))
		if logs, _ := filepath.Glob(filepath.Join(f.dir, "set-aside-*", "log")); len(logs) != c.kept {
			t.Fatalf("with the members %v, what is left is %v", c.members, logs)
		}
	}
}
